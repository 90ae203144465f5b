"""One viewer's rewind stops the live records of every other viewer behind the same link, with no fault.

Usage: rewind_starves_live_viewers.py [control] [rewind=SECONDS] [ratio=CAPACITY_RATIO] [link=relay|subscriber]
With `control`, the second viewer has no `--rewind`. The origin has `cache_duration` only for a rewind above 10 s.
"""
import sys
import time

from common import Proxy, Publisher, Subscriber, check_lossless, run_case

OPTIONS = dict(argument.split("=") for argument in sys.argv[1:] if "=" in argument)


def check_steady_viewer(mesh):
    rewind_s, is_relay_link = int(OPTIONS.get("rewind", 30)), OPTIONS.get("link", "relay") == "relay"
    conditions = {"rtt_ms": 20, "mbit_s": 4 * 4000 * 30 * 8e-6 * float(OPTIONS.get("ratio", 1.5))}
    mesh.add_link("ba", **(conditions if is_relay_link else {}))
    mesh.get_relay("a").extra_config = '[timers]\ncache_duration = "60s"' if rewind_s > 10 else ""
    origin, edge = mesh.start_relays()
    steady_viewer = Subscriber(mesh, [edge], "/league/match-1")
    publisher = Publisher(mesh, [origin])
    publications = [publisher.start_track(f"/league/match-1/cam-{index}/720p", 30, 4000) for index in range(4)]
    time.sleep(rewind_s + 3)
    flags = [] if "control" in sys.argv else ["--rewind", f"{rewind_s}s"]
    second_viewer = Subscriber(mesh, [edge if is_relay_link else Proxy(mesh, edge.address, **conditions)], "/league/match-1", *flags)
    print(f"the second viewer joined at group {len(publications[0].frame_times) // 30}")
    time.sleep(35)
    publisher.close_input()
    assert publisher.process.wait(30) == 0
    is_lossless, summary = check_lossless(steady_viewer, publications)
    second_viewer.wait_until_idle()
    gaps = sorted((event["first_group"], event["last_group"]) for event in second_viewer.get_notices("gap"))
    return is_lossless and not gaps, f"steady viewer: {summary}; gaps of the second viewer: {gaps}"


run_case(check_steady_viewer)
