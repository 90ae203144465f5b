"""B8, G1, M6: the end or switch of one broadcast must not stop the gateway's other broadcasts.

An encoder named `match` is connected and has no input yet. The unviewed broadcast `match/cam-1.hang` below that name
loses its main encoder, and a viewer tunes in to it just then. A viewer of the unrelated `studio/cam.hang` must continue.
`control` names the idle encoder `standby`. `stock` uses moq-relay. `name=` leaves out `--broadcast`.
`no_backup` and `no_viewer` leave those out. `viewer_leaves` stops the new viewer after 5 s.
"""

import signal
import subprocess
import threading
import time

from gateway_helpers import (
    FRAME_RATE,
    Exporter,
    encode_source,
    format_moq_command,
    get_option,
    get_url_text,
    has_argument,
    run_main,
    start_encoder,
    start_process,
    start_two_sites,
)


def run_case():
    source = encode_source("in.ts", duration_s=get_option("duration", 25) + 15)
    gateway, _ = start_two_sites()
    start_encoder(gateway, "in.ts", broadcast="studio/cam.hang")
    main_encoder = start_encoder(gateway, "in.ts", "?source_priority=200")
    time.sleep(1)
    if not has_argument("no_backup"):
        start_encoder(gateway, "in.ts", "?source_priority=100")
    idle_name = "standby" if has_argument("control") else get_option("name", "match")
    start_process("idle", format_moq_command(gateway, "import ts", broadcast=idle_name), subprocess.PIPE)
    studio_viewer = Exporter(gateway, broadcast="studio/cam.hang")
    time.sleep(5)
    assert studio_viewer.get_indexes(source), "the viewer has no frame before the trigger"

    main_encoder.playback.kill()
    frame_count = len(studio_viewer.get_indexes(source))
    time.sleep(0.3)
    if not has_argument("no_viewer"):
        match_viewer = Exporter(gateway)
        if has_argument("viewer_leaves"):
            threading.Timer(5, match_viewer.process.send_signal, [signal.SIGINT]).start()
    duration_s = get_option("duration", 25)
    time.sleep(duration_s)
    received_count, silence_s = len(studio_viewer.get_indexes(source)) - frame_count, studio_viewer.get_longest_silence_s()
    readiness = "200" if get_url_text(gateway.ready_url) is not None else "failed"
    figure = f"the unrelated viewer got {received_count} of {duration_s * FRAME_RATE} frames, longest silence {silence_s:.1f} s"
    return silence_s < 2, f"{figure}, readiness {readiness}"


run_main(run_case)
