# Bug 208: wide edits stopped every record on a link

Found by an independent model tester (storms).

**Symptom.** With 300,000 tracks and 50 wide edits a second, steady viewers got no frame or notice until the edits stopped.

**Cause.** A responder sent nothing until it had visited every uncovered track of the store, and each narrow queued the whole range again. A requester likewise forgot all its parked ranges at any activation.

**Fix.** Records and `OVERDUE` are sent during parking: a cursor parks its own uncovered routes when it is served. Both ends share `ParkingQueue`, with which a repeated cut visits only the slices that had an activation, so route changes continue too. A call that parks may now spend two work budgets.

**Test.** `wide_edits_delay_no_record_of_a_track_that_stays_covered` failed before the fix.
