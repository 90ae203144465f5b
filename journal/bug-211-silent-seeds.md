# 211: silent seeds (open)

- **Found by:** a search of simulator seeds.
- **Symptom:** In the simulator, one saved scenario loses an epoch silently, and another stalls without a notice.
- **Cause:** Not confirmed.
- **Tried:** No fix yet.
- **Test:** `scenarios_of_open_bugs_pass` runs the files in `failing-scenarios/`, and is expected to fail.
