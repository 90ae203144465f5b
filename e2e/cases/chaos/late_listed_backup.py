"""B11, C10: a backup begins within a viewer's break, and covers a stall in that break. The viewer must get it, or a notice.

Usage: late_listed_backup.py [sources=2|3] [rtt=MS] [backup=new|restart] [control]

The viewer's relay b is the origin of the main source. The backup is at a, whose listing takes one round trip longer. No relay
or link between relays fails. With `sources=3` the main source stays stalled, and the stall is that of a second source at b.
In `control` the backup runs from before the break.
"""

import time

from common import IS_CONTROL, Proxy, Publisher, Subscriber, run_case
from confirmation_helpers import get_option, schedule_call

TRACK, BACKUP = "/match/video", "running" if IS_CONTROL else get_option("backup", "new")


def suspend_source(encoder, duration_s):
    publication = encoder.suspend_track(TRACK)
    time.sleep(duration_s)
    with encoder.lock:
        encoder.open_publications[TRACK] = publication


def check_backup(mesh):
    mesh.add_link("ab", rtt_ms=get_option("rtt", 40))
    origin, edge = mesh.start_relays()
    link = Proxy(mesh, edge.address)
    viewer = Subscriber(mesh, [link], "/match")
    encoders = [Publisher(mesh, [edge], 20, ["--source-priority", priority]) for priority in ("200", "150")[:get_option("sources", 2) - 1]]
    backup = Publisher(mesh, [origin], 20, ["--source-priority", "100"])
    for encoder in encoders + [backup] * (BACKUP != "new"):
        encoder.start_track(TRACK, 20, 16)
    time.sleep(3)
    start_s = time.monotonic()
    link.cut_link()
    schedule_call(get_option("cut", 5.0), link.heal_link)
    if len(encoders) > 1:
        schedule_call(0.5, lambda: suspend_source(encoders[0], 9))
    if BACKUP == "restart":
        schedule_call(0.2, lambda: backup.end_track(TRACK))
    if BACKUP != "running":
        schedule_call(1, lambda: backup.start_track(TRACK, 20, 16))
    schedule_call(1.5, lambda: suspend_source(encoders[-1], 2))
    time.sleep(22)
    viewer.print_notices()
    written = [sent_s for publication in mesh.publications for sent_s in publication.frame_times if start_s < sent_s < start_s + 12]
    times = [mesh.publications[event["publication_id"]].frame_times[event["index"]] for event in list(viewer.events) if "index" in event]
    missing = sorted(sent_s - start_s for sent_s in written if min(abs(sent_s - other) for other in times) > 0.2)
    notices = viewer.get_notices("gap") + viewer.get_notices("track_skipped")
    return not missing, f"{len(missing)} frames of the backup are missing, {len(notices)} gaps or skips"


run_case(check_backup)
