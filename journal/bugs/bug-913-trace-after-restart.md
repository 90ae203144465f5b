# 913: `trace` blamed the network after an origin's restart

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** For 60 s after an origin's restart, `trace` said `origin_unreachable` for a dead encoder.
- **Cause:** The relay's previous process was still a candidate origin, and its diagnosis ranked first.
- **Fix:** An unreachable origin is ignored if a relay with its id is a neighbour, or a reachable origin near the path.
- **Test:** `operations::diagnosis::trace_ignores_the_previous_process_of_a_restarted_origin`, which failed without the fix. `diagnostics_after_restart.py` passes.
