# A peer that is slow is not dead

## Problem

On 250 starved hosts, [`origins` collapsed and did not recover](full-size-runs.md#results-at-5ce9af0b). I had assumed that hubs fell silent. Their logs showed otherwise:

| Timeouts of links in that run | Count |
|---|--:|
| An edge closed a hub with `send_timeout` | 36,363 |
| A core or hub did so | About 1,150 |
| `receive_timeout`, at any relay | About 1,200 |

So the hubs were alive and sent `ACK`, but its `bytes_read` stood still, because the input waited for their core. L1 took that for a connection that works in only one direction.

An unusable link moves interest and retracts paths. Hubs then disagree on what they reach, which promotes edges (R11), and each promotion costs a whole table on 20 links. A close adds a handshake, a filter and its claims. All of it lands on the relays that were late.

## The reproduction

The charged simulator shows it once routing is a large part of the work: every relay is an origin, and few frames flow. With 160 relays and 200 viewers it did not collapse.

```sh
trackmesh bench generate match-night --relays 300 --regions 2 --hubs 8 --origins 300 --tracks 18000 --link-delay --publish-rate 10000 --fps-scale 0.3 --subscribers 150 --seed 3 --duration 30s --hub-crashes 0 |
    cargo run --profile sim -p trackmesh-sim --example replay -- --cost-factor 30 --min-speed 0.3 --peak-seconds 6,7,8,9,10 --peak-factor 4
```

Its hubs are late with their heartbeats, and never with their reading, so `BUSY` has only a test of its own, in which a worker runs and its core does not.

## The rules, and what each gains

Each row is one deterministic run of that command. Without overload, ten seconds deliver about 130,000 frames.

| Rules | Frames in seconds 11 to 20 | Delay p99 is over 2 s until | Unusable links | Handshakes | Path updates | Promotions |
|---|--:|--:|--:|--:|--:|--:|
| None | 54,000 | The end, second 30 | 8,365 | 1,055 | 448,000 | 42 |
| Only a timeout that follows the recent silences | 125,000 | 21 | 141 | 193 | 85,000 | 13 |
| That, and a close after 4.5 s | 128,000 | 21 | 134 | 13 | 31,000 | 6 |
| **All** | 140,000 | 16 | 128 | 13 | 14,000 | 0 |
| All but that timeout | 93,000 | 28 | 6,310 | 198 | 128,000 | 0 |
| All but the delay of promotions | 129,000 | 21 | 133 | 13 | 24,000 | 4 |

Three further rules changed no frame count there. Without speculative retries, the hubs read 2,465 `SEEK`s against 4,232. With retries after 4 s, they read 253 `RECALL`s against 466. No search for paths in a widespread shortage saved one penalty; the real run had 9,200.

| Option | Why not |
|---|---|
| A fixed 2 s for any peer that reports a shortage | A hub is short of CPU at a goal, when T19 freezes it. Its heartbeats are on time until then, so the chosen rule still gives 750 ms. |
| Failing over from a peer that has sent `BUSY` for 3 s | It helps against one stuck hub, and isolates the edge when all are so. R12's moves remain. |
| Reaction tokens for `SEEK` and `RECALL` | The budget's floor is 16 a second for each relay, which no edge reached. The cost is in the number of senders, so each retries less. |
| Tokens for reconnects | A redial is already once a second at most. The closes were the cause. |

**The cost:** a relay whose heartbeats have been late for lack of CPU, and which then stops, is left after up to 3 s in place of 750 ms. Its link's delay is reported meanwhile, so the tracks get their notices.

On 250 hosts with a median of 9% stolen, `d726be91` ran `origins` once, and once at twice the load. Neither collapsed, and no relay logged a timeout of a link. That build also batches, and the hosts were others, so the runs do not isolate these rules.

## Two more loops

Both showed with 12 relays, 160 viewers and two hubs that were five times slower for 10 s.

- An edge told its own publishers of a lagging origin, so that one with a standby session there could bypass the hub. With both hubs saturated, each such move made them list and pause the publisher's tracks again.
  Delivery fell from 45,000 to 13,000 to 20,000 frames a second. Without that report in a widespread shortage, it stays above 30,000, and delay is normal 3 s after the peak in place of 6.
- `OVERLOAD` reports outlasted the `HEALTH` that had restrained their receivers, so 85 of the 160 viewers moved just after the recovery. A client now remembers its relays' shortages for 2.5 s, and none moves then.

## Late notices

The replay now counts a running track that has had a frame due for 3 s, and no notice. Each saturated relay on the path adds its own wait to an `OVERDUE`.
A subscriber therefore takes a relay that is behind as evidence for any frequent track that has just become silent. Late notices fell from 29 to 12 and from 30 to 12, in two traces whose relays were up to 13 and 160 times slower.
The rest are presumably of slow tracks, whose silence is no evidence; I did not check. They remain, and so do those of a subscriber that is itself starved.

**That rule was too wide.** A busy relay reports a shortage long before it delays anything, so every track that merely paused behind one was interrupted: 139,500 in a cup final of 200,000 viewers, whose sources pause at the end of the trace.
The subscriber must now also have seen a lag of 750 ms, from any source, in the last 1.5 s. A cup final of 4,000 viewers on four cores went from 8,000 interruptions to none (one run each).
Removing the rule did the same, but left 4 late notices in `clients_stay_during_and_after_a_shortage_at_both_hubs`. The two traces above were not run again.
