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
| `rewind_takes_nothing_from_a_live_viewer_of_the_same_link` allowed a lag of 8 s instead of 1 s (f2eabb1) | It allows 1 s again. A second case, whose viewer joins 1 s before the rewind, allows 8 s: the cost of bug 623's fix. |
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

| Other change | Verdict | Reason |
|---|---|---|
| Oracle, `Reception`, replay checker, promise check: `superseded` is no notice | Stricter | Another epoch must replace the omitted frames, within about 1 s. `capacity` expects the new violation too. |
| Oracle: a return after `lost` | Stricter | It needs a gap where a silent later start passed. That gap may name unselected groups. |
| Oracle: a flushed frame that only a relay holds | Stricter | It is required again, which undoes a loosening of 0eb498e. |
| Promise check: another source's frame excuses ±1.3 s instead of ±3 s | Stricter, and a correction | A sparse track's frame counts until its next one, which is wider: 100 s for the catalog. |
| `relay_crash_at_any_time_of_a_flush_loses_nothing` | Stricter | The 3 s cut is back, and every flush must succeed. |
| `seeds`; saved scenarios 723347, 727429, 903501, 602951 and 721851 | Stricter | Each open scenario has its own test, which any violation satisfies. The five moved unchanged. The fixes of 723347, 903501 and 721851 are known. Bug 612 is open, and 602951 has passed and failed with unrelated changes. |
| Three expected failures of bugs 202 and 604 | Stricter | They must pass, with the same bodies. |
| Gateway: `read_label`; `token_file_owner.py` | Stricter | A retraction no longer excuses a wrong frame, nor a warning a failed renewal. |
| `blocked_subscriber_origin_crash.py`, `confirmed_clip_in_short_break.py` | Stricter | The fault keeps its length, and status 1 no longer excuses a loss. |
| `confirmed_tail_dropped.py`, `earlier_epoch_at_farther_origin.py` | As strict | The successor starts during the final wait. They fail on 0.4.0. |
| `long_group_goes_dark.py` | As strict | It first accepted an abort instead of all frames. With `whole` it has the old condition, and bug 522 stays open. |
| `isolated_relay_confirms_nothing`, `check_flush_result`, the gateway's fetch from an earlier session | Stricter | One more assertion, an oracle violation is no longer a failed flush, and the two encoders share frames. |
| `flush_fails_if_a_track_began_in_an_isolation_that_outlasted_retention`: 18 s instead of 14 s | Correction | The cache is longer. Outages of 12 and 14 s lose nothing, and their flush must now succeed. |
| `stalled_successor_keeps_the_groups_that_it_begins_during_the_tail`, `new_origin_fetches_what_only_the_old_one_confirmed` | Restored | A record that never arrives, now awaited for 11 s, and a successful flush are tested again. |
| `gap_before_a_withdrawal_is_passed_on` expects an interruption | Correction | Its frame takes 13 s, and that silence was bug 811. |
| Oracle: `TrackResumed` | Stricter | It must follow an interruption, with no frame overdue. The promise check ignores that event. |
| Simulator: only saturation is a client's CPU shortage | Correction | The real driver does the same. |
| Three CLI tests no longer await readiness before a first link | Correction | That readiness was bug 315. A new test requires 503. |
| `client_with_many_prefixes_gives_way_to_one_with_few` | Correction | It expected bug 407. All three clients must now be served. |
| `restarted_publisher_starts_a_new_epoch_at_group_zero` expects `lost` | Correction | `superseded` hid that the killed publisher's tail is unknown. |
| `wire`, `scripted_peers`, `reports_of_one_publisher_neither_fill_a_link_nor_displace_those_of_another` (removed) | Correction | `ORIGIN_RESET` and `PUBLISHER_COUNT` are gone. A new test shows that the former prevents no gap. |
| `extensions` skips `HISTORY`; the unit test of bug 533; `accepts_groups_that_are_one_retention_late` names two versions | As strict | The assertions stay. |
| Bug 517's expected failure waits for the next announcement | Correction | Only a longer stall showed the bug. That case must now pass on moq-lite. |
| `decomposed_broadcast_name.py` accepts a refusal | Correction | Its first version required frames. A test asserts that the encoder gets the refusal. |
| Oracle: a later `prefix_gap` is the notice for a superseded tail if no successor has started (b82de07) | Correction, wider than needed | An independent model reviewer read the change and the log of seed 270, and ran nothing. The tail and its successor died with the publisher and its only relay, and `prefix_gap` followed the switch by 2.4 s. The check ignored that notice. Any later `prefix_gap` over the path counts, however late, but since 3f8639b only if a successor has stopped unread. The subscriber knew the successor's name, so P4 also calls for `track_skipped`. The run ends before that is due, and the oracle accepts the `prefix_gap` instead. |

