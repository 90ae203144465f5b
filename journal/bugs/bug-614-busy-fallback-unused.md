# 614: a client on a busy host never left a full link (partly open for relays)

**Found by** an independent model tester (admitted defects). Beside 24 busy loops, a subscriber lost 30% although its fallback was idle.

**Cause.** A thread that waited for a core for 10% of the time, and for longer than it ran, counted as short of CPU, which forbids every move
for lag. In the tester's script it ran for under 1% and waited for 6 to 21%, so it kept up with its input.

**Fix.** A client is short of CPU only if it runs or waits for over 80% of a sample. The tester's script loses nothing, with at most 1.6 s
of delay.

**Tried.** The same rule for relays let 14 moves cost 24% of the frames in
`cpu_overload::relays_on_saturated_shared_cores_deliver_what_they_would_without_moves`, so they keep the stricter one unless they run for under 2% of the time.
With that limit the test has no move.

**Open.** A fallback relay that runs for longer, and waits for a core for 10% of the time, still takes no client.

**Test.** `client_moves::lightly_loaded_node_beside_busy_loops_takes_part_in_a_move` failed its 2 client cases before.
So did both of `lightly_loaded_fallback_beside_many_busy_loops_takes_a_client`. `working_fallback_beside_busy_loops_takes_a_client` is expected to fail.
