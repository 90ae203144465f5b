"""B11, C9, C17: the main source stalls or restarts for 3 s during a subscriber's break of 6 s, beside a healthy backup.

Usage: backup_after_break.py [stop=stall|end|crash] [break=hub|link|routes|cut|blocked] [then=run|end|crash|stall|stall_and_resume]
  [stop_s=3] [run_s=2] [bytes=200] [delay_ms=300] [control]

With `break=routes`, both origins' links are cut, and that of the backup heals `delay_ms` later. With `control`, it heals that much earlier.
`then` is what the main source does 2 s after its return, still within the break.
"""

import time

from client_helpers import find_longest_hole
from common import IS_CONTROL, Proxy, Publisher, Subscriber, run_case
from confirmation_helpers import get_option

TRACK, STOP_S = "/match/camera", get_option("stop_s", 3.0)
STOP, BREAK, THEN = get_option("stop", "stall"), get_option("break", "routes"), get_option("then", "run")


def start_encoder(mesh, relay, priority):
    publisher = Publisher(mesh, [relay], flags=["--source-priority", str(priority)])
    publisher.start_track(TRACK, frame_bytes=get_option("bytes", 200))
    return publisher


def check_backup(mesh):
    links = [mesh.add_link(name, rtt_ms=10) for name in ("ah", "bh", "eh")]
    main_origin, backup_origin, edge, hub = mesh.start_relays()
    proxy = Proxy(mesh, edge.address, rtt_ms=10)
    subscriber, reference = Subscriber(mesh, [proxy], "/match"), Subscriber(mesh, [backup_origin], "/match")
    main = start_encoder(mesh, main_origin, 200)
    start_encoder(mesh, backup_origin, 100)
    time.sleep(3)

    def heal_routes():
        first, second = links[1::-1] if IS_CONTROL else links[:2]
        first.heal_link()
        time.sleep(get_option("delay_ms", 300) / 1000)
        second.heal_link()

    start_break, end_break = {
        "cut": (proxy.cut_link, proxy.heal_link),
        "link": (links[2].cut_link, links[2].heal_link),
        "routes": (lambda: [link.cut_link() for link in links[:2]], heal_routes),
        "blocked": (lambda: setattr(subscriber, "is_reading", False), lambda: setattr(subscriber, "is_reading", True)),
        "hub": (hub.kill_process, hub.start_process),
    }[BREAK]
    start_break()
    time.sleep(0.5)
    if STOP == "stall":
        publication = main.suspend_track(TRACK)
        time.sleep(STOP_S)
        with main.lock:
            main.open_publications[TRACK] = publication
    elif STOP == "crash":
        main.kill_process()
        time.sleep(STOP_S)
        main = start_encoder(mesh, main_origin, 200)
    else:
        main.end_track(TRACK)
        time.sleep(STOP_S)
        main.start_track(TRACK)
    time.sleep(get_option("run_s", 2.0))

    def stall_main():
        publication = main.suspend_track(TRACK)
        time.sleep(2.5)
        with main.lock:
            main.open_publications[TRACK] = publication
        time.sleep(1)

    {"run": time.monotonic, "stall_and_resume": stall_main, "end": main.end_tracks, "crash": main.kill_process, "stall": lambda: main.suspend_track(TRACK)}[THEN]()
    time.sleep(0.7)
    end_break()
    end_s = time.monotonic() + 2
    time.sleep(13)
    subscriber.print_notices()
    hole_s, reference_hole_s = (find_longest_hole(client, TRACK, end_s) for client in (subscriber, reference))
    assert reference_hole_s < 1.5, f"the reference subscriber has no frame for {reference_hole_s:.1f} s"
    return hole_s < reference_hole_s + 1, (
        f"no frame of any source for {hole_s:.1f} s (reference {reference_hole_s:.1f} s), {dict(subscriber.count_notices())}")


run_case(check_backup)
