"""Edit storms and large route sets for the cases."""

import collections
import itertools
import json
import random
import subprocess
import sys
import threading
import time

from common import BINARY, start_thread, wait_until

IS_CONTROL = "control" in sys.argv


def get_option(name, default):
    """Return the value of the argument `name=VALUE`, converted to the type of `default`."""
    values = [argument.split("=", 1)[1] for argument in sys.argv if argument.startswith(name + "=")]
    return type(default)(values[-1]) if values else default


def write_line(process, **fields):
    process.stdin.write(json.dumps(fields).encode() + b"\n")
    process.stdin.flush()


def spawn_client(mesh, *arguments, stdout=subprocess.DEVNULL):
    with open(mesh.directory / f"{arguments[0]}{len(mesh.processes)}.log", "ab") as log_file:
        process = subprocess.Popen([BINARY, *arguments], stdin=subprocess.PIPE, stdout=stdout, stderr=log_file,
                                   env=mesh.environment)
    mesh.processes.append(process)
    return process


def list_camera_paths(track_count, cameras_per_match=100, root="/league"):
    return [f"{root}/match-{index // cameras_per_match}/cam-{index % cameras_per_match}/720p" for index in range(track_count)]


def publish_idle_tracks(mesh, relay, paths, flags=()):
    """Publish one small frame on each of `paths`, and wait until `relay` has them all."""
    expected_count = relay.get_metrics()["frames_received_total"] + len(paths)
    process = spawn_client(mesh, "pub", "--relay", relay.address, "--json", *flags)
    for path in paths:
        process.stdin.write(b'{"type":"frame","track":"%s","group_start":true,"payload":"AAEC"}\n' % path.encode())
    process.stdin.flush()
    wait_until(lambda: relay.get_metrics()["frames_received_total"] >= expected_count, "idle tracks are published", 60)
    return process


class Editor:
    """A `sub --json` process whose interest cycles through `interest_sets`, `edit_rate` times a second."""

    def __init__(self, mesh, endpoint, interest_sets, edit_rate, flags=(), jitter=0.0, process=None):
        self.process = process or spawn_client(mesh, "sub", "--relay", endpoint.address, "--json", *flags)
        self.stop_event, self.edit_count = threading.Event(), 0
        self.thread = start_thread(self.write_edits, interest_sets, edit_rate, jitter)

    def write_edits(self, interest_sets, edit_rate, jitter):
        due_s = time.monotonic()
        for prefixes in itertools.cycle(interest_sets):
            try:
                write_line(self.process, type="interest", prefixes=prefixes)
            except OSError:
                return
            self.edit_count += 1
            due_s = max(due_s + random.uniform(1 - jitter, 1 + jitter) / edit_rate, time.monotonic())
            if self.stop_event.wait(due_s - time.monotonic()):
                return

    def stop_edits(self, final_prefixes=None):
        self.stop_event.set()
        self.thread.join()
        if final_prefixes is not None:
            write_line(self.process, type="interest", prefixes=final_prefixes)


def subtract_counters(after, before):
    """Return the counters that differ between two results of `get_metrics`."""
    return {name.replace("_total", ""): int(value - before.get(name, 0)) for name, value in after.items()
            if "_total" in name and int(value - before.get(name, 0))}


class BulkSubscriber:
    """A `sub --json` process for thousands of tracks. It records every event except frames."""

    def __init__(self, mesh, endpoints, *arguments):
        addresses = ",".join(endpoint.address for endpoint in endpoints)
        self.notices, self.start_s = [], time.monotonic()
        self.process = spawn_client(mesh, "sub", "--relay", addresses, "--json", *arguments, stdout=subprocess.PIPE)
        start_thread(self.read_events)

    def read_events(self):
        remainder = b""
        while chunk := self.process.stdout.read1(1 << 20):
            *lines, remainder = (remainder + chunk).split(b"\n")
            time_s = time.monotonic()
            self.notices += [json.loads(line) | {"time_s": time_s} for line in lines if b'"event":"frame"' not in line]

    def get_notices(self, kind):
        return [event for event in self.notices if event["event"] == kind]

    def count_notices(self):
        return dict(collections.Counter("/".join(filter(None, (event["event"], event.get("reason")))) for event in self.notices))
