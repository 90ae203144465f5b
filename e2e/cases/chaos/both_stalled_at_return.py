"""B11, C10: a backup must replace a main source's stall in a break, also if both are stalled when the break ends.

Usage: both_stalled_at_return.py [first=main|backup] [group=N] [control]

The main source stalls 0.3 s into the subscriber's 5 s break, and the backup 3.3 s into it. `first` resumes 1 s after
the break, and the other 0.5 s later. With `control` there is no break.
"""

import time

from common import IS_CONTROL, Proxy, Publisher, Subscriber, run_case
from confirmation_helpers import get_option

TRACK = "/match/video"


def check_backup(mesh):
    origin, edge = mesh.start_relays("ab")
    downlink = Proxy(mesh, edge.address)
    subscriber = Subscriber(mesh, [downlink], "/match")
    encoders = [Publisher(mesh, [origin], 20, ["--source-priority", priority]) for priority in ("200", "100")]
    publications = [encoder.start_track(TRACK, get_option("group", 20), 16) for encoder in encoders]
    time.sleep(3)
    if not IS_CONTROL:
        downlink.cut_link()
    time.sleep(0.3)
    encoders[0].suspend_track(TRACK)
    first_index = len(publications[1].frame_times)
    time.sleep(3)
    encoders[1].suspend_track(TRACK)
    expected = set(range(first_index + 2, len(publications[1].frame_times)))
    time.sleep(1.7)
    downlink.heal_link()
    time.sleep(1)
    for index in (0, 1) if get_option("first", "main") == "main" else (1, 0):
        with encoders[index].lock:
            encoders[index].open_publications[TRACK] = publications[index]
        time.sleep(0.5)
    time.sleep(8)
    subscriber.print_notices()
    missing = expected - {event["index"] for event in list(subscriber.events) if event.get("publication_id") == 1}
    notices = subscriber.count_notices()
    is_reported = any(notices[name] for name in notices if name.startswith(("gap", "track_skipped", "track_ended/lost")))
    return not missing or is_reported, f"{len(missing)} of the backup's {len(expected)} frames in the stall are missing, {dict(notices)}"


run_case(check_backup)
