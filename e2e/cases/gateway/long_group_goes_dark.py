"""A `pub` track has one group of 9,000 small frames (B11, M11). The MoQ libraries hold 8,192, so its viewer must get the abort
without another group, and both viewers the next group. `control` writes 8,000, all of which must arrive.
`whole` requires all 9,000 frames."""
import time

from gateway_helpers import Gateway, MoqClient, NativePublisher, Relay, has_argument, poll_until, run_main, wait_until


def run_case():
    relay = Relay("a").wait_until_ready()
    gateway, publisher = Gateway("gateway", [relay]), NativePublisher(relay)
    publisher.write_frame("/match/data/log", "0", True)
    viewer = MoqClient(gateway)
    request_id = viewer.request_track("log", "match/data", max_age_ms=30000)
    wait_until(lambda: viewer.get_payloads(request_id), "frame 0")
    frame_count = 8000 if has_argument("control") else 9000
    for index in range(1, frame_count):
        publisher.write_frame("/match/data/log", str(index), False)
        time.sleep(0.0003)
    late_viewer = MoqClient(gateway)
    late_id = late_viewer.request_track("log", "match/data", max_age_ms=30000)
    time.sleep(4)
    viewer.print_notices(), late_viewer.print_notices()
    counts = [len(viewer.get_payloads(request_id)), len(late_viewer.get_payloads(late_id))]
    is_aborted = bool(viewer.get_events("group_abort", id=request_id, group=0))
    publisher.write_frame("/match/data/log", "next", True)
    has_next = poll_until(lambda: "next" in viewer.get_payloads(request_id) and "next" in late_viewer.get_payloads(late_id), 5)
    requires_all = has_argument("control") or has_argument("whole")
    has_held = has_next and (counts == [frame_count] * 2 or is_aborted and counts[0] >= 8000 and not requires_all)
    return has_held, f"the first and the late viewer have {counts} of {frame_count} frames; abort: {is_aborted}; next group: {has_next}"

run_main(run_case)
