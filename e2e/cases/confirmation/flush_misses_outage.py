"""`pub` must not exit with 0 after a loss in an outage of a relay, of a kind that known issue 112 omits.

Usage: flush_misses_outage.py [case=pause|host|clip|request] [control]

- pause: the edge is frozen for 20 s. Another edge has a viewer too. `control` has no such viewer.
- host: as `pause`, but both links of the edge are cut.
- clip: the edge's mesh link is cut for 18 s, and a clip falls into the cut. `pub` continues with a track that nobody requests.
  In `control`, the viewer requests that track too.
- request: in a mesh of two relays, a viewer requests a running track 1 s into a cut of their link, which lasts until
  `pub` exits. `control` requests it before the cut.
"""

import time

from common import IS_CONTROL, History, Proxy, Publisher, Subscriber, run_case
from confirmation_helpers import finish_publisher, get_option

CASE = get_option("case", "pause")


def check_status(mesh):
    names = ["ac"] if CASE == "request" else ["ab", "bd", "bc"]
    link = [mesh.add_link(name, rtt_ms=40) for name in names][-1]
    mesh.start_relays()
    edge = mesh.relays["c"]
    proxy = Proxy(mesh, edge.address)
    if CASE in ("pause", "host") and not IS_CONTROL:
        Subscriber(mesh, [mesh.relays["d"]], "/match")
    viewer = Subscriber(mesh, [proxy], "/unused" if CASE == "request" and not IS_CONTROL else "/match")
    publisher = Publisher(mesh, [mesh.relays["a"]], 20)
    time.sleep(1)
    publication = publisher.start_track("/other/video" if CASE == "clip" and not IS_CONTROL else "/match/video", 20)
    time.sleep(8)
    if CASE == "pause":
        edge.pause_process()
        time.sleep(20)
        edge.resume_process()
    elif CASE == "host":
        link.cut_link()
        proxy.cut_link()
        time.sleep(20)
        link.heal_link()
        proxy.heal_link()
    elif CASE == "clip":
        link.cut_link()
        time.sleep(0.2)
        publication = publisher.start_track("/match/clip", 20)
        time.sleep(1)
        publisher.end_track("/match/clip")
        time.sleep(17)
        link.heal_link()
    else:
        link.cut_link()
        time.sleep(1)
        viewer.set_interest("/match")
    time.sleep(5)
    status, duration_s = finish_publisher(publisher)
    link.heal_link()
    time.sleep(3)
    viewer.print_notices()
    history = History(viewer, [publication])
    assert history.missing_count, "the outage has lost nothing"
    return status == 1, f"`pub` exited with {status} after {duration_s:.1f} s; {history.format_summary()}"


run_case(check_status)
