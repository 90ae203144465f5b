"""B11, C10: three or four sources stall and restart at random within a break. Each input frame must arrive from one of them.

Usage: random_hidden_stalls.py [seed=N] [viewers=N] [actions=a,b] [control]

Each viewer has its own break. With `control` there is none.
"""

import random
import time

from common import IS_CONTROL, History, Proxy, Publisher, Subscriber, run_case
from confirmation_helpers import get_option, schedule_call

RANDOM, TRACK = random.Random(get_option("seed", 1)), "/match/video"
ACTIONS = get_option("actions", "freeze,freeze,restart").split(",")


def check_backups(mesh):
    mesh.add_link("ab", rtt_ms=RANDOM.choice([0, 40]))
    relays = mesh.start_relays()
    downlinks = [Proxy(mesh, relays[1].address, RANDOM.choice([0, 100])) for _ in range(get_option("viewers", 3))]
    viewers = [Subscriber(mesh, [downlink], "/match") for downlink in downlinks]
    priorities = ("200", "150", "100", "50")[:RANDOM.choice([2, 3, 3, 4])]
    encoders = [Publisher(mesh, [RANDOM.choice(relays)], 20, ["--source-priority", value]) for value in priorities]
    group_frames = RANDOM.choice([1, 5, 20, 60])
    for encoder in encoders:
        encoder.start_track(TRACK, group_frames, 16)
    time.sleep(3)
    print(f"now {time.monotonic() - mesh.start_s:.2f}, group {group_frames}")

    def interrupt_source(encoder, action, duration_s):
        if action == "restart":
            encoder.end_track(TRACK)
            time.sleep(duration_s)
            return encoder.start_track(TRACK, group_frames, 16)
        publication = encoder.suspend_track(TRACK)
        time.sleep(duration_s)
        with encoder.lock:
            encoder.open_publications[TRACK] = publication

    for index, encoder in enumerate(encoders):
        start_s, duration_s = (RANDOM.uniform(1, 2), RANDOM.uniform(3, 5)) if index == 0 else (RANDOM.uniform(0, 5), RANDOM.uniform(0.5, 3))
        action = RANDOM.choice(ACTIONS)
        print(f"source {index}: {action} {start_s:.2f}..{start_s + duration_s:.2f}")
        schedule_call(start_s, lambda arguments=(encoder, action, duration_s): interrupt_source(*arguments))
    for index, downlink in enumerate(downlinks):
        start_s, end_s = RANDOM.uniform(0.3, 2.5), RANDOM.uniform(5, 7.8)
        if index and not IS_CONTROL:
            print(f"viewer {index}: break {start_s:.2f}..{end_s:.2f}")
            schedule_call(start_s, downlink.cut_link)
            schedule_call(end_s, downlink.heal_link)
    origin_s = time.monotonic()
    time.sleep(17)
    written = sorted(t for publication in mesh.publications for t in publication.frame_times if t < time.monotonic() - 2)
    failures = []
    for index, viewer in enumerate(viewers):
        frames = [(event["publication_id"], mesh.publications[event["publication_id"]].frame_times[event["index"]], event["time_s"])
                  for event in list(viewer.events) if "index" in event]
        times = [frame[1] for frame in frames]
        missing = [t - origin_s for t in written if t > origin_s and min(abs(t - other) for other in times) < 1e9
                   and min(abs(t - other) for other in times) > 0.2]
        runs = []
        for publication_id, sent_s, arrival_s in frames:
            if not runs or runs[-1][0] != publication_id:
                runs.append([publication_id, sent_s - origin_s, 0, arrival_s - origin_s])
            runs[-1][2] = sent_s - origin_s
        print(index, " ".join(f"#{run[0]}:{run[1]:.2f}..{run[2]:.2f}@{run[3]:.1f}" for run in runs), dict(viewer.count_notices()))
        errors = History(viewer, mesh.publications).errors
        if missing or errors or viewer.process.poll() is not None:
            failures.append(f"viewer {index}: missing {len(missing)} {missing[:1]}..{missing[-1:]} {errors[:1]} status {viewer.process.poll()}")
    return not failures, str(failures)


run_case(check_backups)
