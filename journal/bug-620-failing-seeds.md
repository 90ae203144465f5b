# 620: failing seeds (open)

- **Found by:** a search of simulator seeds.
- **Symptom:** In the simulator, saved scenarios have a needless gap, or forward an unselected backup.
- **Cause:** Not confirmed.
- **Tried:** No fix yet.
- **Test:** `seeds.rs` has a test that is expected to fail for each file in `failing-scenarios/`. Seed 727429 passes since other fixes, without a diagnosis, and is among the saved scenarios.
