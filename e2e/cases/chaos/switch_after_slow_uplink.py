"""B11, C9: the main encoder's uplink is too slow for 6 s, and then fails. The backup must continue from the last delivered frame.

Usage: switch_after_slow_uplink.py [link=encoder|origin] [control]

`link` is the encoder's link to its origin, or that origin's link to the edge. With `control`, it fails without slowing first.
"""

import time

from client_helpers import find_longest_hole
from common import IS_CONTROL, Proxy, Publisher, Subscriber, run_case
from confirmation_helpers import get_option

TRACK = "/match/camera"


def check_switch(mesh):
    origin_link = mesh.add_link("ac", mbit_s=20)
    main_origin, backup_origin, edge = mesh.start_relays("bc")
    encoder_link = Proxy(mesh, main_origin.address, mbit_s=20)
    link = encoder_link if get_option("link", "encoder") == "encoder" else origin_link
    subscriber = Subscriber(mesh, [edge], "/match")
    for endpoint, priority in ((encoder_link, "200"), (backup_origin, "100")):
        Publisher(mesh, [endpoint], flags=["--source-priority", priority]).start_track(TRACK, 15, 8000)
    time.sleep(3)
    link.mbit_s = 20 if IS_CONTROL else 0.8
    time.sleep(6)
    link.cut_link()
    end_s = time.monotonic() + 3
    time.sleep(14)
    subscriber.print_notices()
    hole_s = find_longest_hole(subscriber, TRACK, end_s)
    return hole_s < 1.3, f"no frame of any source for {hole_s:.1f} s, {dict(subscriber.count_notices())}"


run_case(check_switch)
