"""After an origin's rolling restart, `trace` and the backup gauge must describe the mesh as it is (O15, O22).

Usage: diagnostics_after_restart.py [control] [check=trace|backup] [delay=SECONDS]

pub - a - e - sub. Relay a is drained and restarted, and its publisher returns. `control` restarts nothing.
`trace`: the encoder is killed `delay` seconds later. The expected state is `not_published`, because a is healthy and linked with e.
`backup`: the main encoder has died before the restart, so `backups_on_air` must stay 1.
"""

import json
import time

from common import IS_CONTROL, Publisher, Subscriber, run_case, wait_until
from gateway_helpers import get_option

TRACK = "/league/match-17/cam-1"


def run_restart(mesh):
    origin, edge = mesh.start_relays("ea")
    subscriber, publisher = Subscriber(mesh, [edge], "/league"), Publisher(mesh, [origin])
    time.sleep(0.5)
    publisher.start_track(TRACK)
    has_backup = get_option("check", "trace") == "backup"
    if has_backup:
        main = Publisher(mesh, [origin], flags=["--source-priority", "200"])
        time.sleep(0.5)
        main.start_track(TRACK)
        time.sleep(3)
        main.kill_process()
        wait_until(lambda: origin.get_metrics()["backups_on_air"], "the backup is on air")
    time.sleep(2)
    if not IS_CONTROL:
        origin.process.terminate()
        origin.process.wait()
        origin.start_process()
    wait_until(mesh.is_agreed, "the link is established")
    time.sleep(get_option("delay", 5.0))
    assert time.monotonic() - subscriber.events[-1]["time_s"] < 0.5, "the track does not flow"
    if has_backup:
        count = origin.get_metrics()["backups_on_air"]
        return count == 1, f"`backups_on_air` is {count:.0f}"
    publisher.kill_process()
    time.sleep(3)
    assert mesh.is_agreed(), "the link is down"
    trace = json.loads(mesh.run_command("trace", "--json", "--admin", edge.admin_address, TRACK).stdout)
    return trace["diagnosis"]["state"] == "not_published", f"{trace['diagnosis']['state']}: {trace['message']}"


run_case(run_restart)
