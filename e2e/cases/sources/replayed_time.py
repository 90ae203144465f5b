"""C9: a switch starts at the group that was open when the last delivered frame was published, also after a break.

Usage: replayed_time.py [stop=end|crash] [stop_s=4] [break_s=7] [control]

The main source stops `stop_s` into a subscriber's break, and restarts 1.5 s later. Groups last 200 ms. `control` has no break.
"""

import time

from common import IS_CONTROL, Proxy, Publisher, Subscriber, run_case
from confirmation_helpers import get_option

TRACK, STOP_S = "/match/camera", get_option("stop_s", 4.0)


def start_encoder(mesh, relay, priority):
    publisher = Publisher(mesh, [relay], flags=["--source-priority", str(priority)])
    publisher.start_track(TRACK, 6)
    return publisher


def check_switch(mesh):
    main_origin, backup_origin, edge = mesh.start_relays("ca", "cb", "ab")
    proxy = Proxy(mesh, edge.address, rtt_ms=10)
    subscriber = Subscriber(mesh, [proxy], "/match")
    main = start_encoder(mesh, main_origin, 200)
    start_encoder(mesh, backup_origin, 100)
    time.sleep(15)
    if not IS_CONTROL:
        proxy.cut_link()
    time.sleep(STOP_S)
    if get_option("stop", "end") == "end":
        main.end_track(TRACK)
    else:
        main.kill_process()
    time.sleep(1.5)
    if get_option("restart", 1):
        start_encoder(mesh, main_origin, 200)
    time.sleep(get_option("break_s", 7.0) - STOP_S - 1.5)
    proxy.heal_link()
    time.sleep(6)
    subscriber.print_notices()
    times = [mesh.publications[event["publication_id"]].frame_times[event["index"]] for event in subscriber.events if "index" in event]
    replayed_s = max(earlier - later for earlier, later in zip(times, times[1:]))
    return replayed_s < 1 and not subscriber.get_notices("gap"), f"{replayed_s:.1f} s are replayed, {dict(subscriber.count_notices())}"


run_case(check_switch)
