"""B11, C10: subscribers lag by a few seconds while the main source is away for 2.5 s. Each must get the backup for that time.

Usage: lagging_viewer_misses_backup.py [action=restart|kill|freeze|freeze_end] [link=viewer|relay|reader] [ratio=R] [lead=S] [control]

Each viewer's own link, or that of its own edge, carries `ratio` of the track's rate, from `lead` seconds before the main source stops. The links recover
one after another, 0.5 s apart. With `control` no link is slow.
"""

import time

from common import IS_CONTROL, History, Proxy, Publisher, Subscriber, run_case
from confirmation_helpers import get_option, schedule_call

ACTION, RATIO, LEAD_S, AWAY_S = (get_option(*option) for option in [("action", "restart"), ("ratio", 0.4), ("lead", 4.5), ("away", 2.5)])
LINK, FRAME_BYTES, FPS = get_option("link", "viewer"), get_option("frame_bytes", 2500), 20


def check_viewers(mesh):
    if LINK == "relay":
        proxies = [mesh.add_link(name + "a", mbit_s=100) for name in "bcdefghijk"]
        origin, *edges = mesh.start_relays()
        viewers = [Subscriber(mesh, [edge], "/m") for edge in edges]
    else:
        origin, edge = mesh.start_relays("ab")
        proxies = [Proxy(mesh, edge.address, mbit_s=100) for _ in range(10)]
        viewers = [Subscriber(mesh, [proxy], "/m") for proxy in proxies]
    main, backup = (Publisher(mesh, [origin], FPS, ["--source-priority", priority]) for priority in ("200", "100"))
    sources = [publisher.start_track("/m/video", 20, FRAME_BYTES, None, True) for publisher in (main, backup)]
    time.sleep(5)
    for index, proxy in enumerate([] if IS_CONTROL else proxies):
        target, name, slow, fast = (viewers[index], "read_delay_s", 1 / (RATIO * FPS), 0) if LINK == "reader" else (
            proxy, "mbit_s", RATIO * FPS * FRAME_BYTES * 8e-6, 100)
        setattr(target, name, slow)
        schedule_call(LEAD_S + 1 + index / 2, lambda arguments=(target, name, fast): setattr(*arguments))
    time.sleep(LEAD_S)
    print(f"the main source stops at {time.monotonic() - mesh.start_s:.2f} s")
    if ACTION.startswith("freeze"):
        main.suspend_track("/m/video")
    else:
        main.kill_process() if ACTION == "kill" else main.close_input()
        main = Publisher(mesh, [origin], FPS, ["--source-priority", "200"])
    time.sleep(AWAY_S)
    if ACTION.startswith("freeze"):
        with main.lock:
            main.open_publications["/m/video"] = sources[0]
    else:
        sources.append(main.start_track("/m/video", 20, FRAME_BYTES, None, True))
    if ACTION == "freeze_end":
        time.sleep(get_option("tail", 0.7))
        main.close_input()
    time.sleep(12)
    failure_count = 0
    for index, viewer in enumerate(viewers):
        delays = viewer.get_delays(sources)
        times = sorted(sent_s for sent_s, _ in delays)
        hole_s, start_s = max((later - earlier, earlier) for earlier, later in zip(times, times[1:]))
        has_failed = hole_s > 0.5 and not viewer.get_notices("gap") or bool(History(viewer, []).errors)
        print(f"viewer {index}: lag {max(delay for _, delay in delays):.1f} s, no frame for {hole_s:.2f} s from "
              f"{start_s - mesh.start_s:.2f} s, {dict(viewer.count_notices())}")
        if has_failed and not failure_count:
            viewer.print_notices()
        failure_count += has_failed
    return not failure_count, f"{failure_count} of {len(viewers)} viewers lack frames with no gap"


run_case(check_viewers)
