"""`trace` must not say that a connected publisher has left (O15).

Usage: trace_of_ended_track.py [control]

`pub` ends one of its two tracks and keeps running. The trace follows 20 s later, or 2 s later with `control`.

Exit status 1: the state is not `ended`.
"""

import json
import time

from common import IS_CONTROL, Publisher, Subscriber, run_case


def check_trace(mesh):
    origin, edge = mesh.start_relays("ae")
    Subscriber(mesh, [edge], "/league")
    publisher = Publisher(mesh, [origin])
    for track in ("/league/cam-1", "/league/cam-2"):
        publisher.start_track(track)
    time.sleep(1)
    publisher.end_track("/league/cam-1")
    time.sleep(2 if IS_CONTROL else 20)
    assert origin.get_sessions("client"), "the publisher is connected"
    trace = json.loads(mesh.run_command("trace", "--admin", edge.admin_address, "--json", "/league/cam-1").stdout)
    return trace["diagnosis"]["state"] == "ended", f"{trace['diagnosis']['state']}: {trace['message']}"


run_case(check_trace)
