"""M8, B8: an encoder moves at a drain, and its old session closes soon after the new one is established.

By default the second gateway drains too, `delay` seconds after the first, so the stock client closes its first session.
With `drain_timeout=500ms single`, only the first gateway drains. `control` is one drain of 10 s.
`group_frames` is the length of a video group, and `version` is the encoder's.
"""
import time

from gateway_helpers import Camera, Gateway, MoqClient, Proxy, Relay, format_ranges, get_option, has_argument, run_main, wait_until


def run_case():
    venue = Relay("venue")
    edge = Relay("edge", [venue]).wait_until_ready()
    flags, group_frames = ["--drain-timeout", get_option("drain_timeout", "10s")], get_option("group_frames", 60)
    gateways = [Gateway(name, [venue], flags) for name in ("first", "second", "third")]
    load_balancer = Proxy(gateways[0], udp_rtt_s=get_option("rtt", 0.0))
    Camera(MoqClient(load_balancer, "publisher", get_option("version", "-")), tracks={"video": group_frames, "audio": 1})
    viewer = MoqClient(Gateway("egress", [edge]))
    request_ids = [viewer.request_track(name, max_age_ms=10000) for name in ("catalog.json", "video", "audio")]
    wait_until(lambda: "main video 2 2" in viewer.get_payloads(request_ids[1]), "the start of group 2", 30)
    load_balancer.target = gateways[1]
    gateways[0].process.terminate()
    if not has_argument("control") and not has_argument("single"):
        time.sleep(get_option("delay", 0.3))
        load_balancer.target = gateways[2]
        gateways[1].process.terminate()
    time.sleep(14)
    viewer.print_notices()
    rows = [[payload.split() for payload in viewer.get_payloads(request_id)] for request_id in request_ids[1:]]
    ranges = [format_ranges(sorted(int(row[2]) * size + int(row[3]) for row in track)) for track, size in zip(rows, (group_frames, 1))]
    return "," not in "".join(ranges) and not viewer.get_events("track_error"), f"video {ranges[0]}, audio {ranges[1]}"


run_main(run_case)
