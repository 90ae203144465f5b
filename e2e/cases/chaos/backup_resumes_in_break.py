"""The frames that a main source writes in a short break, while its backup is stalled, must arrive or be reported.

Usage: backup_resumes_in_break.py [fault=cut|reset] [control]

The backup's input pauses. The main source's origin is then cut off for 3 s, and the backup resumes 1.5 s into that
cut. In `control`, the backup does not pause.
"""

import time

from common import IS_CONTROL, Subscriber, run_case
from confirmation_helpers import get_option
from source_helpers import MAIN_FLAGS, start_source

TRACK = "/match/video"


def check_frames(mesh):
    link = mesh.add_link("ab", rtt_ms=20)
    main_origin, edge = mesh.start_relays()
    viewer = Subscriber(mesh, [edge], "/match")
    main, (publication,) = start_source(mesh, [main_origin], [TRACK], MAIN_FLAGS, is_continuous=True)
    backup, (backup_publication,) = start_source(mesh, [edge], [TRACK], is_continuous=True)
    time.sleep(4)
    if not IS_CONTROL:
        backup.suspend_track(TRACK)
    time.sleep(1)
    link.cut_link()
    if get_option("fault", "cut") == "reset":
        link.reset_connections()
    time.sleep(1.5)
    with backup.lock:
        backup.open_publications[TRACK] = backup_publication
    time.sleep(1.5)
    link.heal_link()
    time.sleep(6)
    backup.close_input()
    main.close_input()
    status = main.process.wait(30)
    viewer.print_notices()
    times = sorted(sent_s for sent_s, _ in viewer.get_delays([publication, backup_publication]))
    hole_s = max(later - earlier for earlier, later in zip(times, times[1:]))
    is_reported = viewer.get_notices("gap") or viewer.get_notices("track_ended", reason="lost")
    return bool(hole_s < 0.5 or is_reported), (
        f"{hole_s:.2f} s have no frame of either source; {dict(viewer.count_notices())}; the main `pub` exited with {status}")


run_case(check_frames)
