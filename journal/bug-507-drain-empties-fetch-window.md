# 507: earlier groups cannot be fetched after a drain (open)

- **Found by:** an independent model tester (gateway).
- **Symptom:** 8 of 11 listed HLS segments returned 404.
- **Cause:** By reading, a fetch asks only the newest epoch, which repeats 2 s of the old one.
- **Tried:** No fix yet. Repeating 30 s in the new epoch would send that burst to every viewing gateway, so the past groups need a path of their own.
- **Test:** The case `gateway/drain_empties_fetch_window.py`.
