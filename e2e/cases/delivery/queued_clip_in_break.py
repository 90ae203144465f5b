"""B8, G6, C6: an announced clip that waits for its turn must survive a 2 s break of its origin's link.

Usage: queued_clip_in_break.py [break_s=S] [control]

Three clips follow each other on one path: 3 MB from relay a, 1 MB from relay b, and a small one from relay a.
The first finishes while the second has no route. With `control` there is no break.
"""

import time

from common import IS_CONTROL, History, Publisher, Subscriber, run_case
from confirmation_helpers import get_option

BREAK_S, TRACK = get_option("break_s", 2.0), "/match/replay/clip"


def write_clip(publisher, frame_count):
    publication = publisher.start_track(TRACK, 10, 10_000)
    for _ in range(frame_count - 1):
        publisher.write_frame(publication)
    publisher.end_track(TRACK)
    time.sleep(0.6)


def check_clips(mesh):
    mesh.add_link("ac", mbit_s=8)
    link = mesh.add_link("bc", mbit_s=2)
    *origins, edge = mesh.start_relays()
    subscriber = Subscriber(mesh, [edge], "/match")
    publishers = [Publisher(mesh, [origin], 0.001) for origin in (*origins, origins[0])]
    time.sleep(1)
    for publisher, frame_count in zip(publishers, (300, 100, 1)):
        write_clip(publisher, frame_count)
    if not IS_CONTROL:
        link.close_port()
        link.reset_connections()
        time.sleep(BREAK_S)
        link.open_port()
    for publisher in publishers:
        publisher.close_input()
    statuses = [publisher.process.wait(30) for publisher in publishers]
    subscriber.print_notices()
    history = History(subscriber, mesh.publications)
    return history.is_lossless(), f"pub statuses {statuses}, {history.format_summary()}"


run_case(check_clips)
