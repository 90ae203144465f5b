"""B8, G6, C6: clips of one path follow each other without overlap, while a link between relays lags or is cut. None may be skipped.

Usage: clips_skipped_behind_lag.py [origins=1|2] [rtt_ms=N] [warm=1] [cut=S] [clip=S] [interval=S] [control]

Each clip has its own `pub`, of equal priority, and the origins alternate. Each viewer has its own edge, whose link carries
40% of the track, and recovers 0.3 s after the previous one. With `control` no link is slow.
With `cut` the links are silent for that long instead. With `warm` the edges already request the prefix from the second origin.
"""

import time

from common import IS_CONTROL, History, Publisher, Subscriber, run_case
from confirmation_helpers import get_option, schedule_call

FRAME_BYTES, FPS, CUT_S = 2500, 20, get_option("cut", 0.0)
CLIP_S, INTERVAL_S = get_option("clip", 0.4), get_option("interval", 0.3)


def check_clips(mesh):
    links = [mesh.add_link(name + "a", rtt_ms=get_option("rtt_ms", 60), mbit_s=100) for name in "cdefghijkl"]
    relays = mesh.start_relays("ba")
    viewers = [Subscriber(mesh, [edge], "/m") for edge in relays[2:]]
    publishers = [Publisher(mesh, [relays[index % get_option("origins", 2)]], FPS) for index in range(9)]
    for index, proxy in enumerate([] if IS_CONTROL else links):
        if CUT_S:
            schedule_call(5.6, proxy.cut_link)
            schedule_call(5.6 + CUT_S + index * 0.05, proxy.heal_link)
            continue
        schedule_call(3, lambda proxy=proxy: setattr(proxy, "mbit_s", 0.4 * FPS * FRAME_BYTES * 8e-6))
        schedule_call(7 + index * 0.3, lambda proxy=proxy: setattr(proxy, "mbit_s", 100))
    if get_option("warm", 0):
        Publisher(mesh, [relays[1]], 1).start_track("/m/video/other")
    time.sleep(0.5)
    for index, publisher in enumerate(publishers):
        publisher.start_track("/m/video", 20, FRAME_BYTES)
        time.sleep(CLIP_S if index else 5)
        publisher.close_input()
        time.sleep(INTERVAL_S)
    statuses, failure_count = [publisher.process.wait(30) for publisher in publishers], 0
    for viewer in viewers:
        history = History(viewer, [clip for clip in mesh.publications if clip.track == "/m/video"])
        order = history.epoch_order["/m/video"]
        has_failed = not history.is_lossless() or order != sorted(order)
        print(f"clips {order}, {history.format_summary()}")
        if has_failed and not failure_count:
            viewer.print_notices()
        failure_count += has_failed
    return not failure_count, f"{failure_count} of {len(viewers)} viewers lack a clip or have another order; statuses {statuses}"


run_case(check_clips)
