"""G4, M9: a viewer starts at the open group. An encoder updates the track `score` three times in its first second.

Ten seconds later, stock `moq fetch score`, which prints the newest group, must print the last update.
`control` writes the updates 3 s apart. `finished` ends the track after them. `open` never ends the last group.
`stock` uses `moq --listen` as the server. `version` is the viewer's.
"""
import subprocess
import time
from types import SimpleNamespace

from gateway_helpers import (
    MOQ_BINARY,
    Camera,
    MoqClient,
    allocate_address,
    format_moq_command,
    get_option,
    has_argument,
    run_main,
    start_process,
    start_two_sites,
)


def start_stock_server():
    endpoint = SimpleNamespace(address=allocate_address())
    flags = f"--listen {endpoint.address} --listen-tls-generate localhost --auth-public ** --broadcast other"
    start_process("server", [MOQ_BINARY, *flags.split(), "export", "ts", "--", "import", "srt", "--listen", allocate_address()])
    time.sleep(1)
    return endpoint, endpoint


def run_case():
    ingest, egress = start_stock_server() if has_argument("stock") else start_two_sites()
    camera = Camera(MoqClient(ingest, "publisher"), catalog_extension={"data": {"tracks": {"score": {}}}})
    camera.send_command("track", track="score")
    for group, score in enumerate(["0-0", "1-0", "2-0"]):
        if group == 2 and has_argument("open"):
            camera.send_command("group", track="score", group=group)
            camera.send_command("frame", track="score", group=group, payload=score, timestamp=1000)
        else:
            camera.write_group("score", group, score)
        time.sleep(3 if has_argument("control") else 0.5)
    if has_argument("finished"):
        camera.send_command("end_track", track="score")
    time.sleep(10)
    answers, version = [], get_option("version", "moq-lite-06")
    command = format_moq_command(egress, f"--connect-version {version} fetch score")
    for _ in range(3):
        # A fetch of an open group does not end.
        timeout = ["timeout", "3"] * has_argument("open")
        result = subprocess.run([*timeout, *command], capture_output=True, text=True, timeout=20)
        answers.append(result.stdout.strip())
        time.sleep(3)
    # That fetch may be stopped before it has printed its frame.
    accepted_answers = {"2-0", ""} if has_argument("open") else {"2-0"}
    return set(answers) <= accepted_answers, f"the newest group is 2-0, and `moq fetch` printed {answers}"


run_main(run_case)
