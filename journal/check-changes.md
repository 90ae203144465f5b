# Changes to checks since e462f3f

Model-reviewed up to 3aaedd4, and from 38f7f8a to a658b35, by models that wrote none of the changes. They read the diffs of existing
checks, and did not run them. Of new test files, only later edits after b64ff31 were reviewed. One reviewer's own additions to `two_origins` were not.

## Loosenings that remain

| Change | What is accepted |
|---|---|
| Settling time, 3 s to 5 s | Permitted, because the target changed. Scheduling, priorities and the cut hub keep their bounds. |
| Oracle: `max_lag` (951356f) | A correction that widens an excuse. A subscriber that was `max_lag` behind has asked to skip, and a skip of later groups is still refused. But one late frame excuses an `overload` gap of any group written before its arrival, even on a link that has since recovered. |
| Replay checker: a publisher's move (27b5252, bcafc9d) | Stricter than at first, when any move excused any bytes at every relay. After a limit, each move now excuses one copy of 15 s of that publisher's tracks, at the relays between it and its readers. P6 allows that. But tracks that nobody reads count too, and a limit anywhere in the trace justifies the move. |
| Playback and round trip: `moq` has no WebSocket fallback (6a65dba) | They run in another configuration than the documented one. On a loaded host the default falls back, and `moq` can then exit without ending its tracks. |
| Playback: a viewer's drain (6a65dba) | The former workload accepted no discontinuity. It now accepts a repeated audio frame and skips of up to 20, any number of times, and no video loss. Two exact cases remain, but first pause the old gateway's input for 300 ms. That tests the backfill, and avoids the moq crates' loss of groups in flight. No case moves both clients without that pause. |
| Browser: latency of 5 s instead of 1 s across the transit kill (6a65dba, fdd7cc1) | Every frame must still be decoded, but a failover may stall for 5 s. The first camera switches keep 1 s. |
| Playback: limits and workload | 2 damaged frames instead of 0 at a restart (drains accept none again), observation for 60 frames instead of 120, a drain timeout of 10 s (the shipped value) instead of 4 s, `--max-age` of 5 s instead of 2 s, at most three cases at once, and a switch from frame 100 instead of 150. |
| Playback: timing | A restart comes at 3.3 s instead of 14 s. The switch to a backup is timed only in the simulator (`continuous_tracks`). |

## New tests that accept what the product does

They weaken no check of e462f3f, but their bounds do not follow from a promise.

