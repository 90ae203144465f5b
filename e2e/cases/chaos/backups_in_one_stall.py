"""B11, C10: after a break, a subscriber must get every backup that was selected during the main source's stall.

Usage: backups_in_one_stall.py [case=restart|second] [control]

The main source stalls for 4 s within the subscriber's 7 s break. Halfway, the backup restarts its track (restart), or
ends it beside a second backup (second). With `control` there is no break.
"""

import time

from common import IS_CONTROL, Proxy, Publisher, Subscriber, run_case
from confirmation_helpers import get_option

CASE, TRACK = get_option("case", "restart"), "/match/video"


def check_backups(mesh):
    origin, edge = mesh.start_relays("ab")
    downlink = Proxy(mesh, edge.address)
    subscriber = Subscriber(mesh, [downlink], "/match")
    priorities = ("200", "100", "50")[:2 + (CASE == "second")]
    encoders = [Publisher(mesh, [origin], 20, ["--source-priority", priority]) for priority in priorities]
    main, *_ = (encoder.start_track(TRACK, 5, 16) for encoder in encoders)
    time.sleep(3)
    if not IS_CONTROL:
        downlink.cut_link()
    time.sleep(0.5)
    encoders[0].suspend_track(TRACK)
    time.sleep(2)
    encoders[1].end_track(TRACK)
    if CASE == "restart":
        encoders[1].start_track(TRACK, 5, 16)
    time.sleep(2)
    with encoders[0].lock:
        encoders[0].open_publications[TRACK] = main
    time.sleep(2.5)
    downlink.heal_link()
    time.sleep(12)
    subscriber.print_notices()
    times = sorted(sent_s for sent_s, _ in subscriber.get_delays(mesh.publications))
    hole_s = max(later - earlier for earlier, later in zip(times, times[1:]))
    return hole_s < 0.5 or bool(subscriber.get_notices("gap")), f"longest hole {hole_s:.2f} s, {dict(subscriber.count_notices())}"


run_case(check_backups)
