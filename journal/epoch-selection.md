# Facts for the order and the choice of epochs

**Problem.** Nine of 100,000 seeds, and 60 of the exploration's 252,000 cases, failed in the choice between the epochs of a
path. An unselected backup also added 2.14% to a link over 20 s, against T5's 1%.

## Order of two sources

An epoch's age stopped growing while its `ANNOUNCE` waited in a silent link. The epoch then looked later than it was, or its
publisher's clock looked skewed. That caused most of the grid's failures.

| Option | Result |
|---|---|
| Widen the skew test by the subscriber's own input delay | The old rule. It sees only the last link. Deleted. |
| The sender's time in each `ANNOUNCE`, compared with `CLOCK`'s lowest offset | Correct, but with those 2 bytes a slow reader had 47,267 of 50,000 routes at a test's deadline. |
| The same, omitted while it equals the previous one in a slice | Chosen. 14 ms are not added, since an age that drift has made too great could lose the start of a track. |

Clocks that differed by under 750 ms were also trusted, so the later of two clips was skipped if its publisher's clock was
100 to 700 ms slow.

| Option | Result |
|---|---|
| Order by age alone | Not built. An epoch of 0.2 s from 250 ms away would play after its successor. |
| Add half of each round trip to the age | Not built. An asymmetric path makes the age too great. |
| Sum the round trips as a bound on the age's error | Chosen. It fits in the padding of `Track`. Only a skew below the path's round trip is still mistaken for transit. |

An epoch that is selected after a later one had three waits, in case it had stopped unnoticed: 500 ms if due, 900 ms if stalled,
and 900 ms before a resumed start was reported. The last could report a start and then take it back. One probe of the publisher
replaces all three. Removing them exposed that the *latest* started epoch was found by the publishers' clocks alone.

A relay sorted a path's epochs only if the track was new on the session. Routes-only interest could list the later epoch first,
and the earlier one was then skipped (seed 212071). The order now holds for each scope.

## A tail that no cache has

An ended epoch waited one retention for its publisher, in front of a live successor. A crash looks like a reset connection, so
no message can say that the publisher will not return. A wait of 500 ms would lose the tail of one that redials. The rule now
adds no duration of its own:

- The same source is reachable, and would have announced the tail first: no wait, instead of 500 ms.
- An epoch that has not ended is detached only after the grace period: no wait, instead of 500 ms.
- Otherwise the epoch yields when it is reported as interrupted. The successor's delay fell from 9.4 s to under 2.2 s, and a
  publisher that is away for 900 ms still delivers its tail.

It ends as `superseded`. A gap would say that records are lost which their publisher may have.

## Holds

A new backup sent its keyframes before its origin had seen the main source, because a neighbour's interest arrives sooner than a
distant origin's listing. A new track is now held until that `SYNCED`: 0.10% over 20 s. The cost is one round trip to the other
origins of a claim, at most 500 ms, for the first tracks that an origin has in that claim. Holding only sources below the default
priority would be free, but fails T5 when the main source has the raised priority. A track that changes origin is not held, so
failover times are the same. This first broke seed 17137: a subscriber took every held epoch for a backup, and joined it at its
newest group. It now seeks the start if no other epoch was delivered during the hold.

A held epoch did not hold lesser ones, so the second of two backups could play first. And a track counted as live since its
start, so a new origin sent a held epoch for 1 s: 523 KB, against under 20 KB now.

## A skip cannot always be final

P4 needs a notice for a backup whose publisher has crashed, and P1 needs delivery if that publisher was only cut off. Skipping
only ended epochs breaks the first, and refusing a returning one breaks the second. `TrackSkipped` therefore says whether the end
is known.

## Notice of a stall

An isolated edge keeps a route pending for 1.65 s. If it then fell silent, the subscriber added 750 ms to detect that and 900 ms of
grace, and the notice took over 3 s. The grace period now counts from the start of the silence.

## Rules that stay

With no wait between two stalled epochs, a new subscriber starts an extra epoch (`epoch_counts::`). With no wait after a withdrawal,
the scenario tests and 5,000 seeds pass. It stays because a break withdraws a tail just before its successor, and would lose it.
