# 620: failing seeds (open)

- **Found by:** a search of simulator seeds.
- **Symptom:** In the simulator, saved scenarios have a needless gap, or forward an unselected backup.
- **Cause:** Not confirmed.
- **Tried:** No fix yet.
- **Test:** `scenarios_of_open_bugs_pass` runs the files in `failing-scenarios/`, and is expected to fail.
