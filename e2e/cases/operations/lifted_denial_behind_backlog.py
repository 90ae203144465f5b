"""Lifting a denial must deliver no group of the denied period, also while the denying relay is behind its upstream (S18).

Usage: lifted_denial_behind_backlog.py [control] [relay=edge|origin] [fault=slow|cut]

pub - a - e - sub. The edge e, or the origin a, denies the track. `slow` limits that relay's upstream link to a quarter of the track's
rate for the last 6 s of the denial, and `cut` silences it for the last 1.5 s. The link recovers just after the lift. `control` has no fault.
"""

import time

from common import IS_CONTROL, History, Proxy, Publisher, Subscriber, run_case
from gateway_helpers import format_ranges, get_option
from secured import write_file

GROUP_FRAMES, FRAME_BYTES, FULL_MBIT_S = 10, 4000, 100


def run_denial(mesh):
    edge_link = mesh.add_link("ea", mbit_s=FULL_MBIT_S)
    is_edge = get_option("relay", "edge") == "edge"
    relay = mesh.get_relay("e" if is_edge else "a")
    relay.extra_config = f'[auth]\ndeny_list = "{write_file(mesh, "deny.toml", "")}"'
    origin, edge = mesh.start_relays()
    uplink = Proxy(mesh, origin.address, mbit_s=FULL_MBIT_S)
    link = edge_link if is_edge else uplink
    subscriber, publisher = Subscriber(mesh, [edge], "/league"), Publisher(mesh, [uplink])
    time.sleep(1)
    publication = publisher.start_track("/league/match-17/video", group_frames=GROUP_FRAMES, frame_bytes=FRAME_BYTES)
    time.sleep(1)
    write_file(mesh, "deny.toml", 'prefixes = ["/league/match-17"]')
    relay.reload_config()
    time.sleep(1)
    first_index = len(publication.frame_times)
    if IS_CONTROL:
        time.sleep(6)
    elif get_option("fault", "slow") == "slow":
        link.mbit_s = 0.24
        time.sleep(6)
    else:
        link.cut_link()
        time.sleep(1.5)
    # One group before the newest is allowed too, for the delay of the signal.
    end_index = (len(publication.frame_times) // GROUP_FRAMES - 1) * GROUP_FRAMES
    write_file(mesh, "deny.toml", "")
    relay.reload_config()
    time.sleep(0.2)
    link.mbit_s = FULL_MBIT_S
    link.heal_link()
    time.sleep(4)
    subscriber.print_notices()
    delivered = History(subscriber, [publication]).delivered[publication.id]
    assert max(delivered) > end_index, "the track did not start again"
    leaked = sorted(delivered & set(range(first_index, end_index)))
    return not leaked, f"{len(leaked)} frames of the denied period were delivered: {format_ranges(leaked)}"


run_case(run_denial)
