"""S18, M16: after a denial is lifted, a broadcast's live tracks "start again at their newest group", so it plays again.

Usage: lifted_denial_loses_catalog.py [control] [shared] [delay=SECONDS]

`ffmpeg | moq import ts` publishes through a gateway, whose deny list covers the match for 3 s. With `shared`, the relay has the same list.
`delay` seconds after the lift, `moq export ts` starts at a second gateway. `control` denies the match only at the relay.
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
    source, flags = encode_source("source.ts", duration_s=90), ["--deny-list", "deny.toml"]
    set_deny_list([], "")
    relay = Relay("venue", flags=flags).wait_until_ready()
    ingest, egress = Gateway("ingest", [relay], flags), Gateway("egress", [relay])
    encoder = start_encoder(ingest, "source.ts")
    time.sleep(2)
    first_viewer = Exporter(egress)
    time.sleep(3)
    assert first_viewer.get_indexes(source), "the broadcast did not play before the denial"
    servers = [relay] if has_argument("control") else [ingest, relay] if has_argument("shared") else [ingest]
    set_deny_list(servers, 'prefixes = ["/match"]')
    time.sleep(3)
    set_deny_list(servers, "")
    time.sleep(get_option("delay", 5.0))
    viewer = Exporter(egress)
    time.sleep(8)
    assert encoder.poll() is None, "the encoder has exited"
    frame_count = len(viewer.get_indexes(source))
    print(Path("export.log").read_text()[-300:])
    return frame_count > 100, f"a viewer after the lift got {frame_count} frames in 8 s; its exit status is {viewer.process.poll()}"


run_main(run_denial)
