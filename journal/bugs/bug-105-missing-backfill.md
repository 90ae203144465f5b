# 105: A fallback confirmed without fetching what it lacked

- **Found by** independent model testing (delivery).
- **Symptom.** A fallback that had carried the track for 14 s lost 79 or 80 frames.
- **Cause.** Ordinary expiry set `eviction`, which disabled the backfill for good.
- **Fix.** Only an eviction for capacity disables it. A flush lasts until its records have expired, so the publisher's cache serves every recovery ([design and costs](../flush-duration.md)).
- **Test.** `confirmations::fallback_that_has_expired_records_of_a_track_still_backfills_it`.
- **Seen failing.** With expiry disabling the backfill, 79 of 526 frames are missing.
- **Wrong guess.** Backfilling every hole fetched records that had expired at the origin and not yet at the publisher. Three `capacity-*` promise cases found the duplicates, so the first hole is skipped after an expiry.
