"""A `pub` that has been running for longer begins a sibling of a viewed `pub` track. Then the viewer's gateway drains (M8).

No track and no gateway restarts. The subscription must continue. `control`: the sibling's `pub` is the newer one.
"""
import time

from gateway_helpers import Gateway, MoqClient, NativePublisher, Proxy, Relay, has_argument, run_main, start_thread


def write_frames(publisher, track):
    for index in range(1000):
        publisher.write_frame(track, str(index), index % 10 == 0)
        time.sleep(0.05)


def run_case():
    relay = Relay("relay").wait_until_ready()
    first, second = (Gateway(name, [relay], ["--drain-timeout=3s"]) for name in ("first", "second"))
    scoreboard = None
    if not has_argument("control"):
        scoreboard = NativePublisher(relay)
        start_thread(write_frames, scoreboard, "/other-match/score")
    time.sleep(1)
    start_thread(write_frames, NativePublisher(relay), "/match/camera")
    proxy = Proxy(first)
    viewer = MoqClient(proxy)
    time.sleep(1)
    request_id = viewer.request_track("camera", "match", max_age_ms=5000)
    time.sleep(2)
    start_thread(write_frames, scoreboard or NativePublisher(relay), "/match/score")
    time.sleep(3)
    assert len(viewer.get_payloads(request_id)) > 40, "too few frames before the drain"
    proxy.target = second
    first.process.terminate()
    time.sleep(5)
    frame_count = len(viewer.get_payloads(request_id))
    time.sleep(2)
    frame_count = len(viewer.get_payloads(request_id)) - frame_count
    viewer.print_notices()
    errors = [event["error"] for event in viewer.get_events("track_error", id=request_id)]
    return frame_count > 20 and not errors, f"{frame_count} frames in 2 s after the drain, errors {errors}"


run_main(run_case)
