"""Frames that are published after a denial was lifted must survive a break of under one retention (G3, G12, S18).

Usage: lift_during_break.py [origin|edge|ends|control]

`/league` is denied at the origin (or at the `edge`). The link between them is cut for 6 s, and the denial is lifted 0.3 s into the cut.
With `ends`, the publisher also ends the track 1 s before the link returns. `control` lifts the denial 0.7 s before the cut.

Exit status 1: the subscriber lacks frames that were published over 0.3 s after the lift.
"""

import time

from common import History, Publisher, Subscriber, get_argument, poll_until, run_case, wait_until
from secured import write_file


def check_lift(mesh):
    mode = get_argument(1, "origin")
    link = mesh.add_link("ea", rtt_ms=20)
    relay = mesh.get_relay("e" if mode == "edge" else "a")
    relay.extra_config = f'[auth]\ndeny_list = "{write_file(mesh, "deny.toml", "")}"'
    origin, edge = mesh.start_relays()
    subscriber, publisher = Subscriber(mesh, [edge], "/league"), Publisher(mesh, [origin])
    publication = publisher.start_track("/league/cam")

    def set_denied(prefixes):
        write_file(mesh, "deny.toml", f"prefixes = {prefixes}")
        relay.reload_config()
        return time.monotonic()

    time.sleep(2)
    set_denied(["/league"])
    wait_until(lambda: subscriber.get_notices("track_ended", reason="denied"), "the track ends as `denied`")
    time.sleep(3)
    if mode == "control":
        lift_s = set_denied([])
        time.sleep(0.7)
    link.cut_link()
    time.sleep(0.3)
    if mode != "control":
        lift_s = set_denied([])
    time.sleep(4.7)
    if mode == "ends":
        publisher.end_tracks()
    time.sleep(1)
    link.heal_link()
    time.sleep(4)
    publisher.close_input()
    poll_until(lambda: publisher.process.poll() is not None, 20)
    subscriber.print_notices()
    history = History(subscriber, [publication])
    expected = {index for index, sent_s in enumerate(publication.frame_times) if sent_s > lift_s + 0.3}
    missing = expected - history.delivered[publication.id]
    return not missing, (f"{len(missing)} of {len(expected)} frames from after the lift are missing; "
                         f"{dict(subscriber.count_notices())}; `pub` exited with {publisher.process.poll()}")


run_case(check_lift)
