# 629: a third relay prevents a split (open)

- **Found by:** an independent model tester.
- **Symptom:** A subscriber whose three links each carry 58 to 75% of its tracks moves every 2.5 s, and loses 25 to 39%, also in 0.4.0. With two relays it splits and loses nothing.
- **Cause:** Not confirmed. `plan_split` needs reports of every standby, and a probe's false recovery may clear those of the first before the third lags.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 629`, which is expected to fail.
