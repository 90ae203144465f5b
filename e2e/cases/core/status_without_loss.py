"""C1, C6, C23: a publisher's 4 s network break, in which no relay stops and nothing is lost, must not cause status 1.

Usage: status_without_loss.py [control]

The fallback is reachable 1.5 s before the first relay. With `control`, the first relay is. A clip ends every 0.5 s.
"""

import time

from common import IS_CONTROL, Proxy, Publisher, Subscriber, run_case
from confirmation_helpers import finish_publisher, wait_for_history


def check_status(mesh):
    first, fallback, edge = mesh.start_relays("ab", "ca", "cb")
    subscriber = Subscriber(mesh, [edge], "/match")
    proxies = [Proxy(mesh, relay.address) for relay in (first, fallback)]
    proxies[1].cut_link()
    publisher = Publisher(mesh, proxies)
    publications = [publisher.start_track("/match/camera", frame_bytes=5000), publisher.start_track("/match/clip")]
    time.sleep(1)
    proxies[1].heal_link()
    for _ in range(24):
        publisher.end_track("/match/clip")
        publications.append(publisher.start_track("/match/clip"))
        time.sleep(0.5)
    for proxy in proxies:
        proxy.cut_link()
    time.sleep(4)
    for proxy in proxies if IS_CONTROL else reversed(proxies):
        proxy.heal_link()
        time.sleep(1.5)
    time.sleep(5)
    status, _ = finish_publisher(publisher)
    history = wait_for_history(subscriber, publications, 2)
    return (status == 0) == history.is_lossless(), f"status {status}, {history.format_summary()}"


run_case(check_status)
