"""G7: the lost tail of a main source must not leave a track at an older state than the one that was delivered.

Usage: stale_state_after_lost_tail.py [fps=N] [sibling=1] [control]

The main source's link is cut for 4 s, and its track ends in the cut. The backup is stalled, then writes updates for 0.6 s, and is idle
from then on. On each path it does so at another time. With `sibling`, it has a video track that continues. `control` has no cut.
"""

import time

from common import IS_CONTROL, Proxy, Publisher, Subscriber, run_case, start_thread
from confirmation_helpers import get_option, schedule_call

FPS = get_option("fps", 5)


def check_states(mesh):
    origin, edge = mesh.start_relays("ab")
    viewer = Subscriber(mesh, [edge], "/match")

    def run_path(uplink, resume_delay_s):
        track = f"/match/resume{resume_delay_s}"
        main, backup = (Publisher(mesh, [endpoint], FPS, ["--source-priority", priority]) for endpoint, priority in ((uplink, "200"), (origin, "100")))
        time.sleep(1)
        backup_publication = backup.start_track(track, 1, 16)
        if get_option("sibling", 0):
            video = backup.start_track(f"{track}-video", 5, 16)
            schedule_call(4, lambda: backup.suspend_track(video.track))
            schedule_call(9 + resume_delay_s, lambda: backup.open_publications.update({video.track: video}))
        time.sleep(1)
        main.start_track(track, 1, 16)
        time.sleep(3)
        backup.suspend_track(track)
        schedule_call(5 + resume_delay_s, lambda: backup.open_publications.update({track: backup_publication}))
        schedule_call(5.6 + resume_delay_s, lambda: backup.suspend_track(track))
        time.sleep(1)
        if not IS_CONTROL:
            uplink.cut_link()
        time.sleep(2)
        main.close_input()
        time.sleep(2)
        uplink.heal_link()
        time.sleep(12)

    uplinks = {delay_s: Proxy(mesh, origin.address) for delay_s in (-1.5, -1, -0.7, -0.3)}
    for thread in [start_thread(run_path, uplink, delay_s) for delay_s, uplink in uplinks.items()]:
        thread.join()
    ages = []
    for track in (f"/match/resume{delay_s}" for delay_s in uplinks):
        viewer.print_notices(track=track)
        times = [mesh.publications[event["publication_id"]].frame_times[event["index"]]
                 for event in viewer.events if event.get("track") == track and "index" in event]
        ages.append(round(max(times) - times[-1], 1))
    return not any(ages), f"the last frame of each path is older than an earlier one by {ages} s"


run_case(check_states)
