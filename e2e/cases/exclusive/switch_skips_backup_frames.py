"""Stall a main source on a healthy mesh, and check the group at which each track of its backup starts.

Usage: switch_skips_backup_frames.py [control]

Both sources write each frame at the same time. Each track starts its groups one frame later than the previous track.
docs/clients.md promises the group that was open when the last delivered frame was published.
`control` starts all groups together, half a group before the stall. Exit status 1: some frame comes from neither source.
"""

import json
import time

from common import IS_CONTROL, run_case, start_thread

FRAME_RATE = GROUP_FRAMES = 50
STALL_INDEX, END_INDEX = 175, 300


def run_stall(mesh):
    a, b, e = mesh.start_relays("ab", "ae", "be")
    subscriber = mesh.spawn_process("sub", "sub", "--relay", e.address, "--json", "/cam")
    events = []
    start_thread(events.extend, map(json.loads, subscriber.stdout))
    sources = [mesh.spawn_process(f"pub-{relay.id}", "pub", "--relay", relay.address, "--json", "--source-priority", priority)
               for relay, priority in ((a, "200"), (b, "100"))]
    time.sleep(1)
    start_s = time.monotonic()
    for index in range(END_INDEX):
        time.sleep(max(0, start_s + index / FRAME_RATE - time.monotonic()))
        for source in sources[index >= STALL_INDEX :]:
            for phase in range(GROUP_FRAMES):
                is_group_start = index == 0 or index % GROUP_FRAMES == (0 if IS_CONTROL else phase)
                record = {"type": "frame", "track": f"/cam/{phase}", "group_start": is_group_start, "payload": f"{index:04}"}
                source.stdin.write(json.dumps(record | ({"continuous": True} if index == 0 else {})).encode() + b"\n")
            source.stdin.flush()
    time.sleep(0.5)
    missing = {f"/cam/{phase}": set(range(STALL_INDEX - 10, END_INDEX)) for phase in range(GROUP_FRAMES)}
    for event in list(events):
        if event["event"] == "frame":
            missing[event["track"]].discard(int(event["payload"]))
    missing = {track: sorted(indexes) for track, indexes in missing.items() if indexes}
    gap_count = sum(event["event"] == "gap" for event in events)
    return not missing, f"{gap_count} gaps, frames from neither source: {missing}"


if __name__ == "__main__":
    run_case(run_stall)
