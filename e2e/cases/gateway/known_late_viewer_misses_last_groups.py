"""B8, B11: a track that ends cleanly has delivered every group to a viewer that lags by less than its max age.

The viewer's link is cut from 2 s before the encoder ends its tracks until 4 s after. `control` has no cut. `stock` uses moq-relay.
"""

import time

from gateway_helpers import Camera, MoqClient, Proxy, get_time_s, has_argument, run_main, start_two_sites


def run_case():
    ingest, egress = start_two_sites()
    downlink = Proxy(egress)
    camera, viewer = Camera(MoqClient(ingest, "publisher"), padding=2000), MoqClient(downlink)
    time.sleep(1)
    request_ids = {track: viewer.request_track(track, max_age_ms=20_000) for track in ("video", "audio")}
    time.sleep(3)

    downlink.is_cut, start_s = not has_argument("control"), get_time_s()
    time.sleep(2)
    for track in request_ids:
        camera.end_track(track)
    time.sleep(4)
    downlink.is_cut = False
    time.sleep(8)

    figures, lost_count = [], 0
    for track, request_id in request_ids.items():
        sent = {payload for payload, time_s in camera.sent_times.items() if time_s > start_s and track in payload}
        missing = sent - set(viewer.get_payloads(request_id))
        lost_count += len(missing)
        figures.append(f"{len(missing)} of {len(sent)} {track} frames (clean end {bool(viewer.get_events('track_end', id=request_id))})")
    return lost_count == 0, f"lost {' and '.join(figures)}"


run_main(run_case)
