"""M8: viewers keep their subscriptions when the encoder's gateway drains.

The RTMP recipe runs. Its ffmpeg is restarted once, so `moq import` retracts the broadcast and announces it again. Then
`moq export` starts, and the encoder's gateway drains. `control` does not restart ffmpeg.
"""
import time

from gateway_helpers import (
    Exporter,
    Gateway,
    Proxy,
    Relay,
    allocate_address,
    encode_source,
    format_moq_command,
    format_ranges,
    has_argument,
    run_main,
    start_process,
)


def run_case():
    source = encode_source("in.ts")
    relay = Relay("relay").wait_until_ready()
    old_gateway, new_gateway, egress = (Gateway(name, [relay], ["--drain-timeout", "10s"]) for name in ("old", "new", "egress"))
    load_balancer, rtmp_address = Proxy(old_gateway), allocate_address()
    start_process("import", format_moq_command(load_balancer, f"import rtmp --listen {rtmp_address}"))
    command = f"ffmpeg -nostdin -v error -re -i in.ts -c copy -f flv rtmp://{rtmp_address}/live/cam".split()
    time.sleep(1)
    ffmpeg = start_process("ffmpeg", command)
    time.sleep(3)
    if not has_argument("control"):
        ffmpeg.terminate()
        time.sleep(2)
        start_process("ffmpeg", command)
    time.sleep(15)
    exporter = Exporter(egress)
    time.sleep(4)
    assert exporter.get_indexes(source), "the viewer has no frame before the drain"
    load_balancer.target = new_gateway
    old_gateway.process.terminate()
    time.sleep(5)
    status = exporter.process.poll()
    return status is None, f"exit status of `moq export`: {status}; frames {format_ranges(exporter.get_indexes(source))}"


run_main(run_case)
