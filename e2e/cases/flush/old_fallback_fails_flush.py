"""`pub` must exit with 0 after a lossless move from an upgraded origin to a fallback of the previous release.

Usage: old_fallback_fails_flush.py [fault=cut|reset|hub] [control]

- cut, reset: the origin loses its link to the mesh until `pub` has exited.
- hub: the origin's hub is killed. The fallback has another.

In `control`, the fallback is upgraded too.
"""

import time

from common import IS_CONTROL, OLD_BINARY, History, Publisher, Subscriber, run_case
from confirmation_helpers import finish_publisher, get_option

FAULT = get_option("fault", "cut")


def check_status(mesh):
    assert OLD_BINARY, "TRACKMESH_OLD_BINARY is not set"
    link = mesh.add_link("ab", rtt_ms=20)
    if not IS_CONTROL:
        mesh.get_relay("c").spawn_options = {"binary": OLD_BINARY}
    origin, hub, fallback, edge = mesh.start_relays("bd", "cd")
    viewer = Subscriber(mesh, [edge], "/match")
    publisher = Publisher(mesh, [origin, fallback], 20)
    time.sleep(1.5)
    publication = publisher.start_track("/match/video", 20)
    time.sleep(4)
    if FAULT == "hub":
        hub.kill_process()
    else:
        link.cut_link()
        if FAULT == "reset":
            link.reset_connections()
    time.sleep(6)
    status, duration_s = finish_publisher(publisher)
    history = History(viewer, [publication])
    assert history.is_lossless(), history.format_summary()
    return status == 0, f"`pub` exited with {status} after {duration_s:.1f} s; {history.format_summary()}"


run_case(check_status)
