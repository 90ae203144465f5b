"""G5, B11: the main source stalls and resumes during a subscriber's break. Usage: MODE [control]

MODE is `stall` (stalls and resumes within the break), `crash` (is killed in it) or `flap` (stalls three times, no break).
"""
import time

from client_helpers import find_longest_hole
from common import IS_CONTROL, History, Proxy, Publisher, Subscriber, run_case, sys

TRACK = "/match/camera"


def check_switches(mesh):
    main_origin, backup_origin, edge = mesh.start_relays("ac", "bc", "ab")
    proxy = Proxy(mesh, edge.address, rtt_ms=40)
    subscriber, reference = Subscriber(mesh, [proxy], "/match"), Subscriber(mesh, [edge], "/match")
    main, backup = (Publisher(mesh, [relay], flags=["--source-priority", rank]) for relay, rank in ((main_origin, "200"), (backup_origin, "100")))
    publications = [publisher.start_track(TRACK) for publisher in (main, backup)]
    time.sleep(3)
    if "flap" not in sys.argv and not IS_CONTROL:
        proxy.cut_link()
    time.sleep(0.5)
    if "crash" in sys.argv:
        main.kill_process()
        time.sleep(6)
    else:
        for stall_s, run_s in [(1, 1.7)] * 3 if "flap" in sys.argv else [(4, 2.5)]:
            main.suspend_track(TRACK)
            time.sleep(stall_s)
            with main.lock:
                main.open_publications[TRACK] = publications[0]
            time.sleep(run_s)
    proxy.heal_link()
    end_s = time.monotonic() + 2
    time.sleep(5)
    hole_s, reference_hole_s = (find_longest_hole(client, TRACK, end_s) for client in (subscriber, reference))
    errors = History(subscriber, publications).errors + History(reference, publications).errors
    return not errors and hole_s < reference_hole_s + 1, f"no frame for {hole_s:.1f} s (reference {reference_hole_s:.1f} s), errors {errors[:2]}, {dict(subscriber.count_notices())}"


run_case(check_switches)
