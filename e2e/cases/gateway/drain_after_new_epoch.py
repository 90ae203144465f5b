"""A viewed `pub` track starts a new epoch. 4 s later the viewer's gateway drains to another one (M8).

The subscription to the second epoch must continue through the drain. `control`: the track has only one epoch.
`two_publishers`: it has one epoch, and another `pub` begins a sibling track after the viewer has joined.
The second gateway then restarts, as in a rolling restart. `sibling`: a viewed sibling restarts instead of the track.
`older_publisher` is like `two_publishers`, but the other `pub` has started first, in another broadcast.
`version=` is the viewer's.
"""
import time

from gateway_helpers import Gateway, MoqClient, NativePublisher, Proxy, Relay, get_option, has_argument, run_main, start_thread

TRACK = "/match/replay"
HAS_TWO_PUBLISHERS = has_argument("two_publishers") or has_argument("older_publisher") and not has_argument("control")


def write_frames(publisher, track):
    for index in range(1000):
        if index == 60 and (track != TRACK) == has_argument("sibling") and not has_argument("control") and not HAS_TWO_PUBLISHERS:
            publisher.send_command("end", track=track)
        publisher.write_frame(track, str(index), index % 10 == 0)
        time.sleep(0.05)


def run_case():
    relay = Relay("relay").wait_until_ready()
    first, second = (Gateway(name, [relay], ["--drain-timeout=3s"]) for name in ("first", "second"))
    proxy = Proxy(first)
    viewer = MoqClient(proxy, version=get_option("version", "-"))
    viewer.on_event = lambda event: (
        event["event"] == "announced" and event["broadcast"] == "match" and viewer.request_track("replay", "match", max_age_ms=5000)
    )
    older_publisher = NativePublisher(relay) if has_argument("older_publisher") else None
    if older_publisher:
        older_publisher.write_frame("/other/clock", "0", True)
        time.sleep(1)
    publisher = NativePublisher(relay)
    start_thread(write_frames, publisher, TRACK)
    if has_argument("sibling"):
        start_thread(write_frames, publisher, "/match/clock")
        time.sleep(1)
        viewer.on_event = None
        MoqClient(proxy).request_track("clock", "match")
    time.sleep(3)
    if HAS_TWO_PUBLISHERS:
        start_thread(write_frames, older_publisher or NativePublisher(relay), "/match/clock")
        second.stop_server()
        second.start_server().wait_until_ready()
    time.sleep(4)
    viewer.on_event, request_id = None, viewer.request_count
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
