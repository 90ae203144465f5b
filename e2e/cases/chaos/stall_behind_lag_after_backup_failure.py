"""C10, G7: the held backup fails, and then the main source stalls briefly. Its frames must continue when it does.

Usage: stall_behind_lag_after_backup_failure.py [fault=kill_origin|drain_origin|cut_origin|kill|exit|pause] [stall=SECONDS] [control]

The viewer has no break, but its link is too slow for 3 s. With `control` the backup does not fail.
"""

import signal
import time

from common import IS_CONTROL, History, Proxy, Publisher, Subscriber, run_case
from confirmation_helpers import get_option, schedule_call

FAULT, TRACK = "none" if IS_CONTROL else get_option("fault", "kill_origin"), "/match/video"


def check_delay(mesh):
    mesh.add_link("ae", rtt_ms=20)
    link = mesh.add_link("be", rtt_ms=20)
    origin, backup_origin, edge = mesh.start_relays()
    access = Proxy(mesh, edge.address, mbit_s=100)
    viewer = Subscriber(mesh, [access], "/match")
    main, backup = (Publisher(mesh, [relay], 20, ["--source-priority", priority]) for relay, priority in ((origin, "200"), (backup_origin, "100")))
    time.sleep(1)
    publication = main.start_track(TRACK, 20, 2500)
    time.sleep(1)
    backup.start_track(TRACK, 20, 2500)
    time.sleep(4)
    access.mbit_s = get_option("mbit_s", 0.16)
    schedule_call(get_option("lag", 3.0), lambda: setattr(access, "mbit_s", 100))
    {"kill_origin": backup_origin.kill_process, "drain_origin": backup_origin.process.terminate, "cut_origin": link.cut_link,
     "kill": backup.kill_process, "exit": backup.close_input, "pause": lambda: backup.process.send_signal(signal.SIGSTOP),
     "none": lambda: None}[FAULT]()
    time.sleep(get_option("delay", 1.0))
    main.suspend_track(TRACK)
    time.sleep(get_option("stall", 1.5))
    main.open_publications[TRACK] = publication
    print(f"the main source resumes at {time.monotonic() - mesh.start_s:.2f} s")
    time.sleep(14)
    main.end_tracks()
    time.sleep(1)
    viewer.print_notices()
    history = History(viewer, [publication])
    return history.max_delay_s < 4 and not history.errors, f"{history.format_summary()}, {dict(viewer.count_notices())}"


run_case(check_delay)
