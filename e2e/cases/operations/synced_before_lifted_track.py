"""C15, G4: soon after a lifted denial, a live track starts at its open group, and before `synced`.

Usage: synced_before_lifted_track.py [control] [uplink=MS] [rewind] [delay=SECONDS]

pub - a - e - sub. The edge e denies the match for 1 s. `delay` seconds after the lift, its first subscriber adds the match.
`control` denies another match.
"""

import time

from common import IS_CONTROL, Proxy, Publisher, Subscriber, run_case
from gateway_helpers import get_option, has_argument
from secured import write_file


def run_denial(mesh):
    mesh.add_link("ea", rtt_ms=20)
    mesh.get_relay("e").extra_config = f'[auth]\ndeny_list = "{write_file(mesh, "deny.toml", "")}"'
    origin, edge = mesh.start_relays()
    publisher = Publisher(mesh, [Proxy(mesh, origin.address, rtt_ms=get_option("uplink", 40))])
    publication = publisher.start_track("/league/match-17/video")
    time.sleep(2)
    for text, duration_s in ((f'prefixes = ["/league/match-{18 if IS_CONTROL else 17}"]', 1), ("", get_option("delay", 3.0))):
        write_file(mesh, "deny.toml", text)
        edge.reload_config()
        time.sleep(duration_s)
    newest_index = len(publication.frame_times)
    subscriber = Subscriber(mesh, [edge], "/league", *["--rewind", "2s"] * has_argument("rewind"))
    time.sleep(2)
    kinds = [event["event"] for event in subscriber.notices]
    first_index = next(event["index"] for event in subscriber.events if "index" in event)
    has_held = kinds.index("track_started") < kinds.index("synced") and (has_argument("rewind") or first_index > newest_index - 45)
    return has_held, f"events: {kinds}; first frame {first_index}, newest at the request {newest_index}"


run_case(run_denial)
