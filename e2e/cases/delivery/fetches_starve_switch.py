"""B8, C10: a subscriber fetches past groups at a steady rate while the main source stalls for 3 s. It must get the backup.

Usage: fetches_starve_switch.py [rate=N] [control]

With `control` it fetches nothing.
"""

import random
import time

from common import IS_CONTROL, Publisher, Subscriber, run_case, start_thread
from confirmation_helpers import get_option

RATE = get_option("rate", 50)


def check_switch(mesh):
    origin, edge = mesh.start_relays("ab")
    viewers = [Subscriber(mesh, [edge], "/m") for _ in range(4)]
    history = Publisher(mesh, [origin], 50).start_track("/m/history", 1, 16)
    main, backup = (Publisher(mesh, [origin], 50, ["--source-priority", priority]) for priority in ("200", "100"))
    sources = [publisher.start_track("/m/audio", 1, 16, None, True) for publisher in (main, backup)]
    time.sleep(4)
    epoch = viewers[0].get_notices("track_started", track=history.track)[0]["epoch"]

    def request_groups(viewer):
        while not IS_CONTROL and viewer.process.poll() is None:
            group = len(history.frame_times) - random.randint(20, 150)
            viewer.send_command(type="fetch", track=history.track, epoch=epoch, group=group)
            time.sleep(1 / RATE)

    for viewer in viewers:  # Each has another phase of the relay's allowance, which lasts 1 s.
        start_thread(request_groups, viewer)
        time.sleep(0.25)
    time.sleep(7)
    print(f"the main source stalls at {time.monotonic() - mesh.start_s:.2f} s")
    main.suspend_track("/m/audio")
    time.sleep(3)
    with main.lock:
        main.open_publications["/m/audio"] = sources[0]
    time.sleep(20)
    failure_count = 0
    for viewer in viewers:
        delays = viewer.get_delays(sources)
        times = sorted(sent_s for sent_s, _ in delays) + [time.monotonic()]
        hole_s, max_delay_s = max(later - earlier for earlier, later in zip(times, times[1:])), max(delay for _, delay in delays)
        print(f"no frame for {hole_s:.2f} s, max delay {max_delay_s:.2f} s, {dict(viewer.count_notices())}")
        failure_count += hole_s > 1 or max_delay_s > 3
    return not failure_count, f"{failure_count} of {len(viewers)} viewers lost frames or waited for over 3 s"


run_case(check_switch)
