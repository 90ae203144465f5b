"""B11, C10: after a break, a subscriber must get the backup for the main source's stall, also on a path that is new to it.

Usage: first_delivery_after_stall.py [case=request|start] [control]

The main source stalls for 3 s within the subscriber's 6 s break. request: the prefix is requested at the start of the
break. start: both sources start then. With `control` both precede the break.
"""

import time

from common import IS_CONTROL, Proxy, Publisher, Subscriber, run_case
from confirmation_helpers import get_option

CASE, TRACK = get_option("case", "request"), "/match/video"


def check_backup(mesh):
    origin, edge = mesh.start_relays("ab")
    downlink = Proxy(mesh, edge.address)
    subscriber = Subscriber(mesh, [downlink], "/other" if CASE == "request" and not IS_CONTROL else "/match")
    encoders = [Publisher(mesh, [origin], 20, ["--source-priority", priority]) for priority in ("200", "100")]
    if CASE == "start" and not IS_CONTROL:
        downlink.cut_link()
    main, backup = (encoder.start_track(TRACK, 5, 16) for encoder in encoders)
    time.sleep(0.1 if CASE == "start" and not IS_CONTROL else 3)
    downlink.cut_link()
    subscriber.set_interest("/match")
    time.sleep(1)
    encoders[0].suspend_track(TRACK)
    time.sleep(3)
    with encoders[0].lock:
        encoders[0].open_publications[TRACK] = main
    time.sleep(2.5)
    downlink.heal_link()
    time.sleep(12)
    subscriber.print_notices()
    times = sorted(sent_s for sent_s, _ in subscriber.get_delays([main, backup]))
    hole_s = max(later - earlier for earlier, later in zip(times, times[1:]))
    return hole_s < 0.5 or bool(subscriber.get_notices("gap")), f"longest hole {hole_s:.2f} s, {dict(subscriber.count_notices())}"


run_case(check_backup)
