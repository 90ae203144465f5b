"""S18: a viewer that waits through a short denial plays again after the lift.

Usage: lift_ends_lingering_viewer.py [control] [duration=SECONDS] [deniers=ir]

`ffmpeg | moq import ts` publishes through the gateway i to the relay r, and `moq export ts --linger 60s` views at the gateway e.
The servers in `deniers` deny the match for `duration` seconds. `control` denies it at the relay alone.
"""

import signal
import time
from pathlib import Path

from gateway_helpers import Exporter, Gateway, Relay, encode_source, get_option, has_argument, run_main, start_encoder


def set_deny_list(servers, text):
    Path("deny.new").write_text(text)
    Path("deny.new").replace("deny.toml")
    for server in servers:
        server.process.send_signal(signal.SIGHUP)


def run_denial():
    source, flags = encode_source("source.ts", duration_s=35), ["--deny-list", "deny.toml"]
    set_deny_list([], "")
    relay = Relay("venue", flags=flags).wait_until_ready()
    servers = {"r": relay, "i": Gateway("ingest", [relay], flags), "e": Gateway("egress", [relay], flags)}
    start_encoder(servers["i"], "source.ts")
    time.sleep(2)
    viewer = Exporter(servers["e"], "--linger 60s")
    time.sleep(2)
    deniers = [servers[name] for name in ("r" if has_argument("control") else get_option("deniers", "ir"))]
    set_deny_list(deniers, 'prefixes = ["/match"]')
    time.sleep(get_option("duration", 0.3))
    set_deny_list(deniers, "")
    time.sleep(12)
    frame_count = len(viewer.get_indexes(source))
    time.sleep(3)
    frame_count = len(viewer.get_indexes(source)) - frame_count
    errors = [line for line in Path("export.log").read_text().splitlines() if line.startswith("Error")]
    return frame_count > 50, f"{frame_count} frames in 3 s after the lift; exit status {viewer.process.poll()} {errors}"


run_main(run_denial)
