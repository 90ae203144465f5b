"""B11, G12: the encoder's only relay dies, and a moq-transport viewer's tracks are lost. They must not end cleanly.

`moq export ts` must exit with an error, as it does on moq-lite, which `control` uses. `fault=gateway` kills the encoder's
gateway instead, and `fault=stop` stops it with SIGINT. `version` selects the viewers' protocol version.
"""
import signal
import time

from gateway_helpers import (
    Exporter,
    Gateway,
    MoqClient,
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
    version = "moq-lite-06" if has_argument("control") else get_option("version", "moq-transport-19")
    source, fault = encode_source("source.ts", duration_s=50), get_option("fault", "relay")
    venue = Relay("venue")
    edge = Relay("edge", [venue])
    ingest, egress = (Gateway(f"gateway-{relay.name}", [relay.wait_until_ready()]) for relay in (venue, edge))
    exporter, viewer = Exporter(egress, flags=f"--connect-version {version}"), MoqClient(egress, version=version)
    viewer.request_track("catalog.json")
    encoder = start_encoder(ingest, "source.ts")
    wait_until(lambda: len(exporter.get_indexes(source)) > 60, "the exporter has 60 frames")
    (venue if fault == "relay" else ingest).stop_server(signal.SIGINT if fault == "stop" else signal.SIGKILL)
    wait_until(lambda: exporter.process.poll() is not None, "the exporter exits", 30)
    time.sleep(0.5)
    assert encoder.playback.poll() is None or encoder.poll(), "the encoder has reached the end of its input"
    ends = [event.get("error", "clean") for event in viewer.get_events("track_end") + viewer.get_events("track_error")]
    status, frames = exporter.process.returncode, format_ranges(exporter.get_indexes(source))
    return status != 0 and "clean" not in ends, f"export exits with {status} after frames {frames} of {len(source)}; catalog's end {ends}"


run_main(run_case)
