# 613: a client lost frames beside spare capacity (partly open)

**Found by** an independent model tester (admitted defects). A client lost 18 to 36% if it needed three relays, its tracks had one share,
or it had over 4,096 prefixes.

**Cause.** A split had exactly two sessions, moves whole shares, and repeats the interest set in each share.

**Fix.** A subscriber with further standby relays starts a split of two even if that is too small, and adds a session whenever all are
full and the last one has added capacity. Shares are balanced within each pair of sessions.

| Relays, each with | Cases | Frames lost of 24,000, from the start of the limit |
|---|--:|---|
| Three, 45 or 50% of the demand | 8 | None in 7, and 1,112 in one |
| Four, 33% on the subscriber's links | 2 | 0 and 461 |
| Four, 33% on their upstream links | 2 | 1,942 and 14,639; not settled after 25 s |

**Cost.** With three relays behind one bottleneck, moves and splits cost 6.0 to 6.4% of the frames that one relay would deliver.

**Open.** Four relays, as above. No fix was tried for a publisher that needs three, for tracks of one share, or for many prefixes; the
last two need a new kind of interest class.

**Test.** `client_splits::subscriber_whose_tracks_need_three_relays_settles_without_loss`. The test after it, and `e2e/cases/run.sh 613`,
are expected to fail.
