"""With the RTMP recipe, ffmpeg reconnects while the link of `moq import` to the gateway is broken for 1.5 s (M17, B8).

A viewer that starts afterwards must get the second stream at once, and nothing of the first. `control`: no break.
"""
import signal
import time

from gateway_helpers import (
    Exporter,
    Proxy,
    allocate_address,
    encode_source,
    format_moq_command,
    format_ranges,
    has_argument,
    run_main,
    start_process,
    start_two_sites,
)


def run_case():
    venue, edge = start_two_sites()
    sources = [encode_source(f"{seed}.ts", seed, 40) for seed in (1, 2)]
    address, proxy = allocate_address(), Proxy(venue, udp_rtt_s=0.02)
    start_process("import", format_moq_command(proxy, f"import rtmp --listen {address}"))
    time.sleep(1)

    def start_ffmpeg(seed):
        return start_process("ffmpeg", f"ffmpeg -nostdin -v error -re -i {seed}.ts -c copy -f flv rtmp://{address}/live/x".split())

    first = start_ffmpeg(1)
    time.sleep(20)
    proxy.is_cut = not has_argument("control")
    first.send_signal(signal.SIGINT)
    first.wait()
    start_ffmpeg(2)
    time.sleep(1.5)
    proxy.is_cut = False
    time.sleep(3)
    exporter = Exporter(edge)
    time.sleep(22)
    old_indexes, new_indexes = map(exporter.get_indexes, sources)
    has_held = not old_indexes and bool(new_indexes) and new_indexes[0] < 180
    return has_held, f"frames of the first stream: {format_ranges(old_indexes)}; of the second: {format_ranges(new_indexes)}"


run_main(run_case)