| Test | What is accepted |
|---|---|
| `two_origins`: lag of 670 ms when the second origin closes (cd2bf67) | The settled lag is 500 ms, and the product reached 529 ms. The test adds a keyframe's transfer time of 170 ms, although both paths have spare capacity. |
| `client_recovery`: 40 s to settle on two shared links (b2d7155) | The aim was 20 s, which shared uplinks meet. Links take 25.5 s. No loss is accepted. |
| `client_splits`: 60 s to settle | The slowest case takes 58.5 s. Its equal rates hid [a loss on real processes](promise-check.md#a-client-on-two-relays). Unequal rates are now tested, for a subscriber only (a658b35). |
| `client_splits`: the end of a needless split (2c59b7e, e2f540f) | The wait rose from 8 s to 15 s and then 30 s, each time with a change of the policy. |
| `cpu_failover`: the other hub no longer crashes (48efce9) | Silence is now bounded over the whole run, which is stricter. But that case no longer ends with one saturated path. |

## Loosenings that are undone

| Former loosening | Now |
|---|---|
| `check_stopped_epoch` ran only without a live or another active epoch (58e774b) | It runs for every stopped epoch, and a test of the oracle shows that (5a20a08). |
| `partial-listing-506658` had left `tests/saved` | It is back, unchanged. |
| `wire` had no fixture of the 9-byte `SeqnoRequest` | Its decoding is tested (dfae197). |
| A drain of the encoder's gateway could repeat audio frames, and skip up to 20 frames | No discontinuity is accepted (5dc0db7). |
| Gateway: `read_label` accepted another encoder's frame before a retraction (6a65dba) | It fails at once again. |
| `rewind_takes_nothing_from_a_live_viewer_of_the_same_link` allowed a lag of 8 s instead of 1 s (f2eabb1) | It allows 1 s again. |
| The recipes ran without the WebSocket fallback | They use the default (6a65dba). |
| The oracle counted every link of a simulated host as slow | Only while a thread at one end has been runnable for 100 ms without sleeping (13b416a). A backlog that the product's own waste causes still counts. |

## Other changes

| Change | Verdict | Reason |
|---|---|---|
| Oracle: frozen track | Correction | Only scripts freeze one track, and they assert the selected sources. |
| Promise check: `NeedlessDetour` | Stricter | A new rule. It passes if the link has no samples. |
| `load_clients` | Stricter | Five bounds are restored, and every former case remains. |
| `load_routing`, `load_stability`, `memory`, `seeds` | As strict | Existing expectations stay. The four regression seeds are saved scenarios. |
| `extensions` | Correction | The scripted peer now sends heartbeats. The expected delays are the same. |
| `tokens` | Correction | A missing `aud` must be refused if an audience is set. Both cases are asserted. |
| `scripted_peers`, 1 s to 2 s | Correction | A starting relay sends `SYNCED` after 1.5 s. Endless output still fails the idle bounds. |
| Oracle: epochs at a common origin (b37e58c) | Stricter | It adds a condition to an excuse. |
| Saved scenarios 501447, 538810, 612923, 625630, 636691 | Stricter | They moved unchanged from the known failures. |
| `load_stability`, recovery from 15 s to 7 s | Stricter | The workload is the same. |
| `load_star`, `load_recovery`, `prefix_gaps` | As strict | Fixtures moved, and every case and bound remains. A new test allows up to 64 s of loss beside a recovered path that answers no probe. That is the product's backoff, not a limit of P1. |
| `cpu_monitor`: the test of late timers is deleted (fb6ae43) | Correction | Its rule left the monitor. `client_moves` still tests that pauses cause no move, and now also that they block none. |
| `wire`: `OriginReset` and `Overdue` have new fields | As strict | Bytes are exact, and e462f3f has neither message. |
| Recipes: the HLS player probes for 2 s instead of 0.5 s | Correction | Video may start one group before audio. The frame counts stay, and there is one more switch. |
| Gateway: free ports, QUIC load balancer, copied recordings, undecoded frames | Correction | They change no expectation. |
| Gateway: `overlap`, restart on moq-transport-14 | Stricter | Each former kind of group remains, and there are more cases. |
| `cpu_overload`: minimum frame counts (53f98d3) | Stricter | The comparison with the baseline stays. The counts depend on a new model cost of 0.4 µs for each track in `OVERDUE`, against 3 µs for a route in `UNPARK`. |
| `client_recovery`: each counterpart has its own relay, instead of the hub (b2d7155) | Another workload | The bounds stay. The former topology no longer runs. |
| `delayed_listings`, gateway `migration`, `wire`, the replay checker's histories | Stricter | Every former case remains, with more cases or assertions. |
| Saved scenarios 602984, 605706, 615999, 638371, 3002638 | Stricter | They are new. |
| `client_splits`: no `SubscriberDownlink` (e2f540f) | Correction | The simulator limits reads for each session, so it was no shared bottleneck. That test now has no subscriber with one full downlink. |
| `exact_gaps`: the successor's cases moved to a scripted relay (ed671f9) | Narrower | Gaps are as exact, in 2 cases instead of 22. They no longer show that a relay sends `predecessor_runs`. |
| `publisher_splits`: the tests with a backup | Stricter | They have more delays, and the same expected starts. |
| Gateway: the load balancer's thread and connection ids, consecutive ports, waits for output instead of a sleep | Correction | They change no expectation. |
| Replay checker: a client's shares (6783783) | Correction | Each share needs the whole interest set, and only a client with a fallback may use shares. Four planted histories fail. Sessions are judged singly, as before, so only the delivery rules notice a share that no session has. |

## Changes in 0.5.0

Two independent model testers found the first two loosenings, and three that are undone. An independent model reviewer read the changes to checks from 49c0647 to fc7629c, compared
replaced scripts with their originals, and ran a few scripts but no Rust test.

| Less strict | What is no longer checked |
|---|---|
| `tail_that_died_with_its_publisher_delays_another_source_only_until_it_expires` | It allows 10 s of delay instead of 2.2 s. That is the cost of bug 202's fix. |
| `tail_that_a_crashed_origin_has_read_goes_to_the_fallback` (0eb498e) | The flush may time out. That is the undecidable case of bug 819. |
| Nine tests of "no `prefix_gap` after a crash" are expected failures (046b7d9, bug 816) | One failing case satisfies each grid. Four have passing twins that require the gap, two of them exactly one. Four have twins with a draining origin, of which one omits its power loss. The CLI test still requires lossless delivery. |
| Oracle: `lost` (1532486) | An interrupted epoch may end as `lost` wherever it may be `superseded`, so a needless `lost` passes. No further frame is excused. |
| `drained_edge_blocks_finish.py`, `restarts_block_confirmation.py`, `library_flush.py concurrent` (bede54e) | A correction for the longer flush: the bound is an undisturbed flush plus 2 s, instead of 3 s. A confirmation that is late by under one retention is now invisible. The last one also requires success, but was not shown to fail on 0.4.0. |
| `confirmed_clip_first_groups.py` | Unchanged, but its crash follows the later exit of `pub`, so it has lost its trigger. |

| Other change | Verdict | Reason |
|---|---|---|
| Oracle, `Reception`, replay checker, promise check: `superseded` is no notice | Stricter | Another epoch must replace the omitted frames, within about 1 s. `capacity` expects the new violation too. |
| Oracle: a return after `lost` | Stricter | It needs a gap where a silent later start passed. That gap may name unselected groups. |
| Oracle: a flushed frame that only a relay holds | Stricter | It is required again, which undoes a loosening of 0eb498e. |
| Promise check: another source's frame excuses ±1.3 s instead of ±3 s | Stricter, and a correction | A sparse track's frame counts until its next one, which is wider: 100 s for the catalog. |
| `relay_crash_at_any_time_of_a_flush_loses_nothing` | Stricter | The 3 s cut is back, and every flush must succeed. |
| `seeds`; saved scenarios 723347, 727429, 903501, 602951 and 721851 | Stricter | Each open scenario has its own test, which any violation satisfies. The five moved unchanged, but only the fix of 903501 is known. Bug 612 is open, and 602951 has passed and failed with unrelated changes. |
| Three expected failures of bugs 202 and 604 | Stricter | They must pass, with the same bodies. |
| Gateway: `read_label`; `token_file_owner.py` | Stricter | A retraction no longer excuses a wrong frame, nor a warning a failed renewal. |
| `blocked_subscriber_origin_crash.py`, `confirmed_clip_in_short_break.py` | Stricter | The fault keeps its length, and status 1 no longer excuses a loss. |
| `confirmed_tail_dropped.py`, `earlier_epoch_at_farther_origin.py` | As strict | The successor starts during the final wait. They fail on 0.4.0. |
| `long_group_goes_dark.py` | As strict | It first accepted an abort instead of all frames. With `whole` it has the old condition, and bug 522 stays open. |
| `isolated_relay_confirms_nothing`, `check_flush_result`, the gateway's fetch from an earlier session | Stricter | One more assertion, an oracle violation is no longer a failed flush, and the two encoders share frames. |
| `flush_fails_if_a_track_began_in_an_isolation_that_outlasted_retention`: 18 s instead of 14 s | Correction | The cache is longer. Outages of 12 and 14 s, which fail the flush without a loss, are an expected failure of bug 611. |
| `stalled_successor_keeps_the_groups_that_it_begins_during_the_tail`, `new_origin_fetches_what_only_the_old_one_confirmed` | Restored | A record that never arrives, now awaited for 11 s, and a successful flush are tested again. |
| `gap_before_a_withdrawal_is_passed_on` expects an interruption | Correction | Its frame takes 13 s, and that silence was bug 811. |
| Oracle: `TrackResumed` | Stricter | It must follow an interruption, with no frame overdue. The promise check ignores that event. |
| Simulator: only saturation is a client's CPU shortage | Correction | The real driver does the same. |
| Three CLI tests no longer await readiness before a first link | Correction | That readiness was bug 315. A new test requires 503. |
| `client_with_many_prefixes_gives_way_to_one_with_few` | Correction | It expected bug 407. All three clients must now be served. |
| `restarted_publisher_starts_a_new_epoch_at_group_zero` expects `lost` | Correction | `superseded` hid that the killed publisher's tail is unknown. |
| `wire`, `scripted_peers`, `reports_of_one_publisher_neither_fill_a_link_nor_displace_those_of_another` (removed) | Correction | `ORIGIN_RESET` and `PUBLISHER_COUNT` are gone. A new test shows that the former prevents no gap. |
| `extensions` skips `HISTORY`; the unit test of bug 533; `accepts_groups_that_are_one_retention_late` names two versions | As strict | The assertions stay. |
| Bug 517's expected failure waits for the next announcement | Correction | Only a longer stall still shows the bug. |
| `decomposed_broadcast_name.py` accepts a refusal | Correction | Its first version required frames. A test asserts that the encoder gets the refusal. |
| Oracle: a later `prefix_gap` is the notice for a superseded tail if no successor has started (b82de07) | Correction, wider than needed | An independent model reviewer read the change and the log of seed 270, and ran nothing. The tail and its successor died with the publisher and its only relay, and `prefix_gap` followed the switch by 2.4 s. The check ignored that notice. But any later `prefix_gap` over the path now counts, however late, and the check does not require that a successor existed or died. The subscriber knew the successor's name, so P4 also calls for `track_skipped`. The run ends before that is due, and the oracle accepts the `prefix_gap` instead. |

The reviewer also found that the fixes of bugs 819 and 116 let a publisher that announces a distant end deliver new frames for 14 s after its token's
expiry, 20 s after a narrower renewal, and 33 s with both. 0.4.0 delivers none. The expiry is fixed (bug 416). The 20 s remain, as documented,
but only while the earlier token is valid, so they give nothing that the publisher would not have without renewing.
