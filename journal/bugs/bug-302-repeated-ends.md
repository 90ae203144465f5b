# Bug 302: repeated ends

Found by an independent model tester (guards). Repeated end records stopped the next relay for 30 s.

- Cause: Each one rescanned the cache.
- Fix: A record after the end closes its publisher, and indexing is incremental.
- Test: `faulty_publishers::record_after_the_end_closes_its_publisher`.
