"""M1, M6: one stock `moq` process imports its own broadcast and exports another, on moq-lite 05 (or `version=moq-lite-04`).

It announces the gateway's broadcasts back, and the gateway takes it for their encoder. A broadcast whose encoder has
ended must be retracted. `control` uses moq-lite 06.
"""
import json
import subprocess
import time

from gateway_helpers import (
    BROADCAST,
    Exporter,
    MoqClient,
    encode_source,
    format_moq_command,
    get_option,
    get_url_text,
    has_argument,
    poll_until,
    run_main,
    start_encoder,
    start_process,
    start_two_sites,
    wait_until,
)


def run_case():
    version = "moq-lite-06" if has_argument("control") else get_option("version", "moq-lite-05")
    source = encode_source("source.ts", duration_s=40)
    ingest, egress = start_two_sites()
    viewer, encoder = MoqClient(egress), start_encoder(ingest, "source.ts")
    wait_until(lambda: viewer.get_events("announced"), "the broadcast is announced")
    command = "ffmpeg -nostdin -v error -re -i source.ts -c copy -flush_packets 1 -f mpegts -pes_payload_size 0 -muxdelay 0 -"
    playback = start_process("ffmpeg", command.split(), stdout=subprocess.PIPE)
    stages = f"--connect-version {version} import --broadcast return.hang ts -- export --broadcast {BROADCAST} ts --linger 60s"
    start_process("both", format_moq_command(egress, stages, broadcast=""), playback.stdout, subprocess.DEVNULL)
    exporter = Exporter(ingest, broadcast="return.hang")
    time.sleep(6)
    sessions = json.loads(get_url_text(f"http://{egress.admin_address}/v1/sessions"))
    names = [name for session in sessions for name in session["broadcasts"]]
    assert exporter.get_indexes(source), "return.hang has no frame"
    assert not viewer.get_events("retracted", broadcast=BROADCAST), "the broadcast was retracted before its end"
    encoder.playback.terminate()
    wait_until(lambda: encoder.poll() is not None, "the encoder exits")
    is_retracted = poll_until(lambda: viewer.get_events("retracted", broadcast=BROADCAST), 20)
    late_viewer = MoqClient(egress)
    wait_until(lambda: late_viewer.get_events("announced", broadcast="return.hang"), "the late viewer has the announcements")
    time.sleep(1)
    is_announced = bool(late_viewer.get_events("announced", broadcast=BROADCAST))
    figure = f"its session publishes {names}; retracted within 20 s: {is_retracted}; announced to a new viewer: {is_announced}"
    return is_retracted and not is_announced, figure


run_main(run_case)
