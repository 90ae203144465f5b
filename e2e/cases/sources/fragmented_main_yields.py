"""G7, M6, C12: two healthy encoders send fragmented MP4, one fragment per keyframe interval (`interval` seconds).

The main encoder must stay on air. `control` has fragments of 100 ms. `steady_backup`: only the backup has those.
"""
import subprocess
import time

from gateway_helpers import (
    MoqClient,
    encode_source,
    format_moq_command,
    get_option,
    get_time_s,
    get_url_text,
    has_argument,
    run_main,
    start_process,
    start_two_sites,
)


def start_fragmented_encoder(endpoint, priority, is_fragmented):
    flags = "empty_moov+default_base_moof+frag_keyframe" + " -frag_duration 100000" * (not is_fragmented)
    command = f"ffmpeg -nostdin -v error -re -i in.mp4 -c copy -flush_packets 1 -f mp4 -movflags {flags} -"
    playback = start_process("ffmpeg", command.split(), stdout=subprocess.PIPE)
    start_process("import", format_moq_command(endpoint, "import fmp4", f"?source_priority={priority}"), playback.stdout)


def run_case():
    encode_source("in.ts", keyframe_interval_s=get_option("interval", 2))
    subprocess.run("ffmpeg -nostdin -v error -i in.ts -c copy in.mp4".split(), check=True)
    ingest, egress = start_two_sites()
    viewer = MoqClient(egress)
    start_fragmented_encoder(ingest, 100, not has_argument("control") and not has_argument("steady_backup"))
    time.sleep(get_option("delay", 7.0))
    start_s = get_time_s()
    start_fragmented_encoder(ingest, 200, not has_argument("control"))
    time.sleep(40)
    switch_times = [round(event["time_s"] - start_s, 1) for event in viewer.get_events("retracted")]
    metrics = get_url_text(f"http://{egress.admin_address}/metrics").splitlines()
    backup_count = next(line.split()[1] for line in metrics if line.startswith("trackmesh_gateway_backups_on_air"))
    return len(switch_times) == 1 and float(backup_count) == 0, f"switches at {switch_times} s; backups on air at the end: {backup_count}"


run_main(run_case)