The reviewer also found that the fixes of bugs 819 and 116 let a publisher that announces a distant end deliver new frames for 14 s after its token's
expiry, 20 s after a narrower renewal, and 33 s with both. 0.4.0 delivers none. The expiry is fixed (bug 416). The 20 s remain, as documented,
but only while the earlier token is valid, so they give nothing that the publisher would not have without renewing.

## Changes in 0.5.0 after d939784

An independent model reviewer read the changes to existing checks and to the manuals from d939784 to a7f40b4, and ran about ten scripts on release builds
of that range, but no Rust test or seed. Most new tests were not read.

| Less strict | What is no longer checked or promised |
|---|---|
| P4: `lost` | It may come up to 4 s later behind long round trips. That is why a reset of bug 611 ends no track. |
| `pub`'s exit | Up to 25 s after its last write, instead of 15 s. The manual now excludes a subscriber's own link, process and `max_lag` from the status. |
| A refused token | A fallback's refusal ends a client up to one retention later (bug 319). |
| Order at a switch | A clip of the main source, or a tail, can follow newer frames of the backup (bugs 216 and 221). They were lost before. |
| Oracle: `has_missed_epoch` (a0e89d5) | A new excuse. While a finished greater clip or a tail is due, for up to two retentions, `superseded` needs no other reason. Omitted frames must still be replaced. |
| Oracle: `may_await_insertion` (04f2a5a) | A finished short clip of a greater source may be 5.5 s late. It was added after about 2 seeds in 1,000 failed, and at first covered any short clip. At d939784 that clip could be skipped, so the rule is stricter than then. |
| `copies_a_track_that_is_aborted_and_created_again` | The test was flaky. One confirmed subscription may now end without a group, which is part of bug 555. |
| The HLS recipe starts with `ffprobe` | Another workload. It avoids a race in `moq export hls` (bug 562), which remains and has no expected failure. |
| `subscriber_that_needs_many_relays_loses_nothing_before_its_split`, `encoder_with_long_fragments_is_selected_from_its_fourth_one` | Both are newer than d939784. When their fixes were undone, three of seven sets of relays and the whole second test became expected failures (bugs 613 and 707). |
| `cases.txt` | Three rows that are newer than d939784 are gone: 551 with a 200 ms round trip, and both of 553 on moq-lite. `flush_status.py case=origin_restart` moved from 112 to 826, because it can give status 1 without a loss. CI no longer runs the rows of 112 or of other closed ids. |

| Other change | Verdict | Reason |
|---|---|---|
| CI runs every case of the promise check; storm seeds | Stricter | No plan changed. |
| The cases' `History`: `superseded` is no notice | Stricter | Another epoch must account for the frame within 1.3 s. |
| Oracle: `may_end_before_selection` | Stricter | Shortness no longer excuses the skip of a finished greater clip. |
| Expected failures of bugs 523, 610 and 701, and parts of 516, 517, 611, 613 and 614 | Stricter | They must pass, and each remainder has its own. 517's request now gets 500 ms instead of a wait for its arrival. |
| Saved scenarios 722815 and 4005727 | Stricter | They moved unchanged. |
| `brief_greater_epoch_does_not_follow_the_one_that_outlasted_it`, `encoder_with_a_lost_track_is_preferred_to_a_frozen_one`, the unit test of `overlap` | Correction | They expected bugs 216, 701 and 558. |
| `flush_fails_exactly_if_the_outage_of_a_hub_loses_frames` | Correction | It required a failure after 12 s without a loss. The result must now equal completeness, and be a success within one retention. |
| `clip_that_expires_on_an_isolated_origin_is_named_before_the_prefix_gap` | Stricter | After 13 s the clip must arrive whole. A case of 18 s has the former expectation. |
| `confirmed_clip_first_groups.py` | Restored | It had lost its trigger, and now crashes the origin at the confirmation. 0.4.0 lost frames of 3 of 15 clips, and 11eb997 of none. |
| `gap_after_lost_backup.py` accepts a gap up to the next group | Correction | Its pause coincides with a frame, which may be unsent. With the pause between two frames, 8 of 8 runs had no gap. d939784 still fails it. |
| `lifted_denial_rewind.py gateway`, two rows of bug 613, damaged frames in a drain | Stricter | The rows must pass in CI, the control must fetch a frame, and a drain may damage none. |
| `next_epoch_of_a_finished_native_track_has_another_first_hop` runs on moq-transport | Correction | moq-lite keeps its hop. A new test requires the retraction and the next epoch behind a stalled link. |
| `encoders_leave_descriptors_for_a_reload`: 96 descriptors and 32 threads, instead of 64 | As strict | It failed in CI, and the gateway was fixed. The threads now force that cause. |
| `seeds` exempts `renewals_refused`; `wire` has no `UNDELIVERED`; the unit tests of `prefetch`, `source_ids` and `names` | As strict | The counter is new, no release had that message, and the assertions stay. |
| `source_switches`, `stall_notices`, `distant_links` | Stricter | Every former case remains, with more. |

