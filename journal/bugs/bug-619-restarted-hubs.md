# Bug 619: restarted hubs carried nothing of an origin

Found by an independent model tester (routing).

**Symptom.** After one link failure, two restarted hubs of three got no edge.

**Cause.** A new process advertised `seqno` 0, which was infeasible for the edges.

**Fix.** A relay adopts the `seqno` of its first path.

**Test.** `restarted_hubs_carry_an_origin_whose_seqno_has_increased` had 0, 0 and 30 edges before the fix.
