# Defects stay defects, and no promise is narrowed for them

`docs/guarantees.md` keeps the promises whole, and the README's [known issues](../README.md#known-issues) list the open bugs, each with an entry `bugs/bug-ID-*.md`.
This page has the evidence as of 7232cd8. Where an entry records a fix, the entry holds.

## Seeds

Of the 40,000 from 600,000 and the 10,000 dense ones from 3,000,000, only 602951 fails at a658b35, with a needless gap. It passes now, as the saved scenario
`needless-gap-602951` (bug 612). All pass at 8123eaf, before a subscriber could split with unknown rates. That change stays, because it ends a loss in 7 of 10 replays.

## On hosts that are short of CPU

The crash loop of `overload-check.md` shows these. `slow-failover.md` and `stall-notices.md` have the attempts.

- **Tracks end as `lost`** on 6 cores: 1, 170, 62 and 0 in four runs, where deliveries are later than the retention. Most had ended, and their
  tombstone was late or their last group was in progress. In five earlier runs, 95 were still running; that is undiagnosed.
- **Stall notices are late** (`silent_stall`), at subscribers of 15,000 tracks whose own session lags.
- A gap can name a group that arrived whole (`inexact_gap`): 1 of 6 runs on 6 cores, and most on 5.
- The crash loop on 200 relays had 2,946 gaps on three hosts at 82 to 96% CPU, at 38f7f8a. Half of that size had no violation.
  `bench generate match-night --relays 200 --origins 200 --tracks 30000 --subscribers 2000 --video --video-mbit-s 600
  --publish-rate 200000 --backup-hub-cost 20 --peer-rings --hub-crashes 4 --recorders 4 --seed 1`
- 400 edges on 8 saturated cores have `duplicate_bytes` in 3 of 8 runs, 5 to 10 s after a change of upstream, where the checker allows 5.
  Three of 14 runs never came to rest (`relay-moves.md`).
  `bench generate match-night --relays 402 --regions 1 --tracks 6000 --subscribers 1000 --backup-hub-cost 20 --slow-hub 10 --seed 1`

With 10 to 38% of a host's time stolen, the promise check's CI suite passed 50 of 53 cases, twice, on a debug build of a658b35. `capacity-priorities`,
`capacity-slow-first-origin` and `capacity-slow-first-edge` exceeded their lag bounds, and `overload-common-pause` kept a detour. Run by themselves on that host,
the `capacity-*` cases passed, as they did at e462f3f. Pauses probably postponed the moves; that is not confirmed.

## Clients on two relays

See `client-splits.md`, `publisher-splits.md` and `client-probes.md`.

- A publisher leaves a healthy origin when only edge links are full, which probably causes the `duplicate_bytes` in 7 of 12 such replays.
- A split publisher of uneven video lost 2.9% once, at 8585474. A demand that needs three relays stays on one.
- Splits that were forced every 4 s gave false interruptions (seeds 601089 and 601373), duplicates, and an unselected backup on a link (600590).
- During a split, a stopped continuous track switches only the tracks at its own origin.
- A publisher's move to an origin that is 200 ms further away puts the backup on air for 80 to 160 ms.
- 32 clients behind two shared links between relays settle in 25.5 s, without loss. The target is 20 s.

## Silent cases that no survivor can decide

`origin-histories.md` has the argument. In both, a clip dies with its publisher and its cut-off relay before any other relay has heard of it.

- That relay had no claim in the subscriber's interest.
- A firewall had refused all of that relay's earlier publishers, which looks like a crash. e462f3f reported a `PrefixGap`.

## With nodes of e462f3f

- Its subscriber gets no notice while a newer relay's failover is slow.
- Its relays answer no probe, so a relay tries a recovered path after up to 64 s, and a client after 150 s.

## The gateway

- Audio that is in flight as a client changes gateways was dropped or repeated in about one move of 100.
- A moq-transport viewer that moves can skip frames just after another viewer has reached a cold track (bug 516).

## By reading only

- A full outbox drops the empty `TOMBSTONES` that follows an import, and nothing repeats it (`request_downstream_recalls`).
- TCP's slow start may hide a recovery from a probe.

## Checks that are weak

A stall behind a slow link needs no notice unless another chain has capacity. A narrower excuse passed 6,000 seeds, and is not adopted.
`oracle-excuses.md` has the other excuses, and `check-changes.md` judges the latest changes to checks.
