# Bug 604: `SEEK` retries of a distant subscriber (open)

Found by an independent model tester (storms).

**Symptom.** A subscriber of 30,000 tracks, three 250 ms links from their origin, got a gap on 21,267.

**Cause.** By reading: answers get 32 KiB for each round trip, while the subscriber repeats every `SEEK` each 750 ms and rejects slow answers.

**Fix.** None yet. Doubling the query window up to 512 KiB while it added under a quarter to the round trip was tried and removed: 6,998 gaps remained on 20,000 tracks. Retrying only when answers stop arriving is untried.

**Test.** `distant_subscriber_of_many_tracks_has_no_gap` is expected to fail.
