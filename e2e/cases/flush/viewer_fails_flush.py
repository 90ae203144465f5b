"""One viewer's rewind or own outage must not decide the exit status of `pub`.

Usage: viewer_fails_flush.py [case=rewind|outage|long_rewind|slow] [control]

- rewind: a viewer joins with `--rewind` just after its edge has restarted. `control` omits the restart.
- outage: a viewer's own link is cut for 20 s, and its edge restarts just before the heal. `control` omits the restart.
- long_rewind: no fault. A viewer rewinds by 30 s over a 2 Mbit/s mesh link just before the end. `control` does not rewind.
- slow: a viewer's own link is too slow for 25 s, and its edge has a small cache. `control` has the default cache.
"""

import time

from common import IS_CONTROL, History, Proxy, Publisher, Subscriber, run_case
from confirmation_helpers import finish_publisher, get_option

CASE = get_option("case", "rewind")


def restart_edge(edge):
    if not IS_CONTROL:
        edge.process.terminate()
        edge.process.wait()
        edge.start_process()
    time.sleep(1)


def check_status(mesh):
    is_long = CASE == "long_rewind"
    mesh.add_link("ab", rtt_ms=150)
    mesh.add_link("bc", rtt_ms=150, mbit_s=2 if is_long else 100)
    if is_long:
        mesh.get_relay("a").extra_config = '[timers]\ncache_duration = "60s"'
    if CASE == "slow" and not IS_CONTROL:
        mesh.get_relay("c").extra_config = '[limits]\ncache_bytes = "1MiB"'
    origin, hub, edge = mesh.start_relays()
    proxy = Proxy(mesh, edge.address, mbit_s=1000)
    witness = Subscriber(mesh, [hub], "/match")
    viewer = Subscriber(mesh, [proxy], "/match") if CASE in ("outage", "slow") else None
    publisher = Publisher(mesh, [origin], 20)
    time.sleep(1)
    publication = publisher.start_track("/match/video", *{"long_rewind": (20, 9000), "slow": (200, 15000)}.get(CASE, (2, 200)))
    if CASE == "outage":
        time.sleep(3)
        proxy.cut_link()
        time.sleep(19)
        restart_edge(edge)
        proxy.heal_link()
    elif CASE == "slow":
        time.sleep(6)
        proxy.mbit_s = 0.3
        time.sleep(25)
        proxy.mbit_s = 1000
    elif CASE == "rewind":
        time.sleep(17)
        restart_edge(edge)
        viewer = Subscriber(mesh, [edge], "--rewind", "30s", "/match")
    else:
        time.sleep(31)
        viewer = Subscriber(mesh, [edge], "--rewind", "0s" if IS_CONTROL else "30s", "/match")
    time.sleep(1 if is_long else 5)
    status, duration_s = finish_publisher(publisher)
    viewer.wait_until_idle(6 if is_long else 1)
    viewer.print_notices()
    assert History(witness, [publication]).is_lossless(), "the witness has lost frames"
    return status == 0, f"`pub` exited with {status} after {duration_s:.1f} s; the viewer got {dict(viewer.count_notices())}"


run_case(check_status)
