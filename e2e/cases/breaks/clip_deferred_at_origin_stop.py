"""G3: a clip that has reached the edge must be delivered, although its origin stops while another origin's claim is new.

Usage: clip_deferred_at_origin_stop.py [fault=drain|kill|kill_publisher|edge_drain|edge_kill] [rtt=MS] [cut=1] [fallback=1] [control]

The first publisher of the distant origin b starts. Just then, a clip of the same match is published at a, which then stops.
With `control` b has no publisher.
"""

import time

from common import IS_CONTROL, History, Publisher, Subscriber, run_case
from confirmation_helpers import get_option

FAULT, RTT_MS = get_option("fault", "drain"), get_option("rtt", 400)


def check_clip(mesh):
    for name in ("ae", "af", "ef"):
        mesh.add_link(name, rtt_ms=10)
    link = mesh.add_link("be", rtt_ms=RTT_MS)
    mesh.start_relays()
    origin, other_origin, edge, other_edge = (mesh.relays[name] for name in "abef")
    viewer = Subscriber(mesh, [edge, other_edge], "/match")
    publisher, other = Publisher(mesh, [origin, other_edge][:1 + get_option("fallback", 0)], 50), Publisher(mesh, [other_origin], 20)
    publisher.start_track("/match/one/score", 5)
    time.sleep(3)
    if not IS_CONTROL:
        other.start_track("/match/one/cam", 5)
    time.sleep(RTT_MS / 2000 + 0.06)
    if get_option("cut", 0):
        link.cut_link()
    clips = [publisher.start_track("/match/one/clip", 2), publisher.start_track("/match/one/running", 2)]
    time.sleep(0.12)
    publisher.end_track("/match/one/clip")
    time.sleep(0.05)
    if FAULT != "edge_drain" and FAULT != "edge_kill":
        publisher.suspend_track("/match/one/running")
        time.sleep(0.05)
    {"drain": origin.process.terminate, "kill": origin.kill_process, "kill_publisher": publisher.kill_process,
     "edge_drain": edge.process.terminate, "edge_kill": edge.kill_process}[FAULT]()
    time.sleep(3)
    link.heal_link()
    publisher.open_publications.clear()
    time.sleep(14)
    viewer.print_notices()
    history = History(viewer, clips)
    return history.is_lossless(), history.format_summary()


run_case(check_clip)
