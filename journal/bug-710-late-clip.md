# 710: a short clip of the greater source comes late (open)

- **Found by:** seeds 721237 and 722622, which pass at d939784 and have no fault.
- **Symptom:** In the first, the clip interrupts a track of four frames a second 1.5 s after its end, later than the oracle allows. In the second, the lesser epoch has no frame and alternates between stalled and live, and the clip has not started after 5.8 s.
- **Cause:** By reading: the fix of [216](bug-216-short-greater-epoch.md) delivers such a clip only once two later records of the lesser epoch, or 5 s, show that they are concurrent. Before it, the clip was skipped with a notice.
- **Fix:** None tried.
- **Decision:** The fix of 216 stays, because a late clip is better than a skipped one.
- **Test:** `seeds::scenarios_late_clip_721237_and_722622_pass`, which is expected to fail.
