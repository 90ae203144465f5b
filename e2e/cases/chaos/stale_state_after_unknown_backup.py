"""G7: a backup that is first announced after a stall must not leave a sparse track at an older state.

Usage: stale_state_after_unknown_backup.py [cut=uplink|relay] [heal=SECONDS] [later=SECONDS] [control]

The backup's tracks begin while its link, or that of its origin, is cut. The main source stalls for 3 s, misses two updates,
and writes the final score before that link heals. With `later`, both then write updates at that interval. `control` has no cut.
"""

import time

from common import IS_CONTROL, Proxy, Publisher, Subscriber, run_case
from confirmation_helpers import get_option

VIDEO, SCORE = "/match/video", "/match/score"


def check_score(mesh):
    mesh.add_link("ae", rtt_ms=20)
    relay_link = mesh.add_link("be", rtt_ms=20)
    origin, backup_origin, edge = mesh.start_relays()
    viewer, uplink = Subscriber(mesh, [edge], "/match"), Proxy(mesh, backup_origin.address)
    link = uplink if get_option("cut", "uplink") == "uplink" else relay_link
    encoders = [Publisher(mesh, [endpoint], 20, ["--source-priority", priority]) for endpoint, priority in ((origin, "200"), (uplink, "100"))]
    main, backup = encoders
    scores = {}

    def start_tracks(encoder):
        encoder.start_track(VIDEO, 20, 16, is_continuous=True)
        encoder.start_track(SCORE, 1, 16)
        scores[encoder] = encoder.suspend_track(SCORE)

    def write_score(delay_s, writers):
        time.sleep(delay_s)
        for encoder in writers:
            with encoder.lock:
                encoder.write_frame(scores[encoder])

    time.sleep(1)
    start_tracks(main)
    for _ in range(3):
        write_score(1, [main])
    if not IS_CONTROL:
        link.cut_link()
    start_tracks(backup)
    write_score(0.5, encoders)
    time.sleep(0.3)
    video = main.suspend_track(VIDEO)
    write_score(1, [backup])
    write_score(1, [backup])
    time.sleep(1)
    main.open_publications[VIDEO] = video
    write_score(get_option("final", 0.1), encoders)
    final_s = time.monotonic()
    time.sleep(get_option("heal", 1.5))
    link.heal_link()
    for _ in range(3 if get_option("later", 0.0) else 0):
        write_score(get_option("later", 0.0), encoders)
    time.sleep(8)
    viewer.print_notices(track=SCORE)
    ages = [round(mesh.publications[event["publication_id"]].frame_times[event["index"]] - final_s, 1)
            for event in viewer.events if event.get("track") == SCORE and "index" in event]
    return ages[-1] == max(ages), f"the scores were written at {ages} s, relative to the final one"


run_case(check_score)