By reading 7232cd8, a peer of 0.4.0 ignores `DELIVERY`, `OUTAGE`, `HANDOVER` and the new parameter of `HELLO`, and is sent no `TOKEN_REFUSED`. `rolling_upgrade.py` passed in three runs,
and the logs of two had no protocol violation. A fourth timed out at a gateway's start. `upgrade_with_backup.py` failed in both runs; in the one that was read, only at subscribers of 0.4.0.

The reviewer read the new relay messages, the refusal of a token, the lifts and the gateway's moq-lite filter, and found no way to get frames beyond a grant. But the fix of bug 554 widens bug 570 by 1 s
of denied content, and since bug 543 an encoder is asked for, and so learns, the names of other sources' tracks in its own broadcast.

## Changes to flaky checks

`flaky-checks.md` has the causes and the counts.

| Change | What is no longer checked |
|---|---|
| CI runs `overload-busy-cores` on a release build | Debug assertions, in that case alone. Its plan and limits are the same. |
| "moq-transport-22 delivers every frame" | If the stock importer's exit aborts its tracks, the exporter's status. That is bug 579, which has its own expected failure. Every other run is judged as before. |

## Changes in 0.5.0 from 74e88ae2 to ab67cc96

An independent model reviewer, which wrote none of them, read every change to an existing check. It ran only the cases of bugs 507, 566 and 568, and their controls, on a release build of aa91d1dd.

### Less strict

| Change | Was the old check wrong? | What is now accepted |
|---|---|---|
| Round trip on moq-transport 22 (3d53f0a5, 32ed023e) | No: it showed bug 579, which is open. | After an abort in the gateway's own log, at any time of the run, any status of the exporter and the loss of the last second. The status is bug 579. The lost second is needless: all 41 runs with an abort had every frame. |
| Oracle: `has_missed_backup` (de9eaae9) | It forbade the fix of bug 238, in which a healthy source yields to a lesser one for frames that would be lost. P1's rule for two live sources forbids that too, and P1's rule against loss requires it. | More than that fix needs. While such a frame is undelivered, every `superseded` of the epoch passes, also one that drops a stopped epoch's tail. The frame has no maximum age, and need not be delivered. The fault need not have hidden it: any later fault or slow link on its paths counts. For a track with intervals above 600 ms, the frame needs no stall. |
| The case of bug 568 left CI (74e88ae2) | Not shown. Its limit is 2 s; the 250 ms that a busy host can exceed are the product's. | No test in CI shows that fix. The case passed 4 of 4 runs, with both ends after 0.1 s. |
| `overload-busy-cores` on a release build (90685ad6) | Probably: a debug build needs 1.8 to 1.96 of the two cores without a fault, and the case assumes spare capacity. | No debug assertion or overflow check runs in that case. The profile `sim` has both at release speed. |
| The HLS recipe waits 4 s (db49123a) | The recipe was wrong, and the test that runs it is unchanged. | That test no longer has a switch at the export's start. What remains of bug 571 is in the manual, but has no known-issues row and no expected failure. |

After this review, the round trip again requires every frame, and `has_missed_backup` excuses only an epoch that is live. Bugs 568 and 571 have known-issues rows, and CI runs the case of 568.

### As strict, or stricter

