# 251: A lift at the start of a short cut withholds allowed frames (open)

- **Found by:** the model that fixed bug 240, with an independent model tester's random schedule of denials and cuts.
- **Symptom:** An edge lifted a denial within 50 ms of the start of a 0.5 s cut upstream. A clip that ended about 0.3 s after the lift was reported as skipped, although its last frames were allowed.
- **Cause:** The relay's `SEEK` for the group of the lift has an age, so any wait in a session makes the answer too new. That errs toward withholding.
- **Tried:** Asking once more after a late answer (bug 240). That removed the loss from this schedule's running tracks, but not from the clip. A guess, not confirmed: the clip's estimate of the round trip was inflated by an earlier cut, so the answer did not count as late. A second `SEEK` that waits too has the same effect on any track.
- **Test:** `random_denials.py seed=21 cuts=1` is expected to fail. It did in 4 of 5 runs.
