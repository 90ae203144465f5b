# Bug 312: nested edits restarted a large listing

Found by an independent model tester (storms).

**Symptom.** While a viewer alternated between `/league` and `/`, a failover of 300,000 routes never finished.

**Cause.** Replacing a prefix dropped its listing, and the new one began at the first key.

**Fix.** A session keeps the key ranges that its listings have examined, until they lose coverage. A new listing skips them, and inherits the queued tracks of the listing that it replaces.

**Test.** `listing_finishes_while_nested_prefixes_replace_each_other` had 4,142 of 30,051 routes before the fix.
