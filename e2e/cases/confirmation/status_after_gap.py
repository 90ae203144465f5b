"""C1, C6: `pub` must exit with 1 if a subscriber got a gap in its running track because of an outage of 18 s.

Usage: status_after_gap.py [case=clips|hub_restart|second_hub|flap|site|equal_hubs] [control]

The origin is a, the hubs are b and e, and the edges c and d have a viewer each. The outage is that of c, and ends long before `pub` does.

- clips: the link of c is cut. `pub` also writes clips of 8 s. `control` has no clips.
- hub_restart: c is down, and b gets SIGTERM and restarts meanwhile. In `control` b keeps running.
- second_hub: c is down, and returns through e, because its link to b stays cut. In `control` that link works.
- flap: c is down, apart from one start that lasts 1 s, and that its viewer does not reach. `control` lacks that start.
- site: c and its viewer's fallback f are down together, and f returns 2 s before c. In `control` c returns first.
- equal_hubs: c is down, and has equal links to both hubs.
"""

import time

from common import IS_CONTROL, History, Proxy, Publisher, Subscriber, run_case, start_thread
from confirmation_helpers import finish_publisher, get_option, schedule_call

CASE, OUTAGE_S = get_option("case", "clips"), get_option("outage", 18.0)


def check_status(mesh):
    link = mesh.add_link("cb", rtt_ms=20)
    for name in ["ab", "db"] + ["ae", "ce"] * (CASE in ("second_hub", "equal_hubs")) + ["fb"] * (CASE == "site"):
        mesh.add_link(name, cost=20 if "e" in name and CASE == "second_hub" else 10, rtt_ms=20)
    mesh.start_relays()
    origin, hub, edge, other_edge = (mesh.relays[name] for name in "abcd")
    access, fallbacks = Proxy(mesh, edge.address), [mesh.relays["f"]] if CASE == "site" else []
    Subscriber(mesh, [other_edge], "/match")
    viewer, publisher = Subscriber(mesh, [access, *fallbacks], "/match"), Publisher(mesh, [origin], 10)
    publication, state = publisher.start_track("/match/video", 10), {"has_clips": CASE == "clips" and not IS_CONTROL}

    def write_clips():
        while state["has_clips"]:
            track = f"/match/clip/{len(mesh.publications):03}"
            publisher.start_track(track, 10)
            schedule_call(8, lambda track=track: publisher.end_track(track))
            time.sleep(get_option("interval", 0.15))

    start_thread(write_clips)
    time.sleep(7)
    if CASE == "clips":
        link.cut_link()
        time.sleep(OUTAGE_S)
        link.heal_link()
    elif CASE == "site":
        for relay in [*fallbacks, edge]:
            relay.kill_process()
        time.sleep(OUTAGE_S)
        for relay in [edge, *fallbacks] if IS_CONTROL else [*fallbacks, edge]:
            relay.start_process()
            time.sleep(2)
    else:
        edge.kill_process()
        time.sleep(OUTAGE_S - 6)
        if CASE == "hub_restart" and not IS_CONTROL:
            hub.process.terminate()
            hub.process.wait()
            hub.start_process()
        elif CASE == "second_hub" and not IS_CONTROL:
            link.cut_link()
        elif CASE == "flap" and not IS_CONTROL:
            access.cut_link()
            edge.start_process()
            time.sleep(1)
            edge.kill_process()
            access.heal_link()
        time.sleep(6)
        edge.start_process()
    time.sleep(5)
    state["has_clips"] = False
    time.sleep(9)
    gaps = viewer.get_notices("gap", track="/match/video")
    assert gaps, "the outage has lost nothing"
    status, duration_s = finish_publisher(publisher)
    viewer.print_notices(track="/match/video")
    print("first gap:", viewer.get_notices("gap")[0])
    return status == 1, f"`pub` exited with {status} after {duration_s:.1f} s; {History(viewer, [publication]).format_summary()}"


run_case(check_status)
