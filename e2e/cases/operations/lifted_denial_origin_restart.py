"""After the origin has lifted a denial, "earlier groups stay withheld", also once it has been restarted (S18).

Usage: lifted_denial_origin_restart.py [control]

pub - a - e - sub. The origin a denies the track for 4 s. After the lift, it is killed and restarted. Then `sub --rewind 10s` starts at e.
`control` restarts nothing.
"""

import time

from common import IS_CONTROL, History, Publisher, Subscriber, run_case, wait_until
from gateway_helpers import format_ranges
from secured import write_file

GROUP_FRAMES = 10


def run_denial(mesh):
    mesh.get_relay("a").extra_config = f'[auth]\ndeny_list = "{write_file(mesh, "deny.toml", "")}"'
    origin, edge = mesh.start_relays("ea")
    publisher = Publisher(mesh, [origin])
    time.sleep(1)
    publication = publisher.start_track("/league/match-17/video", group_frames=GROUP_FRAMES)
    time.sleep(1)
    write_file(mesh, "deny.toml", 'prefixes = ["/league/match-17"]')
    origin.reload_config()
    time.sleep(0.3)
    first_index = len(publication.frame_times)
    time.sleep(4)
    end_index = (len(publication.frame_times) // GROUP_FRAMES - 1) * GROUP_FRAMES
    write_file(mesh, "deny.toml", "")
    origin.reload_config()
    time.sleep(1)
    if not IS_CONTROL:
        origin.kill_process()
        origin.start_process()
    wait_until(origin.is_ready, "the origin is ready")
    subscriber = Subscriber(mesh, [edge], "--rewind", "10s", "/league")
    time.sleep(2)
    delivered = History(subscriber, [publication]).delivered[publication.id]
    assert max(delivered) > end_index, "the track did not start"
    leaked = sorted(delivered & set(range(first_index, end_index)))
    return not leaked, f"{len(leaked)} frames of the denied period were delivered: {format_ranges(leaked)}"


run_case(run_denial)
