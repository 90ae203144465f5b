"""C21: several subscribers each fetch hundreds of retained groups at once, in random order. Each answer must have its group.

Usage: fetch_bursts.py [fps=N] [frame_bytes=N] [count=N] [viewers=N] [ended=1]
"""

import base64
import collections
import random
import time

from common import History, Publisher, Subscriber, poll_until, run_case
from confirmation_helpers import get_option

FPS, COUNT = get_option("fps", 100), get_option("count", 300)


def check_fetches(mesh):
    for name in ("ab", "bc"):
        mesh.add_link(name, rtt_ms=60)
    origin, _, edge = mesh.start_relays()
    publisher = Publisher(mesh, [origin], FPS)
    publication = publisher.start_track("/m/audio", 1, get_option("frame_bytes", 100))
    time.sleep(7)
    viewers = [Subscriber(mesh, [edge], "/m") for _ in range(get_option("viewers", 3))]
    if get_option("ended", 0):
        publisher.end_tracks()
    epoch, newest = viewers[0].get_notices("track_started")[0]["epoch"], len(publication.frame_times) - FPS
    groups = [random.choices(range(newest - 6 * FPS, newest), k=COUNT) for _ in viewers]
    for viewer, own in zip(viewers, groups):
        for group in own:
            viewer.send_command(type="fetch", track="/m/audio", epoch=epoch, group=group)
    poll_until(lambda: all(len(v.get_notices("fetched") + v.get_notices("fetch_failed")) == COUNT for v in viewers), 20)
    counts = collections.Counter()
    for viewer, own in zip(viewers, groups):
        counts += viewer.count_notices() + collections.Counter(errors=len(History(viewer, []).errors))
        counts["correct"] += sum([base64.b64decode(payload) for payload in event["payloads"]]
                                 == [publication.get_payload(own[event["fetch_id"] - 1])] for event in viewer.get_notices("fetched"))
    last_s = max(event["time_s"] for viewer in viewers for event in viewer.notices) - publication.frame_times[newest] - 1
    return counts["correct"] == COUNT * len(viewers), f"{dict(counts)} after {last_s:.1f} s"


run_case(check_fetches)
