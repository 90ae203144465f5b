# Paths that fail in turn, and the tail of a lost origin

## Problem

An outside check on real processes lost frames in two ways. With the transit relays of a diamond
paused in turn for 0.8 s, interest reached each one just as its pause began. And when an origin
drained, the second relay dropped its interest 900 ms after the retraction, while records were still
arriving. Both have one cause: interest left a neighbour that still had something to give.

## Options

| Option | Result |
|---|---|
| A 900 ms unusable timeout after every other recovery | Fixed pauses of 0.77 to 0.85 s, and lost at 0.92 to 1.0 s instead |
| Keep the old upstream until the new one is synced | Not built. The hole before the join point needs a fetch, one round trip later, so the window would move again. |
| Keep it for a fixed 2 s | Not built. Every old upstream that recovers would send up to 2 s twice. |
| Keep it until the new one is synced *and* repaired (R8) | Chosen. Each release then proves that the relay has caught up. |

## Measurements

The simulator ran 271 periods from 0.3 to 3 s, for 30 s each, with three failures: a pause of the
transit relay, and a cut above or below it. Each cell is the runs with a loss, of 813. Each row adds
to the one above. Round trips are for each of the two links of a path.

| Change | Relays, 60 ms | Relays, 250 ms | Subscriber, 60 ms | Subscriber, 250 ms | Publisher, 60 ms | Publisher, 250 ms |
|---|--:|--:|--:|--:|--:|--:|
| None | 26 | 193 | 47 | 304 | not run | not run |
| Standbys | 0 | 13 | 47 | 304 | 24 | 123 |
| Backoff resets after 0.5 s; a client's second timeout is 2 s | 0 | 22 | 0 | 54 | 0 | 0 |
| A relay's second timeout is 4 s | 0 | 0 | 0 | 38 | 0 | 0 |

- Clients lost frames even at 2 ms, with periods near 1.4 s, which nobody had reported. Sessions shorter
  than 5 s never reset the backoff, so the client waited through the time in which its next relay worked.
- The two client changes were not measured apart. Two timeouts work where 750 and 900 ms did not,
  because they differ by more than a catch-up takes.
- Just above 2 s, each cut closed the session, and reconnecting at 250 ms used up the whole period.
  We first kept the longer timeout for 60 s; the test of single silent cuts rightly refused that.
- A subscriber at 250 ms still loses frames, with notice, at periods of 0.90 to 0.98 s and 1.98 to
  2.13 s; at 120 ms it does not. With links of 100 KB/s for 15 KB/s of tracks, a publisher lost in one
  run. A client has one session, so it has no standby; a second session would be the full fix.
  Two long timeouts in a row, instead of one, raised the subscriber's 38 to 61.
- On real processes, the 0.8 s pause went from 1,062 frames and four gaps to all 2,633, at most 0.8 s late.
- Duplicate bytes stayed at 0.000% in `match-night` (40 relays, with and without link delay) and
  `edit-storm`, one run each. With `--rolling-restart` they went from 0.575% to 0.673%, in one run
  each, with the changes of `owed-records.md` included.
- The price: an old upstream that finds a new path at once sends the records of the stall, about 0.8 s
  of each track after a silent cut, before its removal arrives.

## The client's remaining losses

We guessed above that a second session would be the fix. The logs of the failing runs said otherwise. Near
2 s both ends have closed the old session anyway, and in every window the client spent most of the working
relay's time dialling the silent one.

The simulator was also too kind. Its clients dialled one relay at a time, in one round trip. The library
races its dials, 750 ms apart, and TLS takes a second round trip. With both modelled there were losses even
at 120 ms. Each cell is the runs with a loss, of 1,626 (813 each for a subscriber and a publisher).

| Change | 60 ms | 120 ms | 200 ms | 250 ms |
|---|--:|--:|--:|--:|
| None | 0 | 14 | 24 | 84 |
| Only: the 5 s of the longer timeout count from the next `HELLO` | 0 | 5 | 3 | 55 |
| Only: dials are 250 ms apart after a timeout (chosen) | 0 | 0 | 0 | 20 |
| Both | 0 | 0 | 0 | 18 |

- The short delay applies only after a timeout. At the first dial it would send a distant client to a
  nearer fallback, and double the handshakes of a busy relay.
- Redialling the same relay first after a 2 s timeout, in an earlier form of the model, only moved the
  window from 2.0 s to 2.7 s.
- All 20 are a subscriber's: 18 at periods of 1.82 to 2.12 s, and two at 0.79 and 0.80 s. A new session
  needs six round trips, 1.5 s, before it has repaired anything.

## Relays that are killed in turn

With the transit relays killed in turn every 0.8 s, at 120 ms, groups expire with notice. By a count of
messages, a new process needs 6.5 round trips to get claims, list and fetch, which is 780 of its 800 ms,
and only if the edge redials within about 240 ms. A backoff that grows by a quarter instead of doubling
lost nothing in six runs on real processes. It was not kept: it dials a failing peer faster than the
backoff test allows, and in the simulator a publisher then lost frames to cuts that alternate every 1 s.

## Cycles

We guessed that cycles of standbys would be too rare to matter, and gave every unreachable origin a
timeout of one retention. Two of 6,000 seeds then kept interest for ever: the publisher had moved, and
its records from the new origin counted as progress of the old one. Progress now counts only for
tracks that no upstream offers, and the long timeout needs the feasibility order.

## The tail

Standbys carry the records of announced routes. With thousands of short tracks, the announcements
themselves outlast the drain, and a relay announces only live routes.

| Option | Verdict |
|---|---|
| The draining origin stays for one retention | Every drain after a publisher's exit would take 10 s |
| Its neighbours become origins of the ended tracks | Floods a new origin for each neighbour |
| Its neighbours keep announcing them under the old origin (D6) | Chosen. The drain also waits until fetches have ceased. |

## A stall that seemed to grow

The simulated stall after a hub's power loss went from 797 to 953 ms, and we suspected the standbys. That
was wrong: it moved earlier, with the flush round robin, which shortened a hub's heartbeat period by 12 ms.
The power fails at a fixed time, so the age of the last heartbeat changed. With the failure delayed by 0 to
225 ms in ten steps, the stall is a sawtooth in both versions: 747 to 968 ms before, 778 to 979 ms after.
The peaks differ by less than one step. Only a shorter `unusable_timeout` would lower them.
