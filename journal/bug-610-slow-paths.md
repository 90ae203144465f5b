# 610: slow paths were tried one at a time (partly open)

**Found by** an independent model tester (routing). With 8 slow paths beside a healthy one a relay lost 6%, and with 12, 19%.

**Cause.** A path without a measurement counted as idle, and each trial took 1.5 s.

**Fix.** When the demand of an upstream exceeds its throughput, a relay with at least four untried paths probes them all (`survey.rs`), and
tries those that fail last. If all fail, it asks for more loop-free paths at once.

**Cost.** The first probes total 250 ms of the demand, at most every 10 s, and every 80 s while no path passes. Behind one uplink that carries
6,000 frames, 12 paths delivered 5,671 (5,564 before). Probes of 500 ms every 20 s delivered 5,249.

**Tried.** Probing from three paths on left 1 of the 48 cases of `cost_changes_during_a_split_form_no_loop` lagging by 1.1 s.

**Open.** If the slow links are the origin's, and the healthy neighbour is not loop-free at first, 12 or 30 slow paths still lose frames.
That is not diagnosed.

**Test.** `slow_paths::healthy_path_is_found_among_many_slow_ones`: the 12 cases of its first version all failed before.
`costly_healthy_path_is_found_behind_many_slow_origin_links` is expected to fail.
