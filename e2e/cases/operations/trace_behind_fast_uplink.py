"""`trace` must not say `flowing` behind an encoder's full uplink, also if that is fast (O15).

Usage: trace_behind_fast_uplink.py [control] [mbit_s=60] [fps=30]

`pub` sends 1.5 times the rate of its uplink, or half of it with `control`.

Exit status 1: the state is `flowing` while the viewer is over 4 s behind, or another while it is not behind.
"""

import json
import time

from common import IS_CONTROL, Proxy, run_case, start_thread
from gateway_helpers import get_option

TRACK, MBIT_S, FPS = "/league/cam", get_option("mbit_s", 60), get_option("fps", 30)


def check_trace(mesh):
    mesh.get_relay("a")
    (relay,) = mesh.start_relays()
    uplink, frame_count = Proxy(mesh, relay.address, mbit_s=MBIT_S), 0
    uplink.chunk_bytes = 65536
    subscriber = mesh.spawn_process("sub", "sub", "--json", "--relay", relay.address, "/league")

    def count_frames():
        nonlocal frame_count
        for line in subscriber.stdout:
            frame_count += b'"frame"' in line[:200]

    start_thread(count_frames)
    frame_bytes = int(MBIT_S * 125_000 * (0.5 if IS_CONTROL else 1.5) / FPS)
    mesh.spawn_process("pub", "pub", "--relay", uplink.address, "--fps", str(FPS), "--frame-bytes", str(frame_bytes), TRACK)
    start_s, samples = time.monotonic(), []
    time.sleep(12)
    for _ in range(7):
        time.sleep(1)
        trace = json.loads(mesh.run_command("trace", "--json", "--admin", relay.admin_address, TRACK).stdout)
        samples.append((round(time.monotonic() - start_s - frame_count / FPS, 1), trace["diagnosis"]["state"]))
    rate = frame_count * frame_bytes / 125_000 / (time.monotonic() - start_s)
    is_correct = all(state != "flowing" if lag_s > 4 else state == "flowing" or lag_s > 1 for lag_s, state in samples)
    return is_correct, f"{rate:.0f} Mbit/s arrived; viewer's lag in seconds, and state: {samples}"


run_case(check_trace)