| Change | Verdict |
|---|---|
| Oracle: `outranks` knows a source's `id` (2f7ed6d8) | The old one was wrong for equal ranks. A tie is now judged like any other rank: the lesser source is refused, and the greater one has the usual excuses. |
| `seeds.rs`, and the tests of bugs 221, 222 and 611 | Expected failures now must pass. Their scenarios and seeds are unchanged, and 221 and 611 have more cases. |
| The case of bug 507 (dc42c73f) | The old one had begun to pass while the bug was open. A group that is 26 s old is within the promised 30 s. The case fails, and its control, now at the same age, passes. |
| The case of bug 566 | Stricter: it requires exact timestamps. It fails by 633 ms, and its control passes with 0 ms. |
| The cases of bug 570 | The verdict's code is unchanged. The row of 570 has the variant that still fails. The former row must pass, and is listed under 565, because every row of an open id is expected to fail. |
| `open_bugs.txt` without 237, 238, 415, 551, 554, 569 and 709 | Their cases now must pass, but CI runs only those with a `!`. The remainders of 238, 415 and 709 have `should_panic` tests. |
| `continuity.rs` | Stricter: `check_outage` also reads a frame of each group. |
| `drain_after_new_epoch.py`, the cases' ports, `wire.rs`, `tokens.rs` | New variants and shared set-up. No assertion changed. |
| `denials.rs` and `missed_tracks.rs` (d37ce601) | They follow the new type of `denied_prefixes`. No assertion changed. |

## Changes from a244c1b to 2a13ab4e

An independent model reviewer, which wrote none of them, read every change to an existing check, and ran nothing. The verdicts are model-labelled.

### Less strict

| Change | Was the old check wrong? | What is now accepted |
|---|---|---|
| `flushing.rs` (46df65d9) | It described the removed timer, but also bounded the delay of a client's frames. | Combined writes: 100 subscribers, 110 writes and 18 ms between two, where it had 20, 90 and 16 ms. Immediate writes: 2 subscribers instead of 5, and the case of group starts is gone, although the remaining cases need 500 writes instead of 240. Unit tests in `flush/tests.rs` replace those of `FlushTimer`, and bound the queue's delay for a group start, but no longer on a simulated relay. |
| `busy_thread_or_host_spreads_few_writes_over_the_longest_delay` (7b702ee9) | No: the policy changed. | Its load fell from 0.95 to 0.89, just below the new threshold. Above that, its 4,000 subscribers may wait 160 ms instead of 40. A new test bounds 500 subscribers at 40 ms and 10,000 at 200 ms, with 1 ms of tolerance. |
| `allocations_are_linear_in_the_epochs_of_a_path` (44c364ec) | Its workload became impossible for one source, but not for several. | Only the case of 200 epochs of one path is still concurrent. Those of 1,024 epochs, four origins and 100 paths have one running epoch for each origin and path. In them a watcher may see a path leave and return at every epoch, where it had to get exactly two events. |
| The saved scenarios of bugs 234, 256, 633 and 638 (503fc28b) | No. They were expected failures, and now must pass. | Their files are unchanged, but their workload is not: a new epoch ends the running one, so none has three concurrent epochs. They show no fix. Bug 638 has a new expected failure with two sources. Bug 633 left the known issues without a diagnosis. That of 256 runs one seed again, although 7cb7b24a found that it needs about 60 schedules to fail. |
| Oracle: a new epoch ends the running one of its source (503fc28b) | It follows the new rule S1. | The rules are the same, and the ended epoch must arrive whole. But each seed that starts a path twice at one publisher has less traffic, and no longer has concurrent epochs there. `needless-gap-727429` failed with this rule, and passes only because later commits changed its schedule (`one-running-epoch.md`). That loss has no known-issues row and no expected failure. |
| `--ci` omits the cases of open bugs (af45866c) | No. | 36 cases left CI. They could pass or fail, so CI loses only the detection of a failed set-up, a crash of the script or a timeout. The case of 568, which the previous review returned to CI, is among them. That of 254 is fixed and has no `!`; a simulator test covers it. |
| `.ci/stages.sh` (af45866c) | No. | A stage fails only through its `.failed` file, and `wait` ignores exit statuses. If `taskset` fails, or a group's shell is killed, its stages do not run and CI passes. |
| The gateway's `closes_viewers_that_were_admitted_while_idle` (d5e8e39f, 64f4c200) | No, but the mechanism changed. | Its successor does not assert that the utilization ends below `OVERLOAD_UTILIZATION`. It has three initial counts instead of one, and must keep at least 340 viewers instead of 301. |
| The example `control_plane` (5bb0f5e7) | Yes: P3 holds only when no edit is in flight. | Agreement at any of the samples in one more second, instead of at the first. CI does not run the example. |

