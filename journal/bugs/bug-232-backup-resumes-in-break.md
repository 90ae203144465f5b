# 232: A backup that resumed within the main source's break counted as replacing all of it

- **Found by:** an independent model tester (fixes of the core).
- **Symptom:** The backup pauses, the main source's origin is cut off for 3 s, and the backup resumes halfway. 1.58 s had no frame of either source, and only `superseded`.
- **Cause:** The rule of bug 202 compared only the successor's start with the break.
- **Fix:** It uses the end of the successor's last stall, if that is later. The main source is then awaited, or ends as `lost`.
- **Cost:** If the main source's origin dies while its backup is stalled, the backup goes on air when that break has lasted 10 s.
- **Test:** `source_switches::backup_that_resumes_during_the_break_of_the_main_source_does_not_replace_its_start`: 12 of 12 cases failed without the fix.
