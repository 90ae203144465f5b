# 810: with a rewind, `synced` preceded every `track_started`

**Found by** independent model testers (clients, history).

**Cause.** Only a probe deferred `Synced`, and not the `SEEK` for a start.

**Fix.** Every outstanding `SEEK` defers it. That costs one round trip to the publisher.

**Test.** `rewind::synced_follows_the_start_of_a_rewound_track`, which failed before.
