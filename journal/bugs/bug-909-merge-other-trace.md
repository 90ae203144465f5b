# 909: `bench merge` accepted another trace

- Found by: an independent model tester (operator's tools).
- Symptom: With edited prefixes and frame sizes, an old partial report gave status 0.
- Cause: The fingerprint covered only hosts, placement, event times, paths and frame counts.
- Fix: It covers every field of the trace. `replay-host` and `merge` must be of one version. Declared outages are still not compared.
- Test: `e2e/cases/operations/merge_accepts_other_trace.py`.
