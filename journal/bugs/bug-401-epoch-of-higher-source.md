# Bug 401: epoch of higher source

Found by an independent model tester (guards). A capped token wrote into a higher source's track.

- Cause: Only a relay that cached the epoch knew its priority.
- Fix: An epoch encodes its priority, and every origin checks it. Publishers of 7232cd8 are unprotected, and a capped one has about one epoch in a million refused. An epoch keeps 36 random bits.
- Test: `faulty_publishers::epoch_of_a_higher_source_is_refused_by_a_relay_that_has_never_seen_it`.
