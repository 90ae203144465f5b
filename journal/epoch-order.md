# One order for the epochs of a path

## Announcements that records separate (seed 506658)

A publisher with two live epochs of a path listed them to a restarted origin. Its batch was full after the earlier one, and a
record of 16 KiB then took 1.6 s on the link. The origin offered the earlier epoch as live, and after 500 ms the subscriber
replaced the later one, which had no route yet.

| Option | Result |
|---|---|
| Never yield to an earlier epoch of the same source | It breaks `earlier_live_epoch_replaces_a_withdrawn_one_of_its_source`. |
| The origin holds a track until its publisher's `SYNCED` | Not built. Each failover would wait for the whole listing. |
| A full batch still takes the remaining epochs of its last path | Chosen. Up to 128 epochs and 16 KiB, so that a batch and a call stay bounded. |

Without it, the seed and 3 of 18 scripted cases fail. A relay can still read the two announcements in separate packets, and send
another origin's record between them. That needs a link on which one record takes 500 ms. No scripted case with two slow links hit it.

## Clock skew

The known defect was a skew below the round trip. Its test found a second one, with no such limit.

| Defect | Cause | Failing cases | Fix |
|---|---|--:|---|
| After a break, the earlier of two sources' clips was skipped if its clock was ahead by more than their interval | Epochs were announced and started by the publishers' clocks, but skipped by their ages. | 30 of 48 | All three use the clocks, corrected for skew (`store/epoch_start.rs`). |
| The later clip of a distant source was skipped if its clock was slow by less than the path's delay | Transit time could explain the difference, so the clocks were trusted. | 14 of 84 | A skip also needs the same order by age, with half of each round trip added. |

`epoch-selection.md` rejected adding half a round trip to the age. Here it only prevents a skip, so an asymmetric path can at worst
make two clips that began within one path delay play in the wrong order.

Skipping only if the order is certain for every division of the round trip was not built. With equal clocks it would play an ended
epoch after its successor, which `ended_epoch_from_a_distant_origin_never_follows_a_later_one` forbids.

A later clip can still be skipped if the interval between the two starts is below both the skew and half the difference between
the delays of the path's two directions. Every message and every local time then equals that of a run with a symmetric path in
which the clip began first, and was the source that is not selected. No protocol without a common clock can distinguish the two.

## The oracle

- `check_stopped_epoch` now runs for every stopped epoch, also beside a live or an active one.
- A break excused every skip in favour of another source, which is why no seed had found the first defect above. It no longer does
  if both publishers have the same single origin, and the skipped epoch reached it first.

Neither found a failure in 9,000 seeds from 600,000 (the second in 2,000 of them) and 3,500 dense ones (1,500).

## A held epoch without a delivered one

It was polled every 100 ms: 136 timeouts in 10 s, against 51 now, as for an idle live track. The next start on its path reviews it.
