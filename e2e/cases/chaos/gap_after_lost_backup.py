"""G12, C19: a switch to a backup has no gap for the time in which the main source was delivered.

Usage: gap_after_lost_backup.py [control]

The backup's process is paused for 4 s, and the main source starts after 3 s of that. That stalls 15 s later. `control` has no pause.
"""

import signal
import time

from common import IS_CONTROL, Publisher, Subscriber, run_case

TRACK = "/match/camera"


def check_gap(mesh):
    main_origin, backup_origin, edge = mesh.start_relays("ca", "cb", "ab")
    subscriber = Subscriber(mesh, [edge], "/match")
    main = Publisher(mesh, [main_origin], flags=["--source-priority", "200"])
    backup = Publisher(mesh, [backup_origin], flags=["--source-priority", "100"])
    backup.start_track(TRACK)
    time.sleep(3)
    if not IS_CONTROL:
        backup.process.send_signal(signal.SIGSTOP)
    time.sleep(3)
    main_start_s = time.monotonic()
    main.start_track(TRACK)
    time.sleep(1)
    backup.process.send_signal(signal.SIGCONT)
    time.sleep(14)
    main.suspend_track(TRACK)
    time.sleep(3)
    subscriber.print_notices()
    # A frame that was unsent at the pause precedes the main source, so a gap may name its group and the next.
    first_frames = (event for event in subscriber.events if event["event"] == "frame" and event["time_s"] < main_start_s)
    max_group = max(event["group"] for event in first_frames) + 1
    gaps = subscriber.get_notices("gap")
    return all(gap["last_group"] <= max_group and not IS_CONTROL for gap in gaps), f"{dict(subscriber.count_notices())}, gaps {gaps}"


run_case(check_gap)
