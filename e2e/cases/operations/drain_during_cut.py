"""A drain must cause no `prefix_gap`, also if the origin's link is cut for 3 s around its exit (C18).

Usage: drain_during_cut.py [control]

The publisher lists origins a and b. The link of a is cut for 3 s, and a gets SIGTERM 0.5 s into the cut. It restarts when it has exited.
`control` has no cut.

Exit status 1: the subscriber gets a `prefix_gap` or loses a frame.
"""

import time

from common import IS_CONTROL, History, Publisher, Subscriber, run_case, start_thread, wait_until


def check_drain(mesh):
    link = mesh.add_link("ah", rtt_ms=20)
    a, b, edge, _ = mesh.start_relays("bh", "eh")
    subscriber, publisher = Subscriber(mesh, [edge], "/league"), Publisher(mesh, [a, b])
    publication = publisher.start_track("/league/cam")
    time.sleep(3)
    if not IS_CONTROL:
        link.cut_link()
        start_thread(lambda: (time.sleep(3), link.heal_link()))
    time.sleep(0.5)
    start_s = time.monotonic()
    a.process.terminate()
    assert a.process.wait() == 0, "the drain succeeds"
    drain_s = time.monotonic() - start_s
    a.start_process()
    wait_until(a.is_ready, "the origin is ready")
    time.sleep(8)
    publisher.end_tracks()
    time.sleep(1)
    subscriber.print_notices()
    history = History(subscriber, [publication])
    figure = f"the drain took {drain_s:.1f} s; {dict(subscriber.count_notices())}; {history.format_summary()}"
    return history.is_lossless() and not subscriber.get_notices("prefix_gap"), figure


run_case(check_drain)
