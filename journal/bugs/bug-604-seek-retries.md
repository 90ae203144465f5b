# 604: `SEEK` retries of a distant subscriber

**Found by** an independent model tester (storms). A subscriber of 30,000 tracks, three 250 ms links from their origin, got a gap on 21,267.

**Cause.** Each track that is listed late needs a `SEEK`. Answers got 32 KiB for each round trip, and the subscriber repeated every `SEEK`
each 750 ms, although it was still queued or in flight. The copies filled the queues and used up the relay's allowance.

**Fix.** Beyond 256 retries in 750 ms, a `SEEK` is repeated only once a later one has been answered, or after 3 s (`seek_retries.rs`).
The query window doubles, up to 512 KiB, while it adds under a quarter to the round trip.

**Tried.** The larger window alone left 6,998 gaps on 20,000 tracks.

**Cost.** If over 256 `SEEK`s are dropped together, the rest are repeated one round trip later than before. Answers can queue 512 KiB
ahead of records once, if a long link loses its capacity during a listing.

**Test.** `distant_links::distant_subscriber_of_many_tracks_has_no_gap` failed before.
