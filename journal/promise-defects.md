# Defects stay defects, and no promise is narrowed for them

`docs/guarantees.md` keeps the promises whole, and this page has the evidence against them.

## Scenarios

Each is a file in `failing-scenarios/`, which `trackmesh-sim --load FILE --verbose` replays. Its fix moves it to
`crates/trackmesh-sim/tests/saved/`. `seed-diagnoses.md` has the causes and the attempts that failed.

| Seed | Violation | State |
|---|---|---|
| 501447 | stall without a notice | Diagnosed. The seed passes, and its shrunk scenario does not. |
| 506658 | live epoch is superseded needlessly | Diagnosed |
| 538810 | needless gap | Diagnosed |
| 625630 | stall without a notice | Undiagnosed; passes at e462f3f |
| 612923 | duplicate bytes without a path change | Undiagnosed; passes at e462f3f |
| 636691 | needless prefix gap | Undiagnosed; passes at e462f3f |

## Worse than at e462f3f

- **A throttled hub.** `bench generate match-night --relays 20 --regions 1 --tracks 1500 --backup-hub-cost 20 --slow-hub 2` had P1 or P4
  violations, without gaps, in 9 of 16 runs at 70df86a, and in 1 of 16 at e462f3f. With the limit for late timers at 350 ms, 6 of 7
  runs had a violation of P1, P4 or P6. Undiagnosed. On a busy machine, lag exceeded 0.5 s
  for 3 to 11 s (T14 allows 5). One sample of CPU shortage at an edge may restart its detection (`relay-moves.md`, `overload-check.md`).
- **Recurring pauses block a client's moves.** A timer that is 350 ms late discards 2.25 s of evidence (`client-moves.md`).
- **Recovery after every path was slow.** A publisher tries a recovered relay after up to 500 s (was 150), and a subscriber after 150 s
  (`client-moves.md`). A relay cannot probe a path above 35 Mbit/s or through an e462f3f relay, and retries it after 120 s.
- **`ORIGIN_RESET` hides one loss.** Resets cut a running origin from all relays and from one publisher, a second publisher writes
  under the same claim, and both die. e462f3f reported a `PrefixGap` (`origin-histories.md`).

## Other defects

- An edge that is short of CPU withdraws all routes 1.5 s after a hub's crash (`check_failover`), and live tracks can then end as `lost`:
  2 of 8 runs on 6 cores, also with no move for lag. Holding the routes stopped that, but suppressed the notices of P4.
- Near CPU saturation, replays have `silent_stall` and `inexact_gap` violations, with and without moves (`overload-check.md`).
- While both origins of a publisher have full links, its trials cause up to 2.2% of duplicate bytes (T5 allows 1%; `second-copies.md`).
- A client does not combine the capacities of two relays.
- An origin that loses power for over 5 s causes a `PrefixGap` even if nothing was lost. A clip gets no event if its publisher and its
  cut-off relay both die before any other relay has heard of it (`origin-histories.md`).
- Clock skew below the path's round trip can get a short epoch of a second source skipped.
- A gateway's drain skipped 1 to 4 audio frames in 10 of 36 runs, and moq-relay's in none of 30. On a starved host, a gateway's
  restart repeated one group in 1 of 24 runs. An encoder without hop ids can repeat its open group.

## Replays that failed at e462f3f and have not been repeated

- The hub crash loop on 200 relays had 4,948 needless gaps: `bench generate match-night --relays 200 --origins 200 --tracks 30000
  --subscribers 2000 --video --video-mbit-s 600 --publish-rate 200000 --backup-hub-cost 20 --peer-rings --hub-crashes 4 --recorders 4 --seed 1`.
- 400 edges and a hub at a tenth had a `duplicate_bytes` violation: `bench generate match-night --relays 402 --regions 1 --tracks 6000
  --subscribers 1000 --backup-hub-cost 20 --slow-hub 10 --seed 1`.

## Checks that are weak

A stall behind a slow link needs no notice unless another chain has capacity. Without that, 64 of 3,000 seeds fail.
`oracle-excuses.md` has the other excuses, and `check-changes.md` judges the latest changes to checks.
