"""A clip of an allowed period needs a notice if a denial begins and is lifted within the subscriber's break (G12, G13).

Usage: denial_within_break.py [origin|edge|control] [track=clip|running|ending]

The link is cut for 6 s. A `clip` is published in its first second. `/league` is then denied for 1 s at the origin or the edge.
A `running` track spans the cut, and an `ending` one began before it and ends with the clip. `control` denies another prefix.

Exit status 1: frames are missing, and no event reports that.
"""

import time

from common import History, Publisher, Subscriber, get_argument, poll_until, run_case
from gateway_helpers import get_option
from secured import write_file


def check_notices(mesh):
    mode, kind = get_argument(1, "origin"), get_option("track", "clip")
    link = mesh.add_link("ea", rtt_ms=20)
    relay = mesh.get_relay("e" if mode == "edge" else "a")
    relay.extra_config = f'[auth]\ndeny_list = "{write_file(mesh, "deny.toml", "")}"'
    origin, edge = mesh.start_relays()
    subscriber, publisher = Subscriber(mesh, [edge], "/league"), Publisher(mesh, [origin])
    if kind != "clip":
        publisher.start_track("/league/cam")
    time.sleep(2)
    link.cut_link()
    time.sleep(0.2)
    if kind == "clip":
        publisher.start_track("/league/cam")
    time.sleep(1)
    if kind != "running":
        publisher.end_tracks()
    for prefixes in (["/cup" if mode == "control" else "/league"], []):
        time.sleep(1)
        write_file(mesh, "deny.toml", f"prefixes = {prefixes}")
        relay.reload_config()
    time.sleep(2.8)
    link.heal_link()
    time.sleep(3)
    publisher.close_input()
    poll_until(lambda: publisher.process.poll() is not None, 25)
    time.sleep(12)
    subscriber.print_notices()
    history = History(subscriber, mesh.publications)
    is_reported = not history.silent_count or bool(subscriber.get_notices("track_ended", reason="denied"))
    return is_reported, f"{history.format_summary()}; {dict(subscriber.count_notices())}; `pub` exited with {publisher.process.poll()}"


run_case(check_notices)
