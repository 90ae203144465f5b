"""B11, C9, C17: the main source stops for good during a break between the subscriber and the origins, beside a healthy backup.

Usage: switch_during_relay_break.py [fault=restart|early_restart|cut|pause] [target=e|h|sub] [duration_s=5] [rtt_ms=20] [viewer=0] [control]

The origins a and b and the edge e each link to the hub h. On three paths, the main source ends, crashes and stalls
0.5 s into the break. With `viewer=1`, the hub has a subscriber too. `control` has no break.
With `early_restart`, the edge restarts at the start of the subscriber's break, so its uptime covers the stop.
"""

import time

from client_helpers import find_longest_hole
from common import IS_CONTROL, Proxy, Publisher, Subscriber, run_case
from confirmation_helpers import get_option

STOP_S = get_option("stop_s", 0.5)
FAULT, TARGET, STOPS = get_option("fault", "restart"), get_option("target", "e"), ("end", "crash", "stall")


def check_switch(mesh):
    for name in ("ah", "bh", "eh"):
        mesh.add_link(name, has_proxy=True, rtt_ms=get_option("rtt_ms", 20))
    main_origin, backup_origin, edge, hub = mesh.start_relays("ab")
    proxy = Proxy(mesh, edge.address, rtt_ms=40)
    subscriber = Subscriber(mesh, [proxy], "/match")
    if get_option("viewer", 0):
        Subscriber(mesh, [hub], "/match")
    mains = {stop: Publisher(mesh, [main_origin], flags=["--source-priority", "200"]) for stop in STOPS}
    backup = Publisher(mesh, [backup_origin], flags=["--source-priority", "100"])
    for stop, main in mains.items():
        main.start_track(f"/match/{stop}", get_option("group_frames", 15))
        backup.start_track(f"/match/{stop}", get_option("group_frames", 15))
    time.sleep(3)
    victim = {"e": mesh.links["eh"], "sub": proxy}[TARGET] if FAULT == "cut" else proxy if FAULT == "early_restart" else mesh.relays[TARGET]
    start_name, end_name = {"restart": ("kill_process", "start_process"), "cut": ("cut_link", "heal_link"),
                            "early_restart": ("cut_link", "heal_link"), "pause": ("pause_process", "resume_process")}[FAULT]
    if not IS_CONTROL:
        getattr(victim, start_name)()
    if FAULT == "early_restart":
        edge.kill_process()
        edge.start_process()
    time.sleep(STOP_S)
    mains["end"].end_track("/match/end")
    mains["crash"].kill_process()
    mains["stall"].suspend_track("/match/stall")
    time.sleep(get_option("duration_s", 5.0) - STOP_S)
    if not IS_CONTROL:
        getattr(victim, end_name)()
    end_s = time.monotonic() + 3
    time.sleep(13)
    subscriber.print_notices(40)
    holes = {stop: round(find_longest_hole(subscriber, f"/match/{stop}", end_s), 1) for stop in STOPS}
    notice_count = sum(len(subscriber.get_notices(kind)) for kind in ("gap", "track_skipped", "prefix_gap"))
    return max(holes.values()) < 1.3, f"seconds with no frame of any source: {holes}, {notice_count} loss notices"


run_case(check_switch)
