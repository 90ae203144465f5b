# 322: two detached epochs stopped a subscriber

- **Found by:** seed 725479, and another from 735000 to 735999, which spun in the same loop.
- **Symptom:** A subscriber that returned after a pause spun in one call for ever, with no event for any track.
- **Cause:** The delivered epoch had lost its publisher and a record. It yielded at once to an unselected epoch, and ended as `lost`. The next choice compared that backup with the lost epoch's start, and resumed the lost one.
- **Fix:** A lost epoch with a cache miss replaces no record of a backup. An epoch that starts twice in one pass also ends that pass, so any other such cycle only polls every 100 ms.
- **Test:** The saved scenario `endless-switch-725479`, which did not end before.
