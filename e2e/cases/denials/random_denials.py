"""Deny and allow prefixes at random relays under load (S17, S18, G5).

Usage: random_denials.py [seed=N] [duration=SECONDS] [rtt=MS] [backup=0|1] [cuts=0|1]

Exit status 1: a frame of a denied period is delivered, one of an allowed period is not, or a frame is repeated.
"""

import itertools
import random
import threading
import time

from common import History, Publisher, Subscriber, covers_path, run_case, start_thread
from gateway_helpers import format_ranges, get_option
from secured import write_file

RANDOM, RTT_MS = random.Random(get_option("seed", 1)), get_option("rtt", 40)
MARGIN_S = 0.15 + RTT_MS / 1000 * 2
CUT_S = 5 * get_option("cuts", 0)
PREFIXES = ["/league", "/league/one", "/league/one/cam", "/league/two", "/league/clips"]


def check_denials(mesh):
    for name in ("ah", "bh", "eh", "fh"):
        mesh.add_link(name, **({"rtt_ms": RTT_MS} if RTT_MS else {}))
    for relay in mesh.relays.values():
        relay.extra_config = f'[auth]\ndeny_list = "{write_file(mesh, f"deny-{relay.id}.toml", "")}"'
    a, b, e, f, h = relays = mesh.start_relays()
    subscribers = {relay: Subscriber(mesh, [relay], "/league") for relay in (e, f, a)}
    publisher = Publisher(mesh, [a])
    for track, group_frames in (("/league/one/cam", 30), ("/league/one/audio", 1), ("/league/two/cam", 90)):
        publisher.start_track(track, group_frames=group_frames)
    backup_ids = set()
    if get_option("backup", 0):
        backup = Publisher(mesh, [b], flags=["--source-priority", "10"])
        backup_ids = {backup.start_track("/league/one/cam").id}
    stop = threading.Event()

    def write_clips():
        for index in itertools.count():
            publisher.start_track(f"/league/clips/{index}", group_frames=4)
            time.sleep(0.5)
            publisher.end_track(f"/league/clips/{index}")
            if stop.wait(0.2):
                return

    def cut_links():
        generator = random.Random(get_option("seed", 1))
        while CUT_S and not stop.wait(3):
            link = mesh.links[generator.choice(["ah", "eh", "fh"])]
            link.cut_link()
            print(f"{time.monotonic() - mesh.start_s:6.2f} s cut of {[name for name in mesh.links if mesh.links[name] is link]}")
            time.sleep(generator.choice([0.5, 1.2, 3]))
            link.heal_link()
            print(f"{time.monotonic() - mesh.start_s:6.2f} s heal")

    cut_thread = start_thread(cut_links)
    clip_thread, changes = start_thread(write_clips), {relay: [(0, [])] for relay in relays}

    def set_denied(relay, prefixes):
        write_file(mesh, f"deny-{relay.id}.toml", f"prefixes = {prefixes}")
        changes[relay].append((time.monotonic(), prefixes))
        relay.reload_config()
        print(f"{time.monotonic() - mesh.start_s:6.2f} s {relay.id} denies {prefixes}")

    time.sleep(2)
    end_s = time.monotonic() + get_option("duration", 40)
    while time.monotonic() < end_s:
        targets = RANDOM.sample([a, e, f, h], RANDOM.choice([1, 1, 2, 4]))
        for prefixes in [[RANDOM.choice(PREFIXES)] for _ in range(RANDOM.choice([1, 1, 2]))] + [[]]:
            for relay in RANDOM.sample(targets, len(targets)):
                set_denied(relay, prefixes)
                time.sleep(RANDOM.choice([0.01, 0.05, 0.4]))
            time.sleep(RANDOM.choice([0.05, 0.3, 1.5, 4]))
    time.sleep(4)
    stop.set()
    clip_thread.join()
    cut_thread.join()
    publisher.close_input()
    time.sleep(2 + CUT_S)
    failures = []
    for relay, subscriber in subscribers.items():
        history = History(subscriber, mesh.publications)
        failures += [f"{relay.id}: {error}" for error in history.errors[:3]]
        for publication in mesh.publications:
            if publication.id in backup_ids or backup_ids and publication.track == "/league/one/cam":
                owners = [relay]
            else:
                owners = [relay, a]
            periods = [(start_s, stop_s) for owner in owners for (start_s, prefixes), (stop_s, _) in itertools.pairwise(changes[owner])
                       if covers_path(prefixes, publication.track)]
            times, delivered, size = publication.frame_times, history.delivered[publication.id], publication.group_frames
            leaked = [index for index in sorted(delivered) if any(
                start_s + MARGIN_S < times[index] and times[min(len(times) - 1, (index // size + 1) * size)] < stop_s - MARGIN_S
                for start_s, stop_s in periods)]
            missing = [index for index, sent_s in enumerate(times) if index not in delivered
                       and not any(start_s - 2 * MARGIN_S - CUT_S < sent_s < stop_s + MARGIN_S for start_s, stop_s in periods)]
            if backup_ids and publication.track == "/league/one/cam":
                others = [other.frame_times[index] for other in mesh.publications if other.track == publication.track
                          for index in history.delivered[other.id]]
                missing = [index for index in missing if publication.id not in backup_ids and all(abs(times[index] - s) > 0.1 for s in others)]
            for label, indexes in (("got denied", leaked), ("lacks allowed", missing)):
                if indexes:
                    failures.append(f"{relay.id} {label} frames {format_ranges(indexes)} of {publication.track} #{publication.id}, "
                                    f"first sent at {times[indexes[0]] - mesh.start_s:.2f} s")
                    print(failures[-1])
                    subscriber.print_notices(track=publication.track, max_count=60)
        for event in subscriber.get_notices("track_skipped") + subscriber.get_notices("track_started"):
            if any(start_s + MARGIN_S < event["time_s"] < stop_s and covers_path(prefixes, event["track"])
                   for (start_s, prefixes), (stop_s, _) in itertools.pairwise(changes[relay])):
                failures.append(f"{relay.id} named a denied track at {event['time_s'] - mesh.start_s:.2f} s: {event}")
        print(relay.id, dict(subscriber.count_notices()))
    print("\n".join(f"FAILURE: {failure}" for failure in failures))
    return not failures, f"{len(failures)} failures"


run_case(check_denials)
