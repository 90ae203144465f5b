"""M3: `--prefix` "Announces only broadcasts below these prefixes".

A gateway with `--prefix /public` has an encoder of `match/cam-1.hang`. `control` puts that encoder on another gateway.
"""

import time

from gateway_helpers import Camera, Gateway, MoqClient, Relay, has_argument, run_main


def run_case():
    relay = Relay("a").wait_until_ready()
    gateway, other_gateway = Gateway("gateway", [relay], ["--prefix", "/public"]), Gateway("other", [relay])
    Camera(MoqClient(other_gateway if has_argument("control") else gateway, "publisher"))
    viewer = MoqClient(gateway)
    request_id = viewer.request_track("catalog.json")
    time.sleep(15)
    names = [event["broadcast"] for event in viewer.get_events("announced")]
    answer_count = sum(event.get("id") == request_id for event in viewer.events)
    return not names, f"announced {names}; the catalog request had {answer_count} answers in 15 s"


run_main(run_case)
