"""G3, G7, C17: a clip of the greater source must be delivered although a lesser source of its path keeps running.

Usage: short_greater_epoch.py [case=update|break] [control]

update: with no fault, a publisher at priority 200 writes one frame and ends. With `control`, it ends 1 s later.
break: its clip lasts 3 s, and falls into a subscriber's 5 s break. With `control`, there is no break.
"""

import time

from common import IS_CONTROL, History, Proxy, Publisher, Subscriber, run_case
from confirmation_helpers import finish_publisher, get_option

TRACK, CASE = "/match/score", get_option("case", "update")


def check_clip(mesh):
    origin, edge = mesh.start_relays("ba")
    proxy = Proxy(mesh, edge.address)
    subscriber = Subscriber(mesh, [proxy], "/match")
    lesser, greater = (Publisher(mesh, [origin], flags=["--source-priority", priority]) for priority in ("100", "200"))
    lesser.start_track(TRACK)
    if CASE == "update":
        lesser.suspend_track(TRACK)
    time.sleep(2)
    if CASE == "break" and not IS_CONTROL:
        proxy.cut_link()
    time.sleep(0.5)
    with greater.lock:
        clip = greater.start_track(TRACK)
        if CASE == "update":
            time.sleep(IS_CONTROL)
            greater.end_track(TRACK)
    if CASE == "break":
        time.sleep(3)
        greater.end_track(TRACK)
        time.sleep(1.5)
        proxy.heal_link()
    status, _ = finish_publisher(greater)
    subscriber.print_notices()
    history = History(subscriber, [clip])
    return history.is_lossless(), f"status {status}, {history.format_summary()}"


run_case(check_clip)
