# Bug 201: narrowing merged claims dropped live tracks

Found by an independent model tester (routing).

**Symptom.** An origin had 1,100 matches of mixed path depth, and one ended. Half of the others went black with no event, and the origin later panicked.

**Cause.** `Cover::handle_timeout` took the first 1,024 exact claims, and relied on a truncated list being too large to keep. Nested claims collapsed to 512, which fitted. Separately, a relay parked the inbound route of a dropped claim without refreshing its clients' routes.

**Fix.** The iterator skips nested claims, so a truncated list is always rejected. Parking an inbound route refreshes the track if a client still has an active route, which also gives a notice behind an origin that is not yet upgraded.

**Test.** Both tests of `merged_claims.rs` failed before the fix, one with the panic.
