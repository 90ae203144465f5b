"""M12, M1, B8: a track that the catalog names must reach viewers while the encoder sends it.

The encoder aborts its audio track and creates it again 200 ms later, with continuing group numbers and the same catalog.
`rewrite_catalog` also sends the catalog again. `control` has no abort. `stock` uses moq-relay.
"""

import time

from gateway_helpers import Camera, MoqClient, get_option, get_time_s, has_argument, run_main, start_two_sites


def run_case():
    ingest, egress = start_two_sites()
    camera = Camera(MoqClient(ingest, "publisher"))
    viewer = MoqClient(egress)
    time.sleep(1)
    viewer.request_track("audio", max_age_ms=2000)
    time.sleep(3)
    assert viewer.get_events("frame"), "no audio before the trigger"

    if not has_argument("control"):
        with camera.client.lock:
            next_group = camera.tracks["audio"][1]
            camera.end_track("audio", "abort_track")
        time.sleep(get_option("outage", 0.2))
        camera.add_track("audio", 1, next_group)
    time.sleep(2)
    if has_argument("rewrite_catalog"):
        camera.write_catalog()
    time.sleep(15)

    new_viewer = MoqClient(egress)
    new_viewer.request_track("audio")
    start_s = get_time_s()
    time.sleep(4)
    old_count, new_count = (sum(event["time_s"] > start_s for event in client.get_events("frame")) for client in (viewer, new_viewer))
    errors = [event["error"] for event in new_viewer.get_events("track_error")]
    return new_count > 60, f"17 s later, of 120 audio frames the first viewer got {old_count} and a new one {new_count}, errors {errors}"


run_main(run_case)
