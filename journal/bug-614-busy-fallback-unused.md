# 614: a client on a busy host never left a full link

**Found by** an independent model tester (admitted defects). Beside 24 busy loops, a subscriber lost 30% although its fallback was idle.

**Cause.** A thread that waited for a core for 10% of the time, and for longer than it ran, counted as short of CPU, which forbids every move
for lag. In the tester's script it ran for under 1% and waited for 6 to 21%, so it kept up with its input.

**Fix.** That rule is deleted. A thread is short of CPU only if it runs or waits for over 80% of a sample. The simulator's `cpu_overload`
and `cpu_failover` tests, in which no move can help, pass as before. So do the 17 `capacity-*` and `overload-*` promise cases on four
cores; `overload-busy-cores` had 217 reconnects. The tester's script loses nothing, with at most 1.6 s of delay.

**Test.** `client_moves::lightly_loaded_node_beside_busy_loops_takes_part_in_a_move` failed its 2 client cases before. The monitor's unit
test expected a shortage for 10 ms of running and 30 ms of waiting; it now expects none, and one for 200 ms of waiting.
