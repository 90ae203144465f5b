# 211: silent seeds (open)

- **Found by:** a search of simulator seeds.
- **Symptom:** In the simulator, one saved scenario loses an epoch silently, and another stalls without a notice.
- **Cause:** Not confirmed.
- **Tried:** No fix yet.
- **Test:** `seeds.rs` has a test that is expected to fail for each file in `failing-scenarios/`. Seed 723347 passes since other fixes, without a diagnosis, and is among the saved scenarios.
