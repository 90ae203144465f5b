"""C21: a fetch of a complete group of a covered backup must not fail as `incomplete` while the backup is held.

Usage: fetch_of_held_backup.py [control]

The backup is on air first, so the subscriber knows its epoch. With `control` no main source starts.
"""

import time

from common import IS_CONTROL, Publisher, Subscriber, run_case

TRACK = "/match/video"


def check_fetch(mesh):
    main_origin, backup_origin, edge = mesh.start_relays("ab", "ac", "bc")
    subscriber = Subscriber(mesh, [edge], "/match")
    backup = Publisher(mesh, [backup_origin], 20, ["--source-priority", "100"]).start_track(TRACK, 10, 16)
    time.sleep(2)
    if not IS_CONTROL:
        Publisher(mesh, [main_origin], 20, ["--source-priority", "200"]).start_track(TRACK, 10, 16)
    time.sleep(7)
    epoch, group = subscriber.get_notices("track_started")[0]["epoch"], len(backup.frame_times) // 10 - 6
    subscriber.send_command(type="fetch", track=TRACK, epoch=epoch, group=group)
    time.sleep(6)
    failures = [(event["reason"], event["detail"]) for event in subscriber.get_notices("fetch_failed")]
    return len(subscriber.get_notices("fetched")) == 1, f"group {group} is 3 s old: failures {failures}"


run_case(check_fetch)
