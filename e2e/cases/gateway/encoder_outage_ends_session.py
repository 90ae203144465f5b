"""An outage of the encoder's uplink that ends its QUIC session, but is within retention, must lose no frame.

The encoder changes its catalog twice during the outage, as `moq import` does, and then reconnects. `control` has no outage.
"""

import time

from gateway_helpers import Camera, MoqClient, Proxy, format_ranges, get_option, has_argument, run_main, start_two_sites


def run_case():
    ingest, egress = start_two_sites()
    uplink = Proxy(ingest)
    camera = Camera(MoqClient(uplink, "publisher", hop=7))
    viewer = MoqClient(egress)
    time.sleep(1)
    viewer.request_track("catalog.json")
    request_ids = {track: viewer.request_track(track, max_age_ms=20_000) for track in ("video", "audio")}
    time.sleep(4)

    uplink.is_cut = not has_argument("control")
    for _ in range(2):
        time.sleep(get_option("outage", 10.0) / 2)
        camera.write_catalog(None)
    uplink.is_cut = False
    time.sleep(8)

    figures, has_passed = [], True
    for (track, request_id), group_frames in zip(request_ids.items(), (30, 1), strict=True):
        positions = (payload.split()[2:] for payload in viewer.get_payloads(request_id))
        indexes = sorted(int(group) * group_frames + int(index) for group, index in positions)
        has_passed &= indexes == list(range(indexes[0], indexes[-1] + 1)) and indexes[-1] > 18 * 30
        figures.append(f"{track} frames {format_ranges(indexes)}")
    return has_passed, ", ".join(figures)


run_main(run_case)
