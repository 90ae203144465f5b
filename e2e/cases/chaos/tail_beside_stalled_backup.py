"""G3, G6: the main source's link is cut for seconds, and its track ends in the cut. The backup is stalled for that time.

Usage: tail_beside_stalled_backup.py [cut=SECONDS] [control]

Each path's backup resumes at another time. Only the main source has the frames of the cut, so its tail must arrive.
`control` has no backup.
"""

import time

from common import IS_CONTROL, History, Proxy, Publisher, Subscriber, run_case, start_thread
from confirmation_helpers import get_option, schedule_call

CUT_S = get_option("cut", 4.0)


def check_tails(mesh):
    origin, edge = mesh.start_relays("ab")
    viewer, results = Subscriber(mesh, [edge], "/match"), {}

    def run_path(uplink, resume_delay_s):
        track = f"/match/resume{resume_delay_s}"
        main, backup = Publisher(mesh, [uplink], 20, ["--source-priority", "200"]), Publisher(mesh, [origin], 20, ["--source-priority", "100"])
        time.sleep(1)
        backup_publication = None if IS_CONTROL else backup.start_track(track, 5, 16)
        time.sleep(1)
        publication = main.start_track(track, 5, 16)
        time.sleep(3)
        if backup_publication:
            backup.suspend_track(track)
            schedule_call(1 + CUT_S + resume_delay_s, lambda: backup.open_publications.update({track: backup_publication}))
        time.sleep(1)
        uplink.cut_link()
        time.sleep(CUT_S - 1.5)
        main.close_input()
        time.sleep(1.5)
        uplink.heal_link()
        results[track] = (publication, main.process.wait(30))

    uplinks = {delay_s: Proxy(mesh, origin.address) for delay_s in (-1, -0.3, 0.05, 1, 3, 30)}
    for thread in [start_thread(run_path, uplink, delay_s) for delay_s, uplink in uplinks.items()]:
        thread.join()
    failure_count = 0
    for track, (publication, status) in sorted(results.items()):
        history = History(viewer, [publication])
        print(track, f"status {status};", history.format_summary())
        viewer.print_notices(track=track)
        failure_count += not history.is_lossless()
    return not failure_count, f"{failure_count} of {len(results)} tails are lost"


run_case(check_tails)
