"""gateway.md: timestamps are carried unchanged. A moq-transport encoder has a 100 ms round trip, so its first groups are fetched.

A viewer that waits for the broadcast must get the encoder's timestamps, and every later group. `control` uses moq-lite.
`max_error_ms` is the tolerance.
"""
import time

from gateway_helpers import Camera, MoqClient, Proxy, format_ranges, get_option, has_argument, run_main, start_two_sites, wait_until


def run_case():
    ingest, egress = start_two_sites()
    viewer = MoqClient(egress)
    request_id = viewer.request_track("audio", max_age_ms=10000)
    version, units_per_ms = ("moq-lite-06", 1) if has_argument("control") else ("moq-transport-22", 1000)
    Camera(MoqClient(Proxy(ingest, udp_rtt_s=0.1), "publisher", version))
    wait_until(lambda: viewer.get_payloads(request_id), "the first frame", 60)
    time.sleep(4)
    frames = viewer.get_events("frame", id=request_id)
    groups = format_ranges(sorted(frame["group"] for frame in frames))
    max_error_ms = max(abs(frame["timestamp"] // units_per_ms - frame["group"] * 1000 // 30) for frame in frames)
    return max_error_ms <= get_option("max_error_ms", 0) and "," not in groups, f"audio groups {groups}; a timestamp is off by {max_error_ms} ms"


run_main(run_case)
