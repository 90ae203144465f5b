"""M11: an encoder stalls within a group, a moq-transport viewer joins, and the encoder dies. The group must not end cleanly.

One viewer subscribes, and the stock `moq fetch` requests that group. `control` uses moq-lite 06.
With `abort` the encoder aborts the track instead.
"""
import subprocess
import time

from gateway_helpers import (
    Camera,
    MoqClient,
    format_moq_command,
    get_option,
    has_argument,
    poll_until,
    run_main,
    start_process,
    start_two_sites,
    wait_until,
)


def run_case():
    version = "moq-lite-06" if has_argument("control") else get_option("version", "moq-transport-19")
    ingest, egress = start_two_sites()
    camera = Camera(MoqClient(ingest, "publisher", scheme="ws"), tracks={"video": 90})
    wait_until(lambda: camera.tick_count > 110, "the encoder is within group 1")
    camera.is_paused = True
    time.sleep(0.5)
    viewer = MoqClient(egress, version=version)
    request_id = viewer.request_track("video")
    fetch = start_process("fetch", format_moq_command(egress, f"--connect-version {version} fetch video --group 1"), stdout=subprocess.PIPE)
    wait_until(lambda: viewer.get_payloads(request_id), "the viewer has the open group")
    time.sleep(1)
    assert fetch.poll() is None, "`moq fetch` has exited early"
    if has_argument("abort"):
        camera.send_command("abort_track", track="video")
    else:
        camera.client.process.kill()
    poll_until(lambda: fetch.poll() is not None and viewer.get_events("group_end") + viewer.get_events("group_abort"), 15)
    ends = [event.get("error", "clean") for event in viewer.get_events("group_end") + viewer.get_events("group_abort")]
    figure = f"group 1 has {len(viewer.get_payloads(request_id))} of 90 frames and ends {ends}; `moq fetch` exits with {fetch.poll()}"
    return "clean" not in ends and fetch.poll() != 0, figure


run_main(run_case)
