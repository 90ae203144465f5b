"""W12, G2.2: a full link carries a priority-200 track that fits it, and a priority-10 track that does not.

The second writes one segment every `interval` seconds. The first must lose nothing.
Usage: bursts_override_priority.py [high=RATIO] [low=RATIO] [interval=S] [keyframe=SHARE] [link=relay|subscriber] [control]
The ratios are of the link's capacity. `keyframe` is the share of the second track's bytes in its first frames.
With `control`, the second track has the same rate in equal frames.
"""
import sys
import time

from common import History, Proxy, Publisher, Subscriber, run_case

OPTIONS = dict(argument.split("=") for argument in sys.argv[1:] if "=" in argument)
CAPACITY_MBIT_S = 4


def check_priority(mesh):
    conditions = {"rtt_ms": 20, "mbit_s": CAPACITY_MBIT_S}
    is_relay_link = OPTIONS.get("link", "relay") == "relay"
    mesh.add_link("ba", **(conditions if is_relay_link else {}))
    origin, edge = mesh.start_relays()
    subscriber = Subscriber(mesh, [edge if is_relay_link else Proxy(mesh, edge.address, **conditions)], "/match")
    capacity_frame_bytes = CAPACITY_MBIT_S * 1e6 / 8 / 30
    high, low = (Publisher(mesh, [origin], flags=["--priority", priority]) for priority in ("200", "10"))
    publication = high.start_track("/match/program", 30, int(capacity_frame_bytes * float(OPTIONS.get("high", 0.8))))
    time.sleep(3)
    group_frames = int(30 * float(OPTIONS.get("interval", 2)))
    group_bytes = capacity_frame_bytes * float(OPTIONS.get("low", 1)) * group_frames
    share = 1 / group_frames if "control" in sys.argv else float(OPTIONS.get("keyframe", 0.99))
    low.start_track("/match/archive", group_frames, int(group_bytes * (1 - share) / (group_frames - 1)), int(group_bytes * share))
    time.sleep(float(OPTIONS.get("duration", 60)))
    high.end_tracks()
    low.end_tracks()
    subscriber.wait_until_idle()
    subscriber.print_notices(track=publication.track)
    history = History(subscriber, [publication])
    return history.is_lossless(), f"priority 200: {history.format_summary()}"


run_case(check_priority)
