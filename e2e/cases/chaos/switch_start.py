"""B11, C10, G12: a switch must start the backup at the group that was open when the last delivered frame was published.

Usage: switch_start.py [case=score|video|long_group] [control]

score: both encoders publish an update, as one group, every 2 s. The main encoder's input stops. No link has a fault.
video: the same at 30 fps, 0.3 s before a keyframe. For both, `control` kills the main encoder instead.
long_group: groups last 8 s, and the main encoder crashes in a subscriber's 6 s break. A gap must not name groups that
  the main source has delivered, or that precede the request. With `control`, groups last 1 s.
"""

import time

from common import IS_CONTROL, Proxy, Publisher, Subscriber, poll_until, run_case
from confirmation_helpers import get_option

TRACK, CASE = "/match/score", get_option("case", "score")
FPS, GROUP_FRAMES, STOP_INDEX = {"score": (0.5, 1, 7), "video": (30, 30, 111),
                                 "long_group": (10, 10 if IS_CONTROL else 80, 305)}[CASE]


def check_switch(mesh):
    main_origin, backup_origin, edge = mesh.start_relays("ca", "cb", "ab")
    encoders = [Publisher(mesh, [relay], FPS, ["--source-priority", priority])
                for relay, priority in ((main_origin, "200"), (backup_origin, "100"))]
    main, backup = (encoder.start_track(TRACK, GROUP_FRAMES) for encoder in encoders)
    time.sleep(25 if CASE == "long_group" else 1)
    proxy = Proxy(mesh, edge.address)
    subscriber = Subscriber(mesh, [proxy], "/match")
    assert poll_until(lambda: len(main.frame_times) >= STOP_INDEX, 30)
    if CASE == "long_group":
        proxy.cut_link()
        encoders[0].kill_process()
        time.sleep(6)
        proxy.heal_link()
    else:
        encoders[0].suspend_track(TRACK)
        if IS_CONTROL:
            time.sleep(0.05)
            encoders[0].kill_process()
    time.sleep(12)
    subscriber.print_notices()
    frames = [event for event in subscriber.events if event["event"] == "frame"]
    last_index = max(event["index"] for event in frames if event["publication_id"] == main.id)
    first_index = min(event["index"] for event in frames if event["publication_id"] == backup.id)
    gaps = [(event["first_group"], event["last_group"]) for event in subscriber.get_notices("gap")]
    figure = f"the main source ends at frame {last_index}, the backup starts at frame {first_index}, gaps {gaps}"
    if CASE == "long_group":
        return all(first_group >= last_index // GROUP_FRAMES for first_group, _ in gaps), figure
    return first_index <= last_index + 1 or bool(gaps), figure


run_case(check_switch)
