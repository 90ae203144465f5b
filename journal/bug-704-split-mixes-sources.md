# 704: split mixes sources (open)

- **Found by:** an independent model tester (admitted defects).
- **Symptom:** During a split, a stopped track leaves half of the tracks on each encoder.
- **Cause:** By reading, each origin judges a stopped track by itself (`relay/forwarder/publishers.rs`).
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 704`, which is expected to fail.