### As strict, or stricter

| Change | Verdict |
|---|---|
| `.ci/run` (af45866c, bb507735) | As strict, apart from the two rows above: the same lints, tests, seeds, profiles and promise cases. Real-time stages have 6 to 12 cores and run side by side. `--no-fail-fast` only reports more. |
| `e2e/gateway/run.sh` and `package.json` | As strict: the same command. |
| Random topologies: `transit_cost` (6d291f68) | As strict. A quarter of the relays become edges with filters, where they had cost 0. The draws, and so the faults of each seed, are the same, and the oracle has no exemption for an edge. |
| Simulated hosts (37697464, 35a1778d, 4b5589a6) | Stricter: an iteration costs the greater of the old estimate and its counted work, and input arrives between slices. A restarted process has a new CPU monitor, as a real one does. |
| The scenario of bug 713 (6bc47507) | Stricter: the unchanged file must pass. |
| `large_unpark`, and the other two changed tests of `epoch_counts` | As strict: each epoch has its own source, so all still run at once. |
| Routing: `random.rs` and `network.rs` | Stricter. Each seed keeps its faults and assertions, odd seeds take one step at a time, and each also runs with edges. Those added runs check reachability, but not shortest paths or that no timer remains. The counters that must be reached are summed over both runs. |
| Routing: `claims.rs` and `wire.rs`; `tests/wire.rs` | As strict. They follow new signatures and fields, and the unknown types moved to numbers that are still unused. |
| The relay's `io/tests.rs` (31c6dedd, 2191c318) | As strict. The two tests of turns keep their bounds in `turn_queue.rs`, and that of a full socket moved to the transport. The test of the removed pool became one of real clients whose sessions move between threads. |
| The replay checker | Stricter: `relay_crashed` is a violation. The dense histogram has the same buckets, and the other changes only add measurements. |
| The replayer samples only links while a trace plays (89d47688) | As strict: clients' sessions were checked only after its end. |
| `merges_the_partial_reports_of_two_hosts` | Stricter: it also checks the phases. |
| `writes_valid_trace_at_any_size` | As strict: it omits only the new cup final, which has its own tests. |
| `certificates.rs` | As strict: the proof is tested with the handshake that relays now use. |
| The gateway's `approaches_the_target_without_closing_a_viewer` and `lite/wire.rs` | Stricter: the same bounds with delayed costs and a wider range of them, and more decoded fields. |
| `track_start.rs`, `listeners.rs`, `lossy_path.rs`, `session_script.rs` | As strict: new signatures and fields. Scripted peers always send a `shortage_distance` of 0. |
| The gateway's tests of steering (c40d62a6) | As strict: they are skipped only outside Linux, where there is no steering. |
| Renames in the oracle and the promise check (081f37a6) | As strict: no rule changed. |
| Other test files, and `cases.txt` | Additions only. The new `backup_replaces_a_stall_during_an_outage_of_the_only_relay` skips its continuity check if an uplink cut ends the backup as `lost`. |

## Changes from 7183802b to 33175586

An independent model reviewer, which wrote none of them, read every change to an existing check, and ran nothing. The verdicts are model-labelled.
No checker or oracle has a new excuse for an existing promise, and no existing seed has other faults.

### Less strict

