"""B8, M8: one stock `moq` process imports its own broadcast and exports another, and its gateway drains.

Another viewer of the exported broadcast, on a third gateway, must keep its subscriptions, and lose no frame.
`control` replaces that process with a plain exporter. `version` is its protocol version.
"""
import json
import subprocess
import time

from gateway_helpers import (
    BROADCAST,
    Exporter,
    Gateway,
    MoqClient,
    Proxy,
    Relay,
    encode_source,
    format_moq_command,
    format_ranges,
    get_option,
    get_url_text,
    has_argument,
    run_main,
    start_encoder,
    start_process,
    wait_until,
)


def run_case():
    source, version = encode_source("source.ts", duration_s=35), get_option("version", "")
    relay = Relay("relay").wait_until_ready()
    venue, first, second = (Gateway(name, [relay], ["--drain-timeout", "5s"]) for name in ("venue", "first", "second"))
    load_balancer, viewer = Proxy(first), MoqClient(venue)
    start_encoder(venue, "source.ts")
    exporter = Exporter(venue)
    wait_until(lambda: viewer.get_events("announced"), "the broadcast is announced")
    command = "ffmpeg -nostdin -v error -re -i source.ts -c copy -flush_packets 1 -f mpegts -pes_payload_size 0 -muxdelay 0 -"
    playback = start_process("ffmpeg", command.split(), stdout=subprocess.PIPE)
    stages = f"export --broadcast {BROADCAST} ts --linger 60s"
    stages = stages if has_argument("control") else f"import --broadcast return.hang ts -- {stages}"
    stages = f"--connect-version {version} {stages}" if version else stages
    start_process("both", format_moq_command(load_balancer, stages, broadcast=""), playback.stdout, subprocess.DEVNULL)
    time.sleep(5)
    wait_until(lambda: len(exporter.get_indexes(source)) > 60, "the exporter has 60 frames")
    load_balancer.target = second
    first.process.terminate()
    names = set()
    for _ in range(120):
        time.sleep(0.1)
        sessions = json.loads(get_url_text(f"http://{second.admin_address}/v1/sessions") or "[]")
        names |= {name for session in sessions for name in session["broadcasts"]}
    retraction_count, silence_s = len(viewer.get_events("retracted", broadcast=BROADCAST)), exporter.get_longest_silence_s()
    figure = f"its next session publishes {sorted(names)}; {retraction_count} retractions; export status {exporter.process.poll()}"
    figure += f", frames {format_ranges(exporter.get_indexes(source))}, longest silence {silence_s:.1f} s"
    return not retraction_count and exporter.process.poll() is None and silence_s < 2, figure


run_main(run_case)
