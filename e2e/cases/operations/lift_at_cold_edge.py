"""S17, S18: an edge that did not carry a track at a lift delivers nothing of the period that it denied.

Usage: lift_at_cold_edge.py [control] [mode=break|move|fetch] [rtt=MS]

pub - a - e - sub. The edges e and f deny the track for 3 s. With `break`, the subscriber's link is down from 1 s before until 1 s after that.
`move` is the same, but the subscriber is on f before the break.
With `fetch`, nobody subscribes until after the lift, and a denied group is then fetched. `control` adds a viewer that keeps the track at e.
"""

import time

from common import IS_CONTROL, History, Proxy, Publisher, Subscriber, run_case, wait_until
from gateway_helpers import format_ranges, get_option
from secured import write_file

TRACK, GROUP_FRAMES = "/league/match-17/video", 5


def run_denial(mesh):
    mesh.add_link("ea", rtt_ms=get_option("rtt", 40))
    mesh.add_link("fa", rtt_ms=get_option("rtt", 40))
    for relay_id in "ef":
        mesh.get_relay(relay_id).extra_config = f'[auth]\ndeny_list = "{write_file(mesh, "deny.toml", "")}"'
    origin, edge, other_edge = mesh.start_relays()
    mode = get_option("mode", "break")
    link, is_fetch = Proxy(mesh, (other_edge if mode == "move" else edge).address), mode == "fetch"
    subscriber = Subscriber(mesh, [link], "/other" if is_fetch else "/league")
    if IS_CONTROL:
        Subscriber(mesh, [edge], "/league")
    publisher = Publisher(mesh, [Proxy(mesh, origin.address, rtt_ms=get_option("uplink", 40))])
    time.sleep(1)
    publication = publisher.start_track(TRACK, group_frames=GROUP_FRAMES)
    time.sleep(2)
    if not is_fetch:
        link.close_port()
        link.reset_connections()
    time.sleep(1)
    write_file(mesh, "deny.toml", 'prefixes = ["/league/match-17"]')
    edge.reload_config()
    other_edge.reload_config()
    first_index = len(publication.frame_times) + GROUP_FRAMES
    time.sleep(get_option("duration", 3.0))
    end_index = (len(publication.frame_times) // GROUP_FRAMES - 1) * GROUP_FRAMES
    write_file(mesh, "deny.toml", "")
    edge.reload_config()
    other_edge.reload_config()
    time.sleep(1)
    if is_fetch:
        group = first_index // GROUP_FRAMES + 2
        subscriber.set_interest("/league")
        wait_until(lambda: subscriber.get_notices("track_started"), "the track starts")
        epoch = subscriber.get_notices("track_started")[0]["epoch"]
        subscriber.send_command(type="fetch", track=TRACK, epoch=epoch, group=group)
        time.sleep(2)
        count, failures = len(subscriber.get_notices("fetched")), subscriber.get_notices("fetch_failed")
        return count == 0, f"{count} groups of the denied period were fetched; {[event['reason'] for event in failures]}"
    link.target_address = edge.address
    link.open_port()
    time.sleep(4)
    subscriber.print_notices()
    delivered = History(subscriber, [publication]).delivered[publication.id]
    assert max(delivered) > end_index, "the track did not start again"
    leaked = sorted(delivered & set(range(first_index, end_index)))
    return not leaked, f"{len(leaked)} frames of the denied period were delivered: {format_ranges(leaked)}"


run_case(run_denial)
