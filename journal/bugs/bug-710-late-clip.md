# 710: a short clip of the greater source came late

- **Found by:** seeds 721237, 722622 and 732854, which have no fault.
- **Symptom:** A clip had not started 5.8 s after its end, beside a lesser epoch that stalled meanwhile. In 721237 the oracle refused a switch for a clip.
- **Cause:** A clip waits up to 5 s from its announcement beside a running epoch, and 5 s from the stall beside a stalled one. A stall within the first wait began the second. 721237 was an error of the oracle, and no late clip: both sources have the same priority and start time, and it did not know the `id` that then decides.
- **Fix:** A stall that begins after the announcement does not restart the wait (`has_stalled_beside_clip`). The oracle now has each source's `id`, so it judges such ties as it does all other ranks, where it had accepted either choice.
- **Test:** The saved scenarios `late-clip-722622`, `late-clip-732854` and `late-clip-721237`, which failed before.