| Change | What is no longer checked or reported |
|---|---|
| `interruption_ms` and `longest_stall_ms` (582faa85) | An interruption starts at most 1 s before the next frame is due. That is right for a sparse track, but `get_frame_time` also includes the publisher's pauses: a pause of 10 s at 30 fps now counts as about 1 s. `get_scheduled_time` would keep it. No violation depends on the value. |
| `busy_thread_or_host_spreads_few_writes_over_the_longest_delay` (f03225c0) | Its host's load fell from 0.9 to 0.35, exactly where the new policy begins to stretch delays, and it has 9 links. A new test allows the former case 120 ms instead of 40, and 200 ms at a load of 1, with fewer writes. The bound on a burst is not checked there. |
| `thread_that_shares_the_store_reads_records_before_their_commit` (8a0db7ba) | It compares one record instead of 999, so none beyond the first segment. A wrong record makes it hang instead of fail. |
| The expected failures `late-start-701524` and `late-start-805287` (35db0dd3) | Nothing runs these two scenarios. One scripted expected failure of bug 631 replaces them, and bug 260 left the known issues as its duplicate, not by a fix. |
| The case of bug 553 (4f7e3254, f9ddf09f) | The fixed variant `finished` lost its row, so no case runs it on moq-transport 22; a new test of the gateway has a finished track. The new variant `open` accepts empty answers, so it would pass if no fetch printed anything. |
| The balancer's model (5eed5866) | The mechanism changed, but so did the limits: 6 s instead of 1 s to spread a load, 4 s instead of 3 s for the mean load, and 4 threads instead of 3 for the middle load. |
| `close_during_a_move_is_reported_when_the_socket_returns` (5eed5866) | A move is now an asynchronous order, so the close may precede every move. The assertions are the same, and all shards get an order. |
| The counters that `seeds.rs` must reach (70a7f1d2) | It exempts the new `slow_host_detections`, so no fixed seed needs to reach that mechanism. No earlier counter is exempt. |

### Removed mechanisms

| Change | Verdict |
|---|---|
| Five tests of `LogReader` in `cache/tests.rs` (8a0db7ba) | They went with that type, which only tests used. The model of the buffer's memory ordering remains. |
| `opposite_moves_do_not_select_the_same_sessions` (5eed5866) | It went with the scheduler. `session_that_has_moved_is_not_selected_before_its_first_turn` covers its purpose. |
| The balancer's assertion that the protocol thread keeps no socket (5eed5866) | That thread is now worker 0. |

### As strict, or stricter

| Change | Verdict |
|---|---|
| The scenarios of bugs 258 and 259, and the tests of 638 and 707 | Stricter: the unchanged files and cases must pass. The remainder of 707 has a new expected failure. |
| `open_bugs.txt` without 580 and 920 | Their cases must pass. Neither has a `!`, but both have a new test in CI. |
| The oracle's switches, and `switched` in the tests' history | As strict: without a switch, the rules and the demand are the same. |
| Simulated workers | As strict: there are none by default, and they have their own generator. |
| Simulated hosts (620e0bab) | As strict: they report idle time, as a real host does. Costs and scheduling are the same. |
| `succession.rs`, `load_routing.rs`, `small_caches.rs`, `grants.rs`, `replay.rs`, `phases.rs` | Stricter: every former case remains, with more cases or assertions. |
| `sessions_that_keep_moving_between_threads_lose_no_byte` | As strict: a shard gets no order while it has one, and the test now requires moves. |
| The roles in a replay's report | As strict, but figures by role are not comparable with earlier ones: in a trace with transit costs, a hub with a client is no longer an edge. |
| The replayer (de40a41b, 914bcfbf) | As strict, but it serves its clients in turn and uses no huge pages. Both change measured times, so a comparison needs one replayer for both versions. |
| `peers/hub`, `benches/hub.rs` and the throttle | As strict with the default options. Only the new `output_mb` permits gaps. |
| `moq_lite.py` (5ce9af0b) | As strict: a close without a response counts as the reset that its caller already accepted. |
| Other test files | Additions, moves and new signatures. |

### Failures without a test or a known-issues row

`false-interruption-1320` ([rendition-switch.md](rendition-switch.md)), and from [worker-responders.md](worker-responders.md) the seeds 20128, 104676 and 115973, six seeds that also fail without workers, and 17 scenarios that fail with `SIM_WORKERS=2`.
A relay under load uses workers, but nearly all scripted scenarios run without them.

Two of those checks were then restored: a publisher's pause counts as a stall again, with a test, and the store's test compares every record.
Not reviewed: the balancer's tests have other loads since the rule for starting workers changed (0.45 for two threads, which was 0.3, and a run ratio of 0.7, which was 0.6).

## Changes from de8f1d83 to 6ffa35db

An independent model reviewer, which wrote none of them, read the changes to existing checks, and did not run them. The verdicts are model-labelled.
The simulator's oracle, its costs, its saved scenarios and the promise check are unchanged.

### Less strict

