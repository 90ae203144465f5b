"""G1, G2.2, M10: on a full link, low priorities lose groups first, also for tracks from a MoQ encoder.

A 3 Mbit/s link between the relays carries `video-high` (2 Mbit/s, priority 255) and three tracks of 1.5 Mbit/s and
priority 0. The viewer is behind a gateway. `control` publishes the same tracks and priorities with `trackmesh pub`.
"""

import time

from gateway_helpers import BROADCAST, FRAME_RATE, Camera, Gateway, MoqClient, NativePublisher, Proxy, Relay, has_argument, run_main

TRACKS = {"video-high": (255, 8300), "video-low1": (0, 6200), "video-low2": (0, 6200), "video-low3": (0, 6200)}
DURATION_S = 40


def run_case():
    venue = Relay("venue")
    edge = Relay("edge", [Proxy(venue, tcp_mbit_s=3)]).wait_until_ready()
    ingest, viewer = Gateway("ingest", [venue]), MoqClient(Gateway("egress", [edge]))
    is_native = has_argument("control")
    if is_native:
        publishers = {track: NativePublisher(venue, ["--priority", str(priority)]) for track, (priority, _) in TRACKS.items()}
    else:
        camera = Camera(MoqClient(ingest, "publisher"), tracks={}, catalog_extension={"video": {"renditions": dict.fromkeys(TRACKS, {})}})
        for track, (priority, _) in TRACKS.items():
            camera.send_command("track", track=track, priority=priority)

    start_s, request_ids = time.monotonic(), {}
    for tick in range((DURATION_S + 12) * FRAME_RATE):
        group, index = divmod(tick, FRAME_RATE)
        if tick == 3 * FRAME_RATE:
            request_ids = {track: viewer.request_track(track, max_age_ms=20_000) for track in TRACKS}
        for track, (_, frame_bytes) in TRACKS.items():
            if is_native:
                publishers[track].write_frame(f"/{BROADCAST}/{track}", " " * frame_bytes, index == 0)
                continue
            if index == 0:
                camera.send_command("group", track=track, group=group)
            camera.send_command("frame", track=track, group=group, timestamp=tick * 1000 // FRAME_RATE, padding=frame_bytes)
            if index == FRAME_RATE - 1:
                camera.send_command("end_group", track=track, group=group)
        time.sleep(max(0, start_s + tick / FRAME_RATE - time.monotonic()))

    expected = set(range(4, DURATION_S))
    lost_counts = {track: len(expected - {event["group"] for event in viewer.get_events("group_end", id=request_id)})
                   for track, request_id in request_ids.items()}
    return lost_counts["video-high"] == 0, f"of {len(expected)} groups, each track lost {lost_counts}"


run_main(run_case)
