# Bug 814: sends continued after a large removal

Found by an independent model tester (routing).

**Symptom.** Sends stopped 3 s after the removal of 60,000 prefixes over a 200 ms link.

**Cause.** Removals were paced at 4,096 for each round trip, in order.

**Fix.** The removal of a prefix that has tracks goes first, and is not paced. A track that starts below a prefix whose removal is already queued still waits for its turn.

**Test.** `removal_of_many_prefixes_stops_sends_within_one_second`, which was not run without the fix.
