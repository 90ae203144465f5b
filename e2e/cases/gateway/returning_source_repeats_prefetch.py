"""M7: a returning source repeats no frame.

The main encoder pauses for 2.5 s and returns. Its frames are small (`padding` adds bytes). The viewer has a max age of 20 s
and subscribes again at each announcement. `control` has no pause.
"""

import time

from gateway_helpers import Camera, MoqClient, format_ranges, get_option, has_argument, run_main, start_two_sites


def run_case():
    ingest, egress = start_two_sites()
    main = Camera(MoqClient(ingest, "publisher", target="?source_priority=200"), padding=get_option("padding", 0))
    time.sleep(1)
    Camera(MoqClient(ingest, "publisher", target="?source_priority=100"), "backup")
    viewer = MoqClient(egress)

    def subscribe_tracks(event):
        if event["event"] == "announced":
            viewer.request_track("catalog.json")
            viewer.request_track("video", max_age_ms=20_000)

    viewer.on_event = subscribe_tracks
    time.sleep(20)
    main.is_paused = not has_argument("control")
    time.sleep(2.5)
    main.is_paused = False
    time.sleep(8)

    payloads = [event["payload"] for event in viewer.get_events("frame") if event["payload"].startswith("main video")]
    assert payloads, "no video frame"
    groups = [int(payload.split()[2]) for payload in payloads if payload.endswith(" 0")]
    repeat_count = len(payloads) - len(set(payloads))
    return repeat_count == 0, f"{repeat_count} frames arrived twice; the main's groups arrived as {format_ranges(groups)}"


run_main(run_case)
