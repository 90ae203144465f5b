# 559: outside `--prefix`, an encoder's broadcasts started one after another

- **Found by:** an independent model tester (gateway fixes).
- **Symptom:** The last of 40 broadcasts started after 5.8 s, and a drain of 3 s ended 21 subscriptions.
- **Cause:** A regression of the fix of 547. Each broadcast had its own relay session for a listing, and the next waited for it.
- **Fix:** Each copy waits for its own listing, and those of one encoder that wait together share a session.
- **Tried:** One session for each batch of waiting requests. Behind a silent first relay, two batches took 3.6 s and the drain ended 7 of 8 subscriptions.
- **Cost:** None.
- **Test:** `gateway::encoder_sessions::lists_the_broadcasts_of_one_encoder_outside_its_prefix_together`, which fails with the faulty gateway, and `e2e/cases/run.sh 559`.
