# 610: slow paths were tried one at a time

**Found by** an independent model tester (routing). With 8 slow paths beside a healthy one a relay lost 6%, and with 12, 19%.

**Cause.** A path without a measurement counted as idle, and each trial took 1.5 s. Once probes chose the order, a second cause remained. After two trials, most of the
origin's readers lagged, so it took its uplink for full and dropped all padding. A healthy path that became loop-free only then failed its probe too.

**Fix.** When the demand of an upstream exceeds its throughput, a relay with at least four untried paths probes them all (`survey.rs`), and
tries those that fail last. If all fail, it asks for more loop-free paths at once. A full uplink passes these probes, which their `query_id` marks, and a client cannot send one.

**Cost.** The first probes total 250 ms of the demand, at most every 10 s, and every 80 s while no path passes. They cross a full uplink too.

**Tried.** Probing from three paths on left 1 of the 48 cases of `cost_changes_during_a_split_form_no_loop` lagging by 1.1 s. Probes of 500 ms every 20 s delivered
5,249 of the 6,000 frames that a shared uplink carries, against 5,671 (both while a full uplink dropped the padding).

**Test.** `slow_paths::healthy_path_is_found_among_many_slow_ones`: the 12 cases of its first version all failed before. So did both cases of
`costly_healthy_path_is_found_behind_many_slow_origin_links`.
