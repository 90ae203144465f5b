"""A `pub` track has one group of 9,000 small frames (M12, G1). `control` writes 8,000."""
import time

from gateway_helpers import Gateway, MoqClient, NativePublisher, Relay, has_argument, run_main, wait_until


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
    return counts == [frame_count] * 2, f"the first and the late viewer have {counts} of {frame_count} frames"

run_main(run_case)
