# Defects stay defects, and no promise is narrowed for them

The strict oracle and the reviews of wire version 3 found more than has been fixed. `docs/guarantees.md` keeps the
promises whole, and this page has the evidence against them. A change to the generator renumbers the seeds.

## Seeds

Fixing the failures of the first 100,000 seeds did not end those of other seeds. Of the 40,000 from 500,000, which no fix
had used, 11 failed at 3f6d1bf. That is about the rate from before the fixes, 30 in 100,000, although under a stricter oracle.
Judge a fix by such a range. All of these are undiagnosed but 218566:

| Violation | Seeds |
|---|---|
| duplicate bytes without a path change | 512228, 517668 |
| interruption without a fault | 509395 |
| live epoch is superseded needlessly | 506658 |
| needless gap | 100705, 100775, 107933, 519103, 520143, 522371, 537799, 538810 |
| needless prefix gap | 118607, 132818, 133874, 219243, 504353 |
| stall without a notice | 218566, 501447 |

Seeds 132101 and 202183 each lost an epoch silently, and later passed without a diagnosis. Their cause may remain.

## Product

- The hub crash loop with video on 200 relays had 4,948 needless gaps, and violations of P3, P4 and P6, at e81ae4d. It had none
  at a2e3fef: `bench generate match-night --relays 200 --origins 200 --tracks 30000 --subscribers 2000 --video --video-mbit-s 600
  --publish-rate 200000 --backup-hub-cost 20 --peer-rings --hub-crashes 4 --recorders 4 --seed 1`.
- With 400 edges and a hub slowed to a tenth, both replays since 3f6d1bf had a `duplicate_bytes` violation (P6): `bench generate
  match-night --relays 402 --regions 1 --tracks 6000 --subscribers 1000 --backup-hub-cost 20 --slow-hub 10 --seed 1`.
- After a publisher leaves a slow origin, that origin's backlog arrives twice for about 7 s. If it has a subscriber of its own,
  12.8% of the bytes stay duplicates (P6): 3 Mbit/s to two origins of one hub, the first on a link of 1 Mbit/s.
- One publisher's `TOMBSTONES` can evict all others, and `OVERLOAD` shows source ids to unrelated local publishers.
- Behind a hub that runs 2% of the time, lag exceeds 0.5 s for about 5 s (T14 allows 3).
- A publisher whose tracks have all ended does not try a third relay (seed 218566). A client does not combine the capacities
  of two relays, and its trials cost up to 8.5% of the frames when every relay is slow (`slow-first-relay.md`).
- A clip gets no event if several relays are cut off together, and all restart in the last 5 min of a longer partition (P4).
- An origin that is down for over 5 s causes a `PrefixGap` even if nothing was lost. So did one rolling restart.
- Clock skew below the path's round trip can get a short epoch of a second source skipped.

## Checks that are weak

- A stall behind a slow link needs no notice unless another chain has capacity. Without that, 64 of 3,000 seeds fail.
  `oracle-excuses.md` has the other excuses.
- Five bounds of the `load_clients` tests were relaxed after failures: the join test's link load (80% to 75%), the cost of
  trials (5% to 10%), the traffic margin (2% to 10%), the longest reader pause (5 s to 1.5 s), and one baseline.
- Two relays with secondary upstreams once raised each other's `seqno` without end. Only seeds 62916 and 83390 test that.
