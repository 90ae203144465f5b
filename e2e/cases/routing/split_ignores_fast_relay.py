"""A client whose first three relays are too slow must use its fourth, which has ample capacity.

Usage: split_ignores_fast_relay.py [side=sub|pub] [mbit_s=1,0.1,0.1,100] [demand=1.5] [control]

`mbit_s` has the rates of the client's links. `control` omits the third relay.
"""

import time

from common import IS_CONTROL, History, Proxy, Publisher, Subscriber, run_case
from confirmation_helpers import get_option

SIDE, DEMAND_MBIT_S = get_option("side", "sub"), get_option("demand", 1.5)
RATES = [float(rate) for rate in get_option("mbit_s", "1,0.1,0.1,100").split(",")]
TRACK_COUNT, FPS = 24, 5


def check_delivery(mesh):
    *relays, hub = mesh.start_relays("ah", "bh", "ch", "dh")
    proxies = [Proxy(mesh, relay.address, mbit_s=rate, rtt_ms=20) for relay, rate in zip(relays, RATES)]
    if IS_CONTROL:
        del proxies[2]
    viewer = Subscriber(mesh, proxies if SIDE == "sub" else [hub], "/m")
    publisher = Publisher(mesh, proxies if SIDE == "pub" else [hub], FPS)
    time.sleep(1.5)
    frame_bytes = int(DEMAND_MBIT_S * 1e6 / 8 / FPS / TRACK_COUNT)
    publications = [publisher.start_track(f"/m/{index}/v", FPS, frame_bytes) for index in range(TRACK_COUNT)]
    for _ in range(9):
        time.sleep(4)
        print([sum(proxy.byte_counts) // 1000 for proxy in proxies], "kB", dict(viewer.count_notices()))
    publisher.close_input()
    viewer.wait_until_idle(4, 14)
    history = History(viewer, publications)
    kilobytes = [sum(proxy.byte_counts) // 1000 for proxy in proxies]
    has_panicked = "panicked" in viewer.process.log_path.read_text()
    return history.is_lossless() and not has_panicked, (
        f"{'`sub` PANICKED; ' * has_panicked}{history.format_summary()}; kB by relay {kilobytes}")


run_case(check_delivery)
