"""M8, "An encoder keeps its rank when it moves": the ingest gateways have `--prefix /returns`, so they do not list the broadcast.

Two encoders have one priority, so the later one is on air. The standby's gateway drains.
`on_air`: the only encoder's gateway drains instead, over a path with `rtt` seconds. `control` omits `--prefix`.
"""
import time

from gateway_helpers import Camera, Gateway, MoqClient, Proxy, Relay, format_ranges, get_option, has_argument, run_main


def run_case():
    venue = Relay("venue")
    edge = Relay("edge", [venue]).wait_until_ready()
    flags = ["--drain-timeout", "10s"] + ["--prefix", "/returns"] * (not has_argument("control"))
    old_gateway, new_gateway, other_gateway = (Gateway(name, [venue], flags) for name in ("old", "new", "other"))
    load_balancer = Proxy(old_gateway, udp_rtt_s=get_option("rtt", 0.0))
    Camera(MoqClient(load_balancer, "publisher"), "on-air" if has_argument("on_air") else "standby")
    time.sleep(2)
    if not has_argument("on_air"):
        Camera(MoqClient(other_gateway, "publisher"), "on-air")
    time.sleep(2)
    viewer = MoqClient(Gateway("egress", [edge]))
    request_ids = [viewer.request_track(name, max_age_ms=5000) for name in ("catalog.json", "video", "audio")]
    time.sleep(2 + get_option("phase", 0.0))
    load_balancer.target = new_gateway
    old_gateway.process.terminate()
    time.sleep(5)
    request_id = viewer.request_track("video")
    time.sleep(1)
    labels = {payload.split()[0] for payload in viewer.get_payloads(request_id)}
    rows = [[payload.split() for payload in viewer.get_payloads(request_id)] for request_id in request_ids[1:]]
    ranges = [format_ranges(sorted(int(row[2]) * size + int(row[3]) for row in track)) for track, size in zip(rows, (30, 1))]
    retraction_count = len(viewer.get_events("retracted"))
    has_held = labels == {"on-air"} and not retraction_count and "," not in "".join(ranges)
    return has_held, f"{retraction_count} retractions; viewers now get {labels}; video {ranges[0]}, audio {ranges[1]}"


run_main(run_case)
