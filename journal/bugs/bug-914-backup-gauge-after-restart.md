# 914: A restart clears `backups_on_air` (open)

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** The main encoder is dead and its backup on air. After the origin's restart the gauge is 0, so the alert resolves. A gateway that starts after the switch does the same.
- **Cause:** The gauge compares the source on air with the greatest that this process has seen.
- **Fix:** None is possible from the process's input: it keeps nothing on disk, and a backup alone looks like a main source with a low priority. Counting every priority below the default was rejected without building it, because the manual lets operators choose any.
- **Test:** `diagnostics_after_restart.py check=backup` is expected to fail.
