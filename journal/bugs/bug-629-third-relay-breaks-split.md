# 629: a third relay prevented a split

- **Found by:** an independent model tester.
- **Symptom:** A subscriber whose three links each carried 58 to 75% of its tracks moved every 2.5 s, and lost 25 to 39%, also in 0.4.0. With two relays it split and lost nothing.
- **Cause:** While the subscriber tried its third relay, it probed the first. An idle link with a token bucket passes a small probe, which cleared the reports that a split needs. The next overload there came 5 s after the probe, too late to count as a false recovery, so the probes never grew.
- **Fix:** A client probes no standby while an active session is still on trial. A recovery counts as false from the next activation, not from the probe. During a split, a standby must be faster than all its sessions together.
- **Cost:** A subscriber may split although a relay that it left seconds ago has recovered. The return to its first relay ends that split within 150 s.
- **Test:** `client_splits::subscriber_splits_although_its_probes_show_false_recoveries`: all 8 cases lost 11 to 52% before. The script is `e2e/cases/run.sh 629`.
