"""B11, C10: a backup must cover the period in which its main source was denied, if that lies within a break.

Usage: main_denied_and_lifted_in_break.py [link=viewer|relay] [lift=SECONDS] [control]

The link is cut for 6 s. The main source is denied at its origin 1 s into the cut, and allowed `lift` seconds into it.
The backup is at another origin. `control` has no cut.
"""

import time

from common import IS_CONTROL, History, Proxy, Publisher, Subscriber, run_case
from confirmation_helpers import get_option, schedule_call
from secured import write_file

TRACK = "/league/one/cam"


def check_backup(mesh):
    mesh.add_link("ah", rtt_ms=20)
    mesh.add_link("bh", rtt_ms=20)
    relay_link = mesh.add_link("eh", rtt_ms=20)
    origin = mesh.get_relay("a")
    origin.extra_config = f'[auth]\ndeny_list = "{write_file(mesh, "deny.toml", "")}"'
    mesh.start_relays()
    access = Proxy(mesh, mesh.relays["e"].address, 20)
    link = access if get_option("link", "viewer") == "viewer" else relay_link
    viewer = Subscriber(mesh, [access], "/league")
    for relay_id, priority in (("a", "200"), ("b", "100")):
        Publisher(mesh, [mesh.relays[relay_id]], 20, ["--source-priority", priority]).start_track(TRACK, 10, 16)
        time.sleep(1)

    def set_denied(prefixes):
        write_file(mesh, "deny.toml", f"prefixes = {prefixes}")
        origin.reload_config()

    time.sleep(3)
    cut_s = time.monotonic()
    if not IS_CONTROL:
        link.cut_link()
    schedule_call(1, lambda: set_denied(["/league"]))
    schedule_call(get_option("lift", 4.0), lambda: set_denied([]))
    time.sleep(6)
    link.heal_link()
    time.sleep(12)
    viewer.print_notices()
    history = History(viewer, mesh.publications)
    times = sorted(publication.frame_times[index] for publication in mesh.publications for index in history.delivered[publication.id])
    duration_s, start_s = max((later - earlier, earlier) for earlier, later in zip(times, times[1:]))
    return duration_s < 0.5, f"no source is delivered for {duration_s:.1f} s from {start_s - cut_s:.1f} s into the cut; {dict(viewer.count_notices())}"


run_case(check_backup)
