"""A failover soon after a denial was lifted must lose none of the frames that were published after the lift (G3, S18).

Usage: failover_after_lifted_denial.py [control] [relay=edge|origin] [fault=pause|kill|drain] [delay=SECONDS] [group=FRAMES] [rtt=MS] [deniers=IDS]
                                       [tail=SECONDS]

Origins a and b, hub h, edges e and f share one deny list, or only the relays in `deniers` do. It denies the match for 2 s, and is then emptied. `delay` seconds later,
the subscriber's or the publisher's first relay fails. The track ends `tail` seconds after that.
`control` denies another match instead.
"""

import time

from common import IS_CONTROL, History, Publisher, Subscriber, run_case, wait_until
from gateway_helpers import format_ranges, get_option
from secured import write_file

TRACK = "/league/match-17/audio"


def set_deny_list(mesh, text):
    write_file(mesh, "deny.toml", text)
    for relay in mesh.relays.values():
        relay.reload_config()


def run_failover(mesh):
    for name in ("ah", "bh", "eh", "fh"):
        mesh.add_link(name, **({"rtt_ms": get_option("rtt", 0)} if get_option("rtt", 0) else {}))
    for relay_id in get_option("deniers", "abefh"):
        mesh.relays[relay_id].extra_config = f'[auth]\ndeny_list = "{write_file(mesh, "deny.toml", "")}"'
    a, b, e, f, _ = mesh.start_relays()
    subscriber, publisher = Subscriber(mesh, [e, f], "/league"), Publisher(mesh, [a, b])
    time.sleep(1)
    publication = publisher.start_track(TRACK, group_frames=get_option("group", 5))
    time.sleep(2)
    set_deny_list(mesh, f'prefixes = ["/league/match-{18 if IS_CONTROL else 17}"]')
    time.sleep(2)
    set_deny_list(mesh, "")
    time.sleep(1)
    first_index = len(publication.frame_times)
    wait_until(lambda: any(event.get("index", 0) >= first_index for event in list(subscriber.events)), "the track runs again")
    time.sleep(get_option("delay", 5.0) - 1)
    relay = e if get_option("relay", "origin") == "edge" else a
    print(f"{time.monotonic() - mesh.start_s:7.2f} s fault of relay {relay.id}")
    {"pause": relay.pause_process, "kill": relay.kill_process, "drain": relay.process.terminate}[get_option("fault", "pause")]()
    time.sleep(get_option("tail", 4.0))
    publisher.close_input()
    status = publisher.process.wait(30)
    time.sleep(3)
    subscriber.print_notices()
    delivered = History(subscriber, [publication]).delivered[publication.id]
    missing = sorted(set(range(first_index, len(publication.frame_times))) - delivered)
    return not missing, f"frames lost after the lift: {format_ranges(missing)}; `pub` exited with {status}"


run_case(run_failover)