| Change | Was the old check wrong? | What is now accepted |
|---|---|---|
| Browser tests: `startViewerGateway` limits the viewer's link to 20 Mbit/s (f15389cb) | No reason is recorded. **It was reported, and is not restored.** | `flips.test.js`, `reference-player.test.js` and `rendition-time.js` had an unlimited link. Their assertions are the same, but no browser test of flips or renditions has a fast link. Whether they pass with one was not checked. The limit is kept: these features must be shown through a limited link, and their bounds are unchanged. |
| With `SIM_WORKERS`, `cpu_failover::hub_crash_loop_…` and `overload_collapses::hub_keeps_its_throughput_…` pin their sessions (98d39661, 612bea4f) | Its random moves are far more frequent than a real relay's. CI did not run that mode. | At first no case had moves. After the review, unpinned cases keep every assertion but one bound each, which they miss: their author measured 21,477 of 30,000 frames, and 6 to 9% of the capacity lost against 5%. `control_bytes` and `memory` stay pinned. Without workers, nothing changes. |
| With `SIM_WORKERS`, `memory::route_takes_…` (98d39661, 612bea4f) | It failed with 462 B. T10 allows up to 600 B for a gain in T9. | 32 B more for each worker, both in a route and in the sum of four neighbours. The bound for a neighbour had gone, and is back. |
| With workers, the bound on a call's work (98d39661) | It added the calls of several threads. | Each thread's call is bounded, and their sum is not. |
| `busy_thread_or_host_spreads_few_writes_…` (ca4999f9) | No: the policy changed. | Its host case has 81 links instead of 9, so it no longer covers a relay with 9 to 80. |
| `load_admission`: the admitted share of a burst (aab2e17e) | No: the capacity now includes the cost of writes, which that case's model lacks. | 0.72 to 0.74 instead of 0.89 to 0.91. It follows the product, and not a promise. |
| The balancer's unit tests (be0bb994) | No: the start rule changed. | Control traffic may start workers. Of the cases that start none, one has a run ratio of 0.45 instead of 0.5, and one is gone. Two other tests are back at the loads that they had before the last review. |

### Deleted scripts and tests

| Deleted | Verdict |
|---|---|
| 213 scripts and two helper modules of `e2e/cases`, with 306 of the 461 lines of `cases.txt` (b0e778ad, e5abcbf6) | Permitted. None was among the 31 cases of CI, or the case of a bug that is still open. Of their 188 bugs, 187 have a journal entry that names a Rust test which exists and is not ignored. A script checked those names; nobody compared each test with each variant of its script. Many of the tests are simulated, so real processes no longer show those bugs. 68 entries still cite `e2e/cases/run.sh` or `run.py`, although their id has no case now; de8f1d83 has the scripts. |
| The script of 829, half of its test, and the fixtures of `ABSENCE` (0ca2c584) | Permitted: the rules for 0.4.0 peers are gone. `origin_crashes` now requires a gap after the retired type. |
| The tests of `huge_pages.rs` | Permitted: the mechanism is gone. |
| `subscription_without_a_start_and_a_max_age_…`, `leaves_a_partial_group_to_the_library` (cba9dad3) | Permitted: they tested the decoder's hand-over to the library. `continuity.rs` still tests what that viewer receives. |

### As strict, or stricter

| Change | Verdict |
|---|---|
| The replay checker, and the replayer's subscribers | As strict: samples are buffered, every event still reaches the checker, and a refusal is still recorded. The subscribers now run in a `SubscriberGroup`, so a replay no longer exercises the task of a single `Subscriber`. |
| The simulator's replay and its threads | Stricter: it counts late notices, and moves can be unfinished or abandoned. |
| The hub benchmark | As strict: the limits are the same. A stride samples overdue frames, and gives each the wait of the oldest. It also counts gaps, withdrawals and late notices. |
| The comparisons in `peers/` | As strict: a subscriber of one track must get all of it, and the older loads still require every track. The gateway's comparison uses TLS for both systems, so its figures are not comparable with older ones. |
| `batch_size_follows_the_link_rate` (8509ce7f), the prefetch's start (f15389cb) | As strict: exact values that follow a changed rule. |
| `deploy.test.js`, `operations.test.js`, the gateway's `replays.rs`, `tests/workers.rs`, `recent_chunks` | As strict. One new replay test is ignored, because it takes 140 s. |
| `.ci/run` (c565f662) | Stricter: some scenarios, 300 seeds and the process tests repeat with workers, except the gateway's and one of `pub`. |
