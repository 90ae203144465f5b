"""B8, M17: with the SRT recipe, ffmpeg is restarted at once and plays the same file, such as a slate.

A viewer that starts 3 s later must get the second run's video within 3 s. `control` plays another file the second time.
"""
import time

from gateway_helpers import (
    Exporter,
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
    encode_source("first.ts", 1, 30)
    source = encode_source("second.ts", 2 if has_argument("control") else 1, 30)
    (ingest, egress), srt_address = start_two_sites(), allocate_address()
    start_process("import", format_moq_command(ingest, f"import srt --listen {srt_address}"))
    time.sleep(1)

    def start_ffmpeg(path):
        output = f"-c copy -f mpegts -pes_payload_size 0 srt://{srt_address}?streamid=cam"
        return start_process("ffmpeg", f"ffmpeg -nostdin -v error -re -i {path} {output}".split())

    ffmpeg = start_ffmpeg("first.ts")
    time.sleep(2)
    Exporter(egress)
    time.sleep(7)
    ffmpeg.kill()
    start_ffmpeg("second.ts")
    time.sleep(3)
    exporter = Exporter(egress)
    time.sleep(3)
    early_count = len(exporter.get_indexes(source))
    time.sleep(8)
    figure = f"{early_count} frames in the first 3 s; frames in 11 s: {format_ranges(exporter.get_indexes(source))}"
    return early_count > 0, f"{figure}; exit status {exporter.process.poll()}"


run_main(run_case)
