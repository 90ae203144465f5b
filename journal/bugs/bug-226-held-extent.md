# 226: a held epoch was superseded before its known records

- **Found by:** seeds 700958, 710733 and 721350.
- **Symptom:** A lagging subscriber switched to a greater epoch with no gap, and missed up to 2 s of the lesser one from before the other began.
- **Cause:** A held route has no live stream, so only the `end_seq` of its announcement shows the records that are due. It counted only if that session had announced the route as live before, which a fallback has not. It was also forgotten when any other session lost its route.
- **Fix:** Every announcement that is not live raises `known_end`, and the removal of a route keeps it while a held one remains.
- **Test:** The saved scenarios `held-extent-700958`, `held-extent-710733` and `held-extent-721350`, which failed before.
