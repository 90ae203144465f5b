"""B11, C9: a main source ends its tracks during a short break. The backup must continue each from that time.

Usage: main_ends_in_break.py [link=origin|uplink|mesh|viewer] [action=end|freeze] [break_s=S] [backup=a|b|c] [fallback=0] [control]

By default its origin is frozen, and it moves to its fallback. With `control` there is no break.
"""

import time

from common import IS_CONTROL, Proxy, Publisher, Subscriber, run_case
from confirmation_helpers import get_option, schedule_call

LINK, BREAK_S, BACKUP_RELAY = get_option("link", "origin"), get_option("break_s", 3.0), get_option("backup", "c")
HAS_FALLBACK, TRACK_COUNT, END_S = get_option("fallback", 1), get_option("tracks", 1), get_option("end_s", 0.1)
ACTION = {"end": Publisher.end_track, "freeze": Publisher.suspend_track}[get_option("action", "end")]


def check_switch(mesh):
    link = mesh.add_link("ab", has_proxy=True)
    mesh.add_link("bc", rtt_ms=get_option("rtt_ms", 0))
    origin, transit, edge = mesh.start_relays()
    uplink, downlink = Proxy(mesh, origin.address), Proxy(mesh, edge.address)
    subscriber = Subscriber(mesh, [downlink], "/match")
    main = Publisher(mesh, [uplink, transit][:1 + HAS_FALLBACK], 20, ["--source-priority", "200"])
    backup = Publisher(mesh, [mesh.relays[name] for name in BACKUP_RELAY], 20, ["--source-priority", "100"])
    tracks = [f"/match/{index}" for index in range(TRACK_COUNT)]
    pairs = [(main.start_track(track, 5, 16), backup.start_track(track, 5, 16)) for track in tracks]
    time.sleep(4)
    proxy = {"uplink": uplink, "mesh": link, "viewer": downlink, "origin": uplink}[LINK]
    print(f"{time.monotonic() - mesh.start_s:.2f} s: break")
    if not IS_CONTROL:
        origin.pause_process() if LINK == "origin" else proxy.cut_link()
    for index, track in enumerate(tracks):
        schedule_call(END_S + index * BREAK_S / TRACK_COUNT, lambda track=track: ACTION(main, track))
    time.sleep(BREAK_S)
    proxy.heal_link()
    origin.resume_process()
    time.sleep(7)
    subscriber.print_notices(12)
    lost_counts = []
    for pair in pairs:
        times = sorted(sent_s for sent_s, _ in subscriber.get_delays(pair))
        holes = [(earlier, later) for earlier, later in zip(times, times[1:]) if later - earlier > 0.2]
        lost_counts.append(sum(earlier < sent_s < later for sent_s in pair[1].frame_times for earlier, later in holes))
    gap_count = len(subscriber.get_notices("gap") + subscriber.get_notices("track_ended", reason="lost"))
    return not any(lost_counts) or gap_count > 0, f"frames from neither source {lost_counts}, {gap_count} notices of loss"


run_case(check_switch)
