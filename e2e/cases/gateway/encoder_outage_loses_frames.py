"""B8, G1, G2, G3: a break of the encoder's uplink that is shorter than retention (10 s) must lose no frame.

All packets between the encoder and its gateway are lost for `outage` seconds. The session survives, the encoder caches
30 s, and the viewer accepts 20 s of lag. `control` has an outage of 4 s. `stock` uses moq-relay.
"""

import time

from gateway_helpers import Camera, MoqClient, Proxy, get_option, get_time_s, has_argument, run_main, start_two_sites


def run_case():
    ingest, egress = start_two_sites()
    uplink = Proxy(ingest)
    camera = Camera(MoqClient(uplink, "publisher"))
    viewer = MoqClient(egress)
    time.sleep(1)
    request_ids = {track: viewer.request_track(track, max_age_ms=20_000) for track in ("video", "audio")}
    time.sleep(4)

    start_s, outage_s = get_time_s(), 4.0 if has_argument("control") else get_option("outage", 7.5)
    uplink.is_cut = True
    time.sleep(outage_s)
    uplink.is_cut, end_s = False, get_time_s()
    time.sleep(10)

    assert not viewer.get_events("retracted"), "the encoder's session did not survive the outage"
    figures, lost_count = [], 0
    for track, request_id in request_ids.items():
        sent = {payload for payload, time_s in dict(camera.sent_times).items() if start_s < time_s < end_s and track in payload}
        missing = sent - set(viewer.get_payloads(request_id))
        lost_count += len(missing)
        figures.append(f"{len(missing)} of {len(sent)} {track} frames")
    return lost_count == 0, f"an outage of {outage_s} s lost {' and '.join(figures)}"


run_main(run_case)
