"""M1: a broadcast that its encoder retracts must no longer be announced or served to new viewers, as on moq-relay.

The encoder retracts the broadcast, and keeps its session and its track objects. `silent` also stops writing frames.
`control` ends the tracks as well. `stock` uses moq-relay.
"""

import time

from gateway_helpers import Camera, MoqClient, get_option, has_argument, run_main, start_two_sites, wait_until


def run_case():
    ingest, egress = start_two_sites()
    camera, observer = Camera(MoqClient(ingest, "publisher", version=get_option("version", "-"))), MoqClient(egress)
    wait_until(lambda: observer.get_events("announced"), "the announcement")
    time.sleep(3)

    camera.is_paused = has_argument("silent")
    camera.end_broadcast() if has_argument("control") else camera.send_command("retract")
    duration_s = get_option("duration", 35)
    time.sleep(duration_s)

    viewer = MoqClient(egress)
    video_id = viewer.request_track("video")
    time.sleep(3)
    is_announced, frame_count = bool(viewer.get_events("announced")), len(viewer.get_payloads(video_id))
    return not is_announced, f"{duration_s} s after the retraction: announced {is_announced}; a new viewer got {frame_count} frames in 3 s"


run_main(run_case)
