"""gateway.md: timestamps are carried unchanged. A moq-transport encoder has a 100 ms round trip, so its first groups are fetched.

A viewer that waits for the broadcast must get the encoder's timestamps, and every later group. `control` uses moq-lite.
"""
import time

from gateway_helpers import Camera, MoqClient, Proxy, format_ranges, has_argument, run_main, start_two_sites, wait_until


def run_case():
    ingest, egress = start_two_sites()
    viewer = MoqClient(egress)
    request_id = viewer.request_track("audio", max_age_ms=10000)
    version = "moq-lite-06" if has_argument("control") else "moq-transport-22"
    Camera(MoqClient(Proxy(ingest, udp_rtt_s=0.1), "publisher", version))
    wait_until(lambda: viewer.get_payloads(request_id), "the first frame", 60)
    time.sleep(4)
    frames = viewer.get_events("frame", id=request_id)
    groups = format_ranges(sorted(frame["group"] for frame in frames))
    max_timestamp = max(frame["timestamp"] for frame in frames)
    return max_timestamp < 10**8 and "," not in groups, f"audio groups {groups}; the highest timestamp is {max_timestamp}"


run_main(run_case)
