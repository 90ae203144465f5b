"""B11, C9, C17: the main source stops and starts a new epoch during a subscriber's break of 6 s, beside a healthy backup.

Usage: main_restarts_during_break.py [stop=crash|end|both] [break=cut|pause|edge] [control]

The backup is the selected source for 4 s, and a subscriber without the break gets those frames. `control` has no break.
With `stop=both`, the main source stays down, and the backup crashes after those 4 s.
"""

import signal
import time

from client_helpers import find_longest_hole
from common import IS_CONTROL, Proxy, Publisher, Subscriber, run_case
from confirmation_helpers import get_option

TRACK = "/match/camera"
STOP, BREAK = get_option("stop", "crash"), get_option("break", "cut")


def start_encoder(mesh, relay, priority):
    publisher = Publisher(mesh, [relay], flags=["--source-priority", str(priority)])
    publisher.start_track(TRACK)
    return publisher


def check_restart(mesh):
    main_origin, backup_origin, edge = mesh.start_relays("ca", "cb", "ab")
    proxy = Proxy(mesh, edge.address, rtt_ms=10)
    subscriber, reference = Subscriber(mesh, [proxy], "/match"), Subscriber(mesh, [backup_origin], "/match")
    main = start_encoder(mesh, main_origin, 200)
    backup = start_encoder(mesh, backup_origin, 100)
    time.sleep(3)
    start_break, end_break = {
        "cut": (proxy.cut_link, proxy.heal_link),
        "pause": (lambda: subscriber.process.send_signal(signal.SIGSTOP), lambda: subscriber.process.send_signal(signal.SIGCONT)),
        "edge": (edge.kill_process, edge.start_process),
    }[BREAK]
    if not IS_CONTROL:
        start_break()
    time.sleep(0.5)
    if STOP == "crash":
        main.kill_process()
        time.sleep(4)
        start_encoder(mesh, main_origin, 200)
    elif STOP == "both":
        main.kill_process()
        time.sleep(4)
        backup.kill_process()
    else:
        main.end_track(TRACK)
        time.sleep(4)
        main.start_track(TRACK)
    time.sleep(1.5)
    if not IS_CONTROL:
        end_break()
    end_s = time.monotonic() + (-1.5 if STOP == "both" else 2)
    time.sleep(13)
    subscriber.print_notices()
    hole_s, reference_hole_s = (find_longest_hole(client, TRACK, end_s) for client in (subscriber, reference))
    assert reference_hole_s < 1.5, f"the reference subscriber has no frame for {reference_hole_s:.1f} s"
    return hole_s < reference_hole_s + 1, (
        f"no frame of any source for {hole_s:.1f} s (reference {reference_hole_s:.1f} s), {dict(subscriber.count_notices())}")


run_case(check_restart)
