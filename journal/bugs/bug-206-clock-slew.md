# 206: a slewed clock lost clips

**Found by** an independent model tester (field). After a slew of 1 s, 10 of 10 clips had no event, and idle tracks were interrupted.

**Cause.** Any growth of the offset between two clocks counted as a queue, and was added to ages. An age alone decided that an epoch was not due.

**Fix.** An epoch that the first listing of its prefix omitted is due, unless it is over one retention older than the request.
Input that follows an `ACK` was written after the bytes that it acknowledges. A lowest offset that contradicts this is raised.
From then on, any delay is checked with a `PING`.

**Tried.** With a `PING` on every delayed session, `clients_leave_a_shared_bottleneck_for_an_idle_relay` took 5.7 s against its 5 s.
Without that, a slew below about two heartbeat intervals still counts as lag for up to 2 minutes.

**Cost.** A track that is announced late may start up to 10 s before the request. At most one `PING` a second on a delayed session.

**Test.** `clock_faults::slewed_clock_loses_no_clip_and_interrupts_no_idle_track`: 8 of 12 cases failed before. Random scenarios have no slew.
