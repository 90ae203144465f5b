"""B8, M6, M17: with the SRT recipe, ffmpeg is restarted after `moq import srt` has moved at a drain.

`moq export ts --linger 20s` must play the second run from its first 3 s. `control` has no drain.
"""
import time

from gateway_helpers import (
    Exporter,
    Gateway,
    MoqClient,
    Proxy,
    Relay,
    allocate_address,
    encode_source,
    format_moq_command,
    format_ranges,
    get_option,
    get_time_s,
    has_argument,
    run_main,
    start_process,
)


def run_case():
    sources = [encode_source(f"{seed}.ts", seed, 30) for seed in (1, 2)]
    relay = Relay("relay").wait_until_ready()
    first, second, egress = (Gateway(name, [relay], ["--drain-timeout", "2s"]) for name in ("first", "second", "egress"))
    load_balancer, srt_address = Proxy(first), allocate_address()
    start_process("import", format_moq_command(load_balancer, f"import srt --listen {srt_address}"))
    time.sleep(1)

    def start_ffmpeg(path):
        output = f"-c copy -f mpegts -pes_payload_size 0 srt://{srt_address}?streamid=cam"
        return start_process("ffmpeg", f"ffmpeg -nostdin -v error -re -i {path} {output}".split())

    ffmpeg = start_ffmpeg("1.ts")
    time.sleep(2)
    exporter, viewer = Exporter(egress, "--linger 20s"), MoqClient(egress)
    viewer.request_track("catalog.json")
    time.sleep(2)
    if not has_argument("control"):
        load_balancer.target = second
        first.process.terminate()
    time.sleep(get_option("delay", 5.0))
    ffmpeg.kill()
    print(f"restart at {get_time_s():.1f} s")
    start_ffmpeg("2.ts")
    time.sleep(13)
    viewer.print_notices()
    first_run, second_run = (exporter.get_indexes(source) for source in sources)
    figure = f"first run {format_ranges(first_run)}; second run {format_ranges(second_run)}; exit status {exporter.process.poll()}"
    return bool(second_run) and second_run[0] < 90, figure


run_main(run_case)
