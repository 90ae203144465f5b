"""G7: a late backup must not leave a sparse track at an older state than the one that was delivered.

Usage: stale_state_after_late_backup.py [final=SECONDS] [heal=SECONDS] [control]

Both sources write video, and the same score updates. The main source stalls for 3 s while the backup's link is cut, and
misses two updates. It then writes the final score, before that link heals. `control` has no cut.
"""

import time

from common import IS_CONTROL, Proxy, Publisher, Subscriber, run_case
from confirmation_helpers import get_option

VIDEO, SCORE = "/match/video", "/match/score"


def check_score(mesh):
    origin, edge = mesh.start_relays("ab")
    viewer, uplink = Subscriber(mesh, [edge], "/match"), Proxy(mesh, origin.address)
    encoders = [Publisher(mesh, [endpoint], 20, ["--source-priority", priority]) for endpoint, priority in ((origin, "200"), (uplink, "100"))]
    time.sleep(1)
    scores = {}
    for encoder in encoders:
        encoder.start_track(VIDEO, 20, 16, is_continuous=True)
        encoder.start_track(SCORE, 1, 16)
        scores[encoder] = encoder.suspend_track(SCORE)

    def write_score(delay_s, writers):
        time.sleep(delay_s)
        for encoder in writers:
            with encoder.lock:
                encoder.write_frame(scores[encoder])

    main, backup = encoders
    for _ in range(get_option("updates", 4)):
        write_score(get_option("interval", 1.0), encoders)
    if not IS_CONTROL:
        uplink.cut_link()
    time.sleep(0.3)
    video = main.suspend_track(VIDEO)
    write_score(1, [backup])
    write_score(1, [backup])
    time.sleep(1)
    main.open_publications[VIDEO] = video
    write_score(get_option("final", 0.1), encoders)
    final_s = time.monotonic()
    time.sleep(get_option("heal", 2.0))
    uplink.heal_link()
    time.sleep(12)
    viewer.print_notices(track=SCORE)
    ages = [round(mesh.publications[event["publication_id"]].frame_times[event["index"]] - final_s, 1)
            for event in viewer.events if event.get("track") == SCORE and "index" in event]
    return ages[-1] == max(ages), f"the scores were written at {ages} s, relative to the final one"


run_case(check_score)
