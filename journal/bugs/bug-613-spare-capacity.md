# 613: a client lost frames beside spare capacity (partly open)

**Found by** an independent model tester (admitted defects). A client lost 18 to 36% if it needed three relays, its tracks had one share,
or it had over 4,096 prefixes.

**Cause.** A split had exactly two sessions, moves whole shares, and repeats the interest set in each share.

**Fix.** A subscriber tries each relay alone, and then splits between all at once, apart from those that carry under a tenth of the demand. Shares are balanced within each pair of sessions.

**Tried.** Each row has the same 32 simulated cases: three to five relays with 25 to 65% of the demand each, and 32,000 frames.

| A subscriber's split | Cases with loss | Most frames lost |
|---|--:|--:|
| Starts with two sessions, and adds one at each review in which all are full | 12 | 4,709 |
| Starts with as many as the known demand needs | 9 | 12,507; it never settled |
| **Starts with all, after a trial of each** | **5** | **500** |
| Starts with all, after three trials | 0 of 28 similar ones | 0 |

`RATE` arrives last for the largest tracks, so the known demand was half of the real one. In the case that never settled, a probe of the unused relay ended the split.

The last variant was undone. An independent model tester showed that it left a subscriber on three slow relays beside a fast fourth, and that `sub` panicked if a very slow session got no share.
Each session now keeps one. The test lost its three slowest sets of relays to an expected failure.

A publisher does the same, and starts each track at the cursor of the session that carried its share. With three relays of 45 or 50% each, it had lost up to
8,100 of 14,000 frames after 25 s, and now loses none (`publisher_moves::publisher_whose_tracks_need_three_relays_settles_without_loss`).

**Cost.** A subscriber that two of its relays could serve uses all of them until the split ends. Each session then has the interest set once for each of its shares.

**Open.** Each trial adds 2.5 s to the backlog, so with four or more slow relays some frames can expire before the split. No fix was tried for tracks of one share, or for many prefixes; they need a new kind of interest class.

**Test.** `client_splits::subscriber_that_needs_many_relays_loses_nothing_before_its_split`, and the two tests of three and four relays before it.
`subscriber_with_unequal_relays_uses_those_that_suffice` has the tester's case. `subscriber_with_many_slow_relays_loses_nothing_while_it_tries_them` is expected to fail, as are the rows of `e2e/cases/run.sh 613` with one share and with 5,000 prefixes.
