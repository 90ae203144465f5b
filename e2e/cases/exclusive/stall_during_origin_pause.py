"""Pause the origin of a main and a backup source just after the main source has stalled.

Usage: stall_during_origin_pause.py [control] [stall=SECONDS] [delay=SECONDS] [fault=pause|kill] [backup=b|a]

Both sources write each frame at the same time, and have a fallback relay. `backup` is the first relay of the backup.
Relay b fails `delay` after the start of the stall. `control` has no fault.
Exit status 1: a frame that the backup has written comes from neither source (P1, G7).
"""

import json
import threading
import time

from common import IS_CONTROL, run_case, start_thread
from gateway_helpers import format_ranges, get_option

FRAME_RATE, STALL_START_S, DURATION_S = 25, 4, 14


def run_stall(mesh):
    a, b, e, _ = mesh.start_relays("ah", "bh", "eh")
    subscriber, events = mesh.spawn_process("sub", "sub", "--relay", e.address, "--json", "/cam"), []
    start_thread(events.extend, map(json.loads, subscriber.stdout))
    backup_relays = (b, a) if get_option("backup", "b") == "b" else (a, b)
    main, backup = (
        mesh.spawn_process(f"pub-{priority}", "pub", "--relay", f"{first.address},{second.address}", "--json", "--source-priority", priority)
        for (first, second), priority in (((b, a), "200"), (backup_relays, "100"))
    )
    time.sleep(1)
    start_s, fault_s = time.monotonic(), STALL_START_S + get_option("delay", 0.1)
    if not IS_CONTROL and get_option("fault", "pause") == "kill":
        threading.Timer(fault_s, b.kill_process).start()
    elif not IS_CONTROL:
        threading.Timer(fault_s, b.pause_process).start()
        threading.Timer(fault_s + 2.5, b.resume_process).start()
    for index in range(DURATION_S * FRAME_RATE):
        time.sleep(max(0, start_s + index / FRAME_RATE - time.monotonic()))
        record = {"type": "frame", "track": "/cam", "group_start": index % FRAME_RATE == 0, "payload": f"{index:04}"}
        is_stalled = 0 <= index / FRAME_RATE - STALL_START_S < get_option("stall", 0.7)
        for source in [backup] if is_stalled else [main, backup]:
            source.stdin.write(json.dumps(record | ({"continuous": True} if index == 0 else {})).encode() + b"\n")
            source.stdin.flush()
    time.sleep(1)
    received = {int(event["payload"]) for event in list(events) if event["event"] == "frame"}
    missing = sorted(set(range(DURATION_S * FRAME_RATE)) - received)
    gap_count = sum(event["event"] == "gap" for event in events)
    return not missing, f"{gap_count} gaps, frames from neither source: {format_ranges(missing)}"


if __name__ == "__main__":
    run_case(run_stall)
