"""Upgrade and roll back a secured mesh that carries a main and a backup source, with faults of the main source between steps (O14, G7).

Usage: upgrade_with_backup.py [control] [seed=N] [order=changelog|random] [faults=0|1] [rtt=MS] [settle=SECONDS]

Exit status 1: a time that some source published reaches no subscriber, a frame is repeated or reordered, a notice of loss,
the backup is on air beside a healthy main source, or `pub` fails.
"""

import os
import time

from rolling_upgrade import FIRST_BINARY, RANDOM, RelaySlot, check_exit_status, create_credentials, failures, record_failure

from common import BINARY, History, Publisher, Subscriber, run_case, start_thread
from gateway_helpers import get_option

TRACKS, FPS = ["/league/cam/video", "/league/cam/audio"], 25
fault_periods, exit_checks, labels = [], [], {}


class SourceSlot:
    def __init__(self, mesh, name, relays, priority):
        self.mesh, self.name, self.relays, self.priority, self.publisher = mesh, name, relays, priority, None
        self.replace_process(FIRST_BINARY)

    def replace_process(self, binary, pause_s=0):
        self.binary, start_s = binary, time.monotonic()
        successor = Publisher(self.mesh, self.relays, fps=FPS, flags=["--source-priority", str(self.priority)], binary=binary)
        time.sleep(0.8)
        if self.publisher and self.publisher.process.poll() is None:
            self.publisher.close_input()
            exit_checks.append(start_thread(check_exit_status, f"{self.name} {self.publisher.process.args[0]}", self.publisher.process))
        time.sleep(pause_s)
        self.publisher = successor
        for track, group_frames in zip(TRACKS, (FPS, 5)):
            labels[successor.start_track(track, group_frames=group_frames, is_continuous=True).id] = self.name
        if self.name == "main":
            fault_periods.append((start_s, time.monotonic()))

    def inject_fault(self):
        kind, start_s = RANDOM.choice(["stall", "crash", "end"]), time.monotonic()
        print(f"{start_s - self.mesh.start_s:6.1f} s   main: {kind}", flush=True)
        if kind == "stall":
            publications = {track: self.publisher.suspend_track(track) for track in TRACKS}
            time.sleep(2.5)
            with self.publisher.lock:
                self.publisher.open_publications.update(publications)
        else:
            if kind == "crash":
                self.publisher.kill_process()
            self.replace_process(self.binary, pause_s=2)
        fault_periods.append((start_s, time.monotonic()))
        time.sleep(RANDOM.choice([0, 1, 3]))


class ViewerSlot:
    def __init__(self, mesh, name, relays):
        self.mesh, self.name, self.relays, self.subscribers = mesh, f"sub {name}", relays, []
        self.replace_process(FIRST_BINARY)

    def replace_process(self, binary):
        self.subscribers.append(Subscriber(self.mesh, self.relays, "/league", binary=binary))


def check_subscriber(mesh, name, subscriber, end_s):
    for error in History(subscriber, mesh.publications).errors[:3]:
        record_failure(f"{name}: {error}")
    for track in TRACKS:
        frames = [event for event in subscriber.events if event["event"] == "frame" and event["track"] == track]
        entries = [(mesh.publications[event["publication_id"]].frame_times[event["index"]], labels[event["publication_id"]]) for event in frames]
        times = sorted([sent_s for sent_s, _ in entries] + [end_s])
        for earlier, later in zip(times, times[1:]):
            if later - earlier > 0.2:
                record_failure(f"{name} lacks {track} from {earlier - mesh.start_s:.2f} to {later - mesh.start_s:.2f} s")
        needless = [sent_s - mesh.start_s for sent_s, label in entries
                    if label == "backup" and not any(first - 1.5 < sent_s < last + 3.5 for first, last in fault_periods)]
        if needless:
            record_failure(f"{name} got {len(needless)} needless backup frames of {track}, sent from {needless[0]:.2f} to {needless[-1]:.2f} s")
    for event in subscriber.notices:
        if event["event"] in ("gap", "prefix_gap"):
            record_failure(f"{name} got {event | {'time_s': round(event['time_s'] - mesh.start_s, 1)}}")
    print(name, dict(subscriber.count_notices()))
    with open(mesh.directory / f"{name.replace(' ', '_')}.events", "w") as file:
        for event in subscriber.events:
            extra = ""
            if "index" in event:
                sent_s = mesh.publications[event["publication_id"]].frame_times[event["index"]] - mesh.start_s
                extra = f"{labels[event['publication_id']]} sent {sent_s:.2f}"
            print(f"{event['time_s'] - mesh.start_s:.2f}", *(value for key, value in event.items() if key != "time_s"), extra, file=file)


def run_upgrade(mesh):
    os.chdir(mesh.directory)
    create_credentials(mesh)
    for name in ("ah", "ai", "bh", "bi", "eh", "ei", "fh", "fi", "hi"):
        mesh.add_link(name, **({"rtt_ms": get_option("rtt", 0)} if get_option("rtt", 0) else {}))
    for relay in mesh.relays.values():
        relay.spawn_options, relay.transit_cost = {"binary": FIRST_BINARY}, 0 if relay.id in "hi" else 1000
    relays = mesh.start_relays()
    a, b, e, f = relays[:4]
    main = SourceSlot(mesh, "main", [a, b], 200)
    backup = SourceSlot(mesh, "backup", [b, a], 100)
    viewers = [ViewerSlot(mesh, name, pair) for name, pair in (("ef", [e, f]), ("ba", [b, a]))]
    steps = [main, backup] + RANDOM.sample([RelaySlot(relay) for relay in relays], len(relays)) + viewers
    steps = RANDOM.sample(steps, len(steps)) if get_option("order", "changelog") == "random" else steps
    time.sleep(6)
    for index, (slot, binary) in enumerate([(slot, BINARY) for slot in steps] + [(slot, FIRST_BINARY) for slot in steps[::-1]]):
        print(f"{time.monotonic() - mesh.start_s:6.1f} s {'upgrade' if index < len(steps) else 'rollback'} of {slot.name}", flush=True)
        slot.replace_process(binary)
        time.sleep(get_option("settle", 0.0))
        if get_option("faults", 1) and RANDOM.random() < 0.6:
            main.inject_fault()
    time.sleep(4)
    end_s = time.monotonic()
    time.sleep(11)
    for thread in exit_checks:
        thread.join()
    for slot in viewers:
        for number, subscriber in enumerate(slot.subscribers):
            check_subscriber(mesh, f"{slot.name} {number} {'new' if subscriber.process.args[0] == BINARY else 'old'}", subscriber, end_s)
    return not failures, f"{len(failures)} failures"


run_case(run_upgrade)
