"""M6, M8: a track that no catalog names is requested only from the encoders that are present at its first viewer's request.

`main`: a main encoder joins while the viewer has the backup. `backup`: a backup joins, and then the main encoder stalls.
`drain`: the gateway of the encoder and the viewer drains, and the encoder has the longer round trip.
`control` names the track in `--track`. With `catalog`, the broadcast has a catalog, which does not name the track.
"""
import time

from gateway_helpers import (
    Camera,
    Gateway,
    MoqClient,
    Proxy,
    Relay,
    format_ranges,
    get_option,
    get_time_s,
    has_argument,
    run_main,
    wait_until,
)


class PlainCamera(Camera):
    def send_command(self, command_type, **fields):
        if has_argument("catalog") or fields.get("track") != "catalog.json":
            super().send_command(command_type, **fields)


def start_camera(endpoint, label, priority):
    tracks = {"data": 30} | ({"video": 30} if has_argument("catalog") else {})
    return PlainCamera(MoqClient(endpoint, "publisher", target=f"?source_priority={priority}"), label, tracks=tracks)


def run_case():
    relay = Relay("relay").wait_until_ready()
    flags = ["--drain-timeout", "10s"] + ["--track", "data"] * has_argument("control")
    gateway, next_gateway = Gateway("first", [relay], flags), Gateway("next", [relay], flags)
    encoder_link, viewer_link = Proxy(gateway, udp_rtt_s=get_option("rtt", 0.04)), Proxy(gateway)
    first_camera = start_camera(encoder_link, *(("backup", 100) if has_argument("main") else ("main", 200)))
    time.sleep(2)
    viewer = MoqClient(viewer_link)
    viewer.request_track("data", max_age_ms=10000)
    viewer.on_event = lambda event: event["event"] == "retracted" and viewer.request_track("data", max_age_ms=10000)
    wait_until(lambda: viewer.get_events("frame"), "the first frame")
    time.sleep(2)
    expected_label = "backup" if has_argument("backup") else "main"
    if has_argument("main"):
        start_camera(gateway, "main", 200)
    elif has_argument("backup"):
        start_camera(gateway, "backup", 100)
        time.sleep(3)
        first_camera.is_paused = True
    else:
        encoder_link.target = viewer_link.target = next_gateway
        gateway.process.terminate()
    time.sleep(15)
    viewer.print_notices()
    frames = viewer.get_events("frame")
    labels = {event["payload"].split()[0] for event in frames if event["time_s"] > get_time_s() - 3}
    silence_s = get_time_s() - frames[-1]["time_s"]
    positions = [event["payload"].split()[2:] for event in frames if event["payload"].startswith(expected_label)]
    indexes = sorted(int(group) * 30 + int(index) for group, index in positions)
    is_complete = bool(indexes) and indexes == list(range(indexes[0], indexes[-1] + 1))
    return labels == {expected_label} and is_complete, (
        f"frames of {expected_label}: {format_ranges(indexes)}; the last 3 s are from {sorted(labels)}; last frame {silence_s:.1f} s ago")


run_main(run_case)
