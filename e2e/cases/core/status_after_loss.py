"""C1, C6, G2.4: `pub` must exit with 1 if frames expired while the mesh could not fetch them.

Usage: status_after_loss.py [case=drain|crash] [control]

drain: the origin's only neighbour gets SIGTERM. A clip is then published, and the neighbour returns after `pub` has exited.
  With `control`, the neighbour gets SIGKILL, and the status is 1.
crash: during a running track, the origin's link is silent for 5 s, the origin crashes, and it restarts 7 s later.
  With `control`, it restarts after 1 s and nothing is lost.
"""

import signal
import time

from common import IS_CONTROL, Publisher, Subscriber, run_case
from confirmation_helpers import finish_publisher, get_option, restart_relay, wait_for_history

CASE = get_option("case", "drain")


def check_status(mesh):
    link = mesh.add_link("ab", has_proxy=True)
    origin, hub, edge = mesh.start_relays("cb")
    subscriber = Subscriber(mesh, [edge], "/match")
    publisher = Publisher(mesh, [origin])
    if CASE == "drain":
        hub.process.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGTERM)
        hub.process.wait()
        time.sleep(1)
        publication = publisher.start_track("/match/camera")
        time.sleep(2)
        status, _ = finish_publisher(publisher)
        time.sleep(1)
        if get_option("restart", 0):
            restart_relay(origin)
        hub.start_process()
    else:
        publication = publisher.start_track("/match/camera")
        time.sleep(3)
        link.cut_link()
        time.sleep(5)
        origin.kill_process()
        link.heal_link()
        time.sleep(1 if IS_CONTROL else 7)
        origin.start_process()
        time.sleep(5)
        status, _ = finish_publisher(publisher)
    history = wait_for_history(subscriber, [publication], 12)
    return status != 0 or history.is_lossless(), f"status {status}, {history.format_summary()}"


run_case(check_status)
