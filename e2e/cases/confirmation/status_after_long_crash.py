"""The exit status of `pub` after an edge has been down for over one retention.

Usage: status_after_long_crash.py [case=rewind|site] [control]

- rewind: the edge is killed, and its viewer fails over without a loss. It returns after 14 s, and a new viewer rewinds.
  The status must be 0. In `control`, the new viewer does not rewind.
- site: the edge and its hub are killed for 20 s, so that its viewer loses frames. Another edge has a viewer too.
  The status must be 1. In `control`, only the edge is killed.
"""

import time

from common import IS_CONTROL, History, Publisher, Subscriber, run_case
from confirmation_helpers import finish_publisher, get_option

IS_REWIND = get_option("case", "rewind") == "rewind"


def check_status(mesh):
    for name in ("ab", "bc", "ad"):
        mesh.add_link(name, rtt_ms=150 if IS_REWIND else 40)
    origin, hub, edge, other_edge = mesh.start_relays()
    Subscriber(mesh, [other_edge], "/match")
    viewer = Subscriber(mesh, [edge] + [other_edge] * IS_REWIND, "/match")
    publisher = Publisher(mesh, [origin], 20)
    time.sleep(1)
    publication = publisher.start_track("/match/video", 2)
    time.sleep(4)
    relays = [edge] if IS_REWIND or IS_CONTROL else [hub, edge]
    for relay in relays:
        relay.kill_process()
    time.sleep(14 if IS_REWIND else 20)
    for relay in relays:
        relay.start_process()
    if IS_REWIND:
        time.sleep(1.5)
        Subscriber(mesh, [edge], "--rewind", "0s" if IS_CONTROL else "30s", "/match")
    time.sleep(6)
    status, _ = finish_publisher(publisher)
    history = History(viewer, [publication])
    assert history.is_lossless() == IS_REWIND, history.format_summary()
    return status == int(not IS_REWIND), f"`pub` exited with {status}; {history.format_summary()}"


run_case(check_status)
