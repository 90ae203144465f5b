# 541: an older publisher's new track ended subscriptions at the next drain

- **Found by:** an independent model tester (fixes at the edge).
- **Symptom:** A long-running `pub` began a sibling of a viewed track. At the next drain the subscription failed with code 9.
- **Cause:** A regression of the fix of 530. A gateway without viewers changed its first hop to the oldest source's.
- **Fix:** Once its first listing is complete, a gateway keeps the live source that it has announced.
- **Cost:** None.
- **Test:** `gateway::migration::keeps_the_first_hop_when_an_older_publisher_begins_a_sibling_track`, and `e2e/cases/run.sh 541`. The Rust test fails in a build that has the fix disabled.
