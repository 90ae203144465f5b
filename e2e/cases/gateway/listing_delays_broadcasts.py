"""M8: an encoder with many broadcasts moves between two ingest gateways whose `--prefix` excludes them, and viewers lose nothing.

Usage: listing_delays_broadcasts.py [control] [count=BROADCASTS] [rtt=MS] [first=silent]

The gateways are `rtt` from their relay. `first=silent` lists a relay before it that does not answer. `control` has no `--prefix`.
"""

import socket
import time
import types

import common
from gateway_helpers import (
    Camera,
    Gateway,
    MoqClient,
    Proxy,
    Relay,
    allocate_address,
    get_option,
    get_time_s,
    has_argument,
    run_main,
    split_address,
    wait_until,
)


def run_case():
    relay = Relay("relay").wait_until_ready()
    relays = [common.Proxy(common.Mesh("."), relay.address, rtt_ms=get_option("rtt", 40))]
    if get_option("first", "") == "silent":
        address = allocate_address()
        relays.insert(0, types.SimpleNamespace(address=address, listener=socket.create_server(split_address(address), backlog=1000)))
    flags = ["--drain-timeout=3s"] + ["--prefix=/other"] * (not has_argument("control"))
    first, second, egress = Gateway("first", relays, flags), Gateway("second", relays, flags), Gateway("egress", [relay])
    proxy, names = Proxy(first), [f"match/cam-{index}.hang" for index in range(get_option("count", 40))]
    encoder, viewer, start_s = MoqClient(proxy, "publisher"), MoqClient(egress), get_time_s()
    for name in names:
        Camera(encoder, broadcast=name, tracks={"video": 30})
    request_ids = [viewer.request_track("video", name, max_age_ms=10000) for name in names]
    wait_until(lambda: len({event["id"] for event in viewer.get_events("frame")}) == len(names), "every broadcast plays", 60)
    delay_s = get_time_s() - start_s
    time.sleep(3)
    proxy.target = second
    first.process.terminate()
    time.sleep(12)
    ended_count = len(viewer.get_events("track_end") + viewer.get_events("track_error"))
    times = [[event["time_s"] for event in viewer.get_events("frame", id=request_id)] for request_id in request_ids]
    pause_s = max((later - earlier for row in times for earlier, later in zip(row, row[1:])), default=0)
    return not ended_count and pause_s < 2, (f"the last broadcast began after {delay_s:.1f} s; the drain ended {ended_count} of "
                                             f"{len(names)} subscriptions, and paused others for {pause_s:.1f} s")


run_main(run_case)
