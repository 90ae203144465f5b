"""M8: a short drain of a moq-transport encoder's gateway loses no frame.

`ffmpeg | moq import ts` has a keyframe every 2 s and a round trip of 50 ms. Its gateway drains for `drain_timeout`.
`control` uses moq-lite 06.
"""
import time

from gateway_helpers import (
    Exporter,
    Gateway,
    MoqClient,
    Proxy,
    Relay,
    encode_source,
    format_ranges,
    get_option,
    has_argument,
    run_main,
    start_encoder,
    wait_until,
)


def run_case():
    source = encode_source("in.ts", duration_s=35, keyframe_interval_s=2)
    relay = Relay("relay").wait_until_ready()
    flags = ["--drain-timeout", get_option("drain_timeout", "500ms")]
    first, second, egress = (Gateway(name, [relay], flags) for name in ("first", "second", "egress"))
    load_balancer = Proxy(first, udp_rtt_s=get_option("rtt", 0.05))
    version = "moq-lite-06" if has_argument("control") else get_option("version", "moq-transport-17")
    start_encoder(load_balancer, "in.ts", flags=f"--connect-version {version}")
    time.sleep(2)
    exporter, viewer = Exporter(egress, "--max-age 5s"), MoqClient(egress)
    viewer.request_track("0.avc3")
    wait_until(lambda: viewer.get_events("group", group=4), "the start of group 4")
    load_balancer.target = second
    first.process.terminate()
    time.sleep(12)
    frames = format_ranges(exporter.get_indexes(source))
    return "," not in frames and exporter.process.poll() is None, f"frames {frames}; exit status {exporter.process.poll()}"


run_main(run_case)
