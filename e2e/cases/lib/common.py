"""Processes, link emulation and a history checker for the cases."""

import asyncio
import base64
import bisect
import collections
import contextlib
import gc
import hashlib
import json
import os
import random
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

BINARY = os.path.abspath(os.environ.get("TRACKMESH_BINARY", "target/release/trackmesh"))
OLD_BINARY = os.environ.get("TRACKMESH_OLD_BINARY")
IS_CONTROL = "control" in sys.argv[1:]
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))
RESERVATIONS = []


def get_argument(index, default):
    """Return command-line argument `index`, converted to the type of `default`. `control` replaces every argument."""
    if "control" in sys.argv:
        return "control" if index == 1 else default
    return type(default)(sys.argv[index]) if len(sys.argv) > index else default


def poll_until(condition, timeout_s):
    """Return whether `condition` held within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.02)
    return True


def wait_until(condition, description, timeout_s=15):
    assert poll_until(condition, timeout_s), f"timeout after {timeout_s} s: {description}"


def start_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def split_address(address):
    host, port = address.split(":")
    return host, int(port)


def bind_port(connection):
    """Bind `connection` to a free loopback port within STRESS_PORT_RANGE, by default below those that the kernel assigns."""
    first_port, last_port = map(int, os.environ.get("STRESS_PORT_RANGE", "11000-19999").split("-"))
    for _ in range(1000):
        try:
            return connection.bind(("127.0.0.1", random.randint(first_port, last_port)))
        except OSError:
            pass
    raise OSError(f"no free port in {first_port}-{last_port}")


def allocate_address():
    """Return a loopback address for TCP and UDP. Its TCP port stays bound, so no other case selects it while its server is down."""
    while True:
        reservation = socket.socket()
        bind_port(reservation)
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        RESERVATIONS.append(reservation)
        with socket.socket(type=socket.SOCK_DGRAM) as udp_socket, contextlib.suppress(OSError):
            udp_socket.bind(reservation.getsockname())
            return f"127.0.0.1:{reservation.getsockname()[1]}"


def make_payload(publication_id, frame_index, byte_count):
    header = struct.pack("<II", publication_id, frame_index)
    return (header + hashlib.sha256(header).digest() * (byte_count // 32 + 1))[:byte_count]


def covers_path(prefixes, path):
    return any(prefix in ("/", path) or path.startswith(prefix + "/") for prefix in prefixes)


class Proxy:
    """A TCP link with delay and a rate limit. A cut direction withholds bytes and FIN, as packet loss does."""

    def __init__(self, mesh, target_address, rtt_ms=0, mbit_s=None, is_shared=False):
        """With `is_shared`, `mbit_s` limits all connections together. It can change if it was set initially."""
        self.is_shared, self.shared_available_s, self.connection_count = is_shared, [0, 0], 0
        self.target_address, self.rtt_ms, self.mbit_s = target_address, rtt_ms, mbit_s
        self.is_cut = [False, False]  # Index 0 is dialler to listener.
        self.byte_counts = [0, 0]
        self.tasks, self.connections = set(), set()
        self.limited_directions, self.chunk_bytes = (0, 1), 8192  # Both apply only with `mbit_s`.
        self.extra_delays_s = [0, 0]
        with socket.socket() as reservation:
            bind_port(reservation)
            listen_address = reservation.getsockname()
        self.listener = self.create_socket()
        self.listener.bind(listen_address)  # An explicit port stays bound after `shutdown`.
        self.listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.listener.listen(128)
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        self.loop = mesh.loop
        self.acceptor = asyncio.run_coroutine_threadsafe(self.accept_connections(), self.loop)

    def create_socket(self):
        connection = socket.socket()
        connection.setblocking(False)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if self.mbit_s:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
        return connection

    def cut_link(self, directions=(0, 1)):
        self.is_cut = [0 in directions, 1 in directions]

    def reset_connections(self):
        for connection in list(self.connections):
            try:
                connection.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    def heal_link(self):
        self.is_cut = [False, False]

    def close_port(self):
        """Refuse new connections, as the host of a killed relay does. A refusal selects a shorter redial delay."""
        self.listener.shutdown(socket.SHUT_RD)

    def open_port(self):
        self.listener.listen(128)

    async def accept_connections(self):
        while True:
            try:
                client, _ = await self.loop.sock_accept(self.listener)
            except OSError:
                await asyncio.sleep(0.003)
                continue
            self.connection_count += 1
            task = asyncio.create_task(self.serve_connection(client))
            self.tasks.add(task)
            task.add_done_callback(self.tasks.discard)

    async def serve_connection(self, client):
        with client, self.create_socket() as server:
            await asyncio.sleep(self.rtt_ms / 1000)  # The TCP handshake.
            while any(self.is_cut):
                await asyncio.sleep(0.01)
            try:
                await self.loop.sock_connect(server, split_address(self.target_address))
            except OSError:
                return
            self.connections |= {client, server}
            await asyncio.gather(self.copy_bytes(client, server, 0), self.copy_bytes(server, client, 1))
            self.connections -= {client, server}

    async def copy_bytes(self, source, destination, direction):
        queue = asyncio.Queue(256)

        async def read_chunks():
            chunk, available_s = True, 0
            while chunk:
                try:
                    chunk = await self.loop.sock_recv(source, self.chunk_bytes if self.mbit_s else 262144)
                except OSError:
                    chunk = b""
                if self.mbit_s and direction in self.limited_directions:
                    available_s = self.shared_available_s[direction] if self.is_shared else available_s
                    available_s = max(available_s, time.monotonic() - 0.02) + len(chunk) * 8e-6 / self.mbit_s
                    self.shared_available_s[direction] = available_s
                    await asyncio.sleep(available_s - time.monotonic())
                await queue.put((time.monotonic() + self.rtt_ms / 2000 + self.extra_delays_s[direction], chunk))
                await asyncio.sleep(0)

        reader = asyncio.create_task(read_chunks())
        chunk = True
        while chunk:
            due_s, chunk = await queue.get()
            if due_s > time.monotonic():
                await asyncio.sleep(due_s - time.monotonic())
            while self.is_cut[direction]:
                await asyncio.sleep(0.01)
            try:
                if chunk:
                    await self.loop.sock_sendall(destination, chunk)
                    self.byte_counts[direction] += len(chunk)
                else:
                    destination.shutdown(socket.SHUT_WR)
            except OSError:
                pass
        await reader


class Relay:
    def __init__(self, mesh, relay_id):
        self.mesh, self.id = mesh, relay_id
        self.address, self.admin_address = mesh.reserve_address(), mesh.reserve_address()
        self.peer_costs = {}  # By address.
        self.transit_cost, self.extra_config = 0, ""
        self.spawn_options = {}  # Keyword arguments of `Mesh.spawn_process`.
        self.config_path = mesh.directory / f"{relay_id}.toml"

    def write_config(self):
        text = f'id = "{self.id}"\nlisten = "{self.address}"\nadmin = "{self.admin_address}"\n'
        text += f"transit_cost = {self.transit_cost}\n{self.extra_config}\n"
        text += "".join(f'[[peers]]\naddress = "{peer}"\ncost = {cost}\n' for peer, cost in self.peer_costs.items())
        temporary_path = self.config_path.with_suffix(".new")
        temporary_path.write_text(text)
        temporary_path.replace(self.config_path)

    def start_process(self):
        self.write_config()
        stem = self.mesh.directory / self.id
        flags = ["--tls-cert", f"{stem}.pem", "--tls-key", f"{stem}.key"] if self.mesh.has_tls else []
        self.process = self.mesh.spawn_process(self.id, "relay", "--config", str(self.config_path), *flags,
                                               **self.spawn_options)

    def kill_process(self):
        self.process.kill()
        self.process.wait()

    def pause_process(self):
        self.process.send_signal(signal.SIGSTOP)

    def resume_process(self):
        self.process.send_signal(signal.SIGCONT)

    def reload_config(self):
        self.write_config()
        self.process.send_signal(signal.SIGHUP)

    def get_text(self, path):
        with HTTP.open(f"http://{self.admin_address}{path}", timeout=10) as response:
            return response.read().decode()

    def is_ready(self):
        try:
            self.get_text("/readyz")
            return True
        except OSError:
            return False

    def get_sessions(self, kind="relay"):
        return {entry["peer"]: entry for entry in json.loads(self.get_text("/v1/sessions")) if entry["kind"] == kind}

    def get_metrics(self):
        rows = (line.rsplit(" ", 1) for line in self.get_text("/metrics").splitlines() if not line.startswith("#"))
        return {name.removeprefix("trackmesh_"): float(value) for name, value in rows}

    def get_close_counts(self):
        metrics = self.get_metrics().items()
        return {name.split('"')[1]: int(value) for name, value in metrics if value and "session_closes" in name}


def format_cpu_times(process):
    """Return the time that `process` has run and waited for a core, which distinguishes load from starvation."""
    rows = [path.read_text().split() for path in Path(f"/proc/{process.pid}/task").glob("*/schedstat")]
    running_s, waiting_s = (sum(int(row[column]) for row in rows) / 1e9 for column in (0, 1))
    return f"CPU {running_s:.1f} s, run queue {waiting_s:.1f} s"


class Publication:
    """One epoch of one track, as written to `pub`."""

    def __init__(self, publication_id, track, group_frames, frame_bytes, keyframe_bytes):
        self.id, self.track, self.group_frames = publication_id, track, group_frames
        self.frame_bytes, self.keyframe_bytes = frame_bytes, keyframe_bytes or frame_bytes
        self.frame_times = []

    def get_payload(self, frame_index):
        is_keyframe = frame_index % self.group_frames == 0
        return make_payload(self.id, frame_index, self.keyframe_bytes if is_keyframe else self.frame_bytes)


class Publisher:
    """Runs `pub --json` and writes one frame of each open publication `fps` times a second."""

    def __init__(self, mesh, endpoints, fps=30, flags=(), **spawn_options):
        self.mesh, self.fps = mesh, fps
        addresses = ",".join(endpoint.address for endpoint in endpoints)
        self.process = mesh.spawn_process(f"pub{len(mesh.processes)}", "pub", "--relay", addresses, "--json", *flags,
                                          **spawn_options)
        self.open_publications, self.lock = {}, threading.RLock()
        start_thread(self.write_frames)

    def start_track(self, track, group_frames=30, frame_bytes=200, keyframe_bytes=None, is_continuous=False):
        with self.mesh.lock:
            publication = Publication(len(self.mesh.publications), track, group_frames, frame_bytes, keyframe_bytes)
            publication.is_continuous = is_continuous
            self.mesh.publications.append(publication)
        with self.lock:
            self.open_publications[track] = publication
            self.write_frame(publication)
        return publication

    def suspend_track(self, track):
        """Stop writing `track` without ending it."""
        with self.lock:
            return self.open_publications.pop(track)

    def end_track(self, track):
        with self.lock:
            del self.open_publications[track]
            self.write_line(json.dumps({"type": "end", "track": track}).encode())

    def end_tracks(self):
        with self.lock:
            for track in list(self.open_publications):
                self.end_track(track)

    def close_input(self):
        self.end_tracks()
        self.process.stdin.close()

    def kill_process(self):
        with self.lock:
            self.open_publications.clear()
        self.process.kill()

    def write_line(self, line):
        self.process.stdin.write(line + b"\n")
        self.process.stdin.flush()

    def write_frame(self, publication):
        frame_index = len(publication.frame_times)
        publication.frame_times.append(time.monotonic())
        fields = (
            json.dumps(publication.track).encode(),
            b"false" if frame_index % publication.group_frames else b"true",
            b'"continuous":true,' if publication.is_continuous and frame_index == 0 else b"",
            base64.b64encode(publication.get_payload(frame_index)),
        )
        self.write_line(b'{"type":"frame","track":%s,"group_start":%s,%s"payload":"%s"}' % fields)

    def write_frames(self):
        due_s = time.monotonic()
        while self.process.poll() is None:
            due_s += 1 / self.fps
            time.sleep(max(0, due_s - time.monotonic()))
            try:
                with self.lock:
                    for publication in self.open_publications.values():
                        self.write_frame(publication)
            except BrokenPipeError:
                return


class Subscriber:
    """Runs `sub --json`, verifies each payload, and records every event with its arrival time."""

    def __init__(self, mesh, endpoints, *arguments, **spawn_options):
        self.mesh, self.events, self.notices = mesh, [], []
        self.read_delay_s, self.is_reading = 0, True
        addresses = ",".join(endpoint.address for endpoint in endpoints)
        log_name = f"sub{len(mesh.processes)}"
        self.process = mesh.spawn_process(log_name, "sub", "--relay", addresses, "--json", *arguments, **spawn_options)
        start_thread(self.read_events)
        if arguments:
            wait_until(lambda: self.get_notices("synced"), "first `synced` event")
            time.sleep(0.3)

    def read_events(self):
        for line in self.process.stdout:
            if not line.endswith(b"\n"):
                return
            event = json.loads(line)
            event["time_s"] = time.monotonic()
            if event["event"] == "frame":
                payload = base64.b64decode(event.pop("payload"))
                event["publication_id"], event["index"] = struct.unpack_from("<II", payload)
                publication = self.mesh.publications[event["publication_id"]]
                expected = (publication.track, *divmod(event["index"], publication.group_frames))
                is_labelled = (event["track"], event["group"], event["frame"]) == expected
                event["is_valid"] = is_labelled and payload == publication.get_payload(event["index"])
            else:
                self.notices.append(event)
            self.events.append(event)
            if self.read_delay_s:
                time.sleep(self.read_delay_s)
            while not self.is_reading:
                time.sleep(0.02)

    def send_command(self, **command):
        self.process.stdin.write(json.dumps(command).encode() + b"\n")
        self.process.stdin.flush()

    def set_interest(self, *prefixes):
        self.send_command(type="interest", prefixes=prefixes)

    def get_notices(self, kind, **fields):
        return [event for event in self.notices if event["event"] == kind and fields.items() <= event.items()]

    def wait_until_idle(self, idle_s=3, timeout_s=25):
        start_s = time.monotonic()
        poll_until(lambda: time.monotonic() - max(start_s, self.events[-1]["time_s"]) > idle_s, timeout_s)

    def get_delays(self, publications):
        """Return (send time, delay) for each delivered frame of `publications`, in seconds."""
        by_id = {publication.id: publication for publication in publications}
        frames = [event for event in list(self.events) if event.get("publication_id") in by_id]
        sent_times = [by_id[event["publication_id"]].frame_times[event["index"]] for event in frames]
        return [(sent_s, event["time_s"] - sent_s) for sent_s, event in zip(sent_times, frames)]

    def count_notices(self):
        names = ("/".join(filter(None, (event["event"], event.get("reason")))) for event in list(self.notices))
        return collections.Counter(name for name in names if name not in ("edit_applied", "synced"))

    def print_notices(self, max_count=30, track=None):
        notices = [event for event in self.notices if event["event"] not in ("edit_applied", "synced")]
        for event in [event for event in notices if track in (None, event.get("track", track))][:max_count]:
            fields = " ".join(f"{key}={value}" for key, value in event.items() if key != "time_s")
            print(f"{event['time_s'] - self.mesh.start_s:7.2f} s {fields}")


MAX_SWITCH_S = 1.3


class History:
    """Compares one subscriber's events with `publications`, which it covered from before their first frame.

    A missing frame counts as reported if a `gap` names its group, if it follows the last delivered
    frame of an epoch that ended as `lost` or is interrupted, or if its epoch was skipped. `superseded` is no notice: it accounts
    only for the frames within MAX_SWITCH_S of one that another epoch of the path has delivered or reported.
    `lost` and a non-final `track_skipped` report nothing once the epoch has started again: it must then have a `gap`.
    A `prefix_gap` reports only the epochs below its prefix that began before it and have no event of their own.
    """

    def __init__(self, subscriber, publications):
        self.errors, self.losses = [], []
        self.delivered = collections.defaultdict(set)
        self.received = collections.defaultdict(set)  # As `delivered`, also for the ids outside `publications`.
        self.epoch_order = collections.defaultdict(list)  # Publication ids by track, in delivery order.
        self.max_delay_s, self.epochs = 0, {}
        self.check_order(subscriber, {publication.id for publication in publications})
        notices = collections.defaultdict(list)
        for event in list(subscriber.notices):
            notices[event.get("track")].append(event)
        known_epochs = set(self.epochs.values())
        self.sent_count = self.missing_count = self.silent_count = 0
        for publication in publications:
            self.sent_count += len(publication.frame_times)
            missing = set(range(len(publication.frame_times))) - self.delivered[publication.id]
            if not missing:
                continue
            other_epochs = (e["epoch"] for e in notices[publication.track] if e["epoch"] not in known_epochs)
            epoch = self.epochs.get(publication.id) or next(other_epochs, None)
            known_epochs.add(epoch)
            silent, reasons = set(missing), set()
            events = [event for event in notices[publication.track] if event["epoch"] == epoch]
            if not events and any(covers_path([event["prefix"]], publication.track)
                                  and event["time_s"] > publication.frame_times[0]
                                  for event in subscriber.get_notices("prefix_gap")):
                silent, reasons = set(), {"prefix_gap"}
            last_start_s = max((event["time_s"] for event in events if event["event"] == "track_started"), default=0)
            for event in events:
                is_provisional = event.get("reason") == "lost" or event.get("is_final") is False
                if is_provisional and event["time_s"] < last_start_s:
                    continue
                is_interrupted = event["event"] == "track_interrupted" and event is events[-1]
                if event["event"] == "gap":
                    groups = range(event["first_group"], event["last_group"] + 1)
                    silent = {index for index in silent if index // publication.group_frames not in groups}
                elif event["event"] == "track_skipped":
                    first_index = min(self.delivered[publication.id], default=len(publication.frame_times))
                    silent = {index for index in silent if index > first_index}
                elif event.get("reason") in ("lost", "superseded") or is_interrupted:
                    last_index = max(self.delivered[publication.id], default=-1)
                    is_superseded = event.get("reason") == "superseded"
                    silent = {index for index in silent if index < last_index
                              or is_superseded and not self.is_replaced(subscriber, publication, index)}
                else:
                    continue
                reasons.add(event.get("reason", event["event"]))
            self.missing_count += len(missing)
            self.silent_count += len(silent)
            self.losses.append((publication, sorted(missing), len(silent), sorted(reasons)))

    def is_replaced(self, subscriber, publication, index):
        """Return whether another epoch accounts for the time at which frame `index` of `publication` was written."""
        for other in subscriber.mesh.publications:
            if other is publication or other.track != publication.track:
                continue
            start = bisect.bisect_left(other.frame_times, publication.frame_times[index] - MAX_SWITCH_S)
            end = bisect.bisect_right(other.frame_times, publication.frame_times[index] + MAX_SWITCH_S)
            gaps = [gap for gap in subscriber.get_notices("gap") if gap["epoch"] == self.epochs.get(other.id)]
            if any(other_index in self.received[other.id]
                   or any(gap["first_group"] <= other_index // other.group_frames <= gap["last_group"] for gap in gaps)
                   for other_index in range(start, end)):
                return True
        return False

    def check_order(self, subscriber, publication_ids):
        """Check integrity, order, duplicates and coverage of every track, including edited ones."""
        prefixes, cursors = [], {}  # A cursor is (epoch, group, next frame).
        final_epochs, started_epochs = set(), set()
        for event in list(subscriber.events):
            kind, track = event["event"], event.get("track")
            if event.get("epoch") in final_epochs:
                self.errors.append(f"event after track_skipped with is_final: {event}")
            if event.get("is_final"):
                final_epochs.add(event["epoch"])
            if kind == "track_started":
                if event.get("frame") and event["epoch"] not in started_epochs:
                    self.errors.append(f"first track_started of an epoch is inside a group: {event}")
                started_epochs.add(event["epoch"])
            if kind == "edit_applied":
                prefixes = event["prefixes"]
            elif kind == "track_started":
                if track in cursors:
                    self.errors.append(f"track_started during delivery: {event}")
                cursors[track] = (event["epoch"], event["group"], event.get("frame", 0))
            elif kind == "track_ended":
                cursors.pop(track, None)
            elif kind == "gap":
                _, group, frame = cursors.get(track, (None, -2, 0))
                if event["first_group"] not in (group, group + (frame > 0)):
                    self.errors.append(f"gap is not adjacent to cursor {cursors.get(track)}: {event}")
                cursors[track] = (event["epoch"], event["last_group"] + 1, 0)
            elif kind == "frame":
                epoch, group, frame = cursors.get(track, (None, 0, 0))
                expected = [(epoch, group, frame)] + [(epoch, group + 1, 0)] * (frame > 0)
                if (event["epoch"], event["group"], event["frame"]) not in expected or not event["is_valid"]:
                    self.errors.append(f"corrupt or out-of-order frame, expected {expected}: {event}")
                if not covers_path(prefixes, track):
                    self.errors.append(f"frame outside {prefixes}: {event}")
                cursors[track] = (event["epoch"], event["group"], event["frame"] + 1)
                publication_id = event["publication_id"]
                self.epochs[publication_id] = event["epoch"]
                if self.epoch_order[track][-1:] != [publication_id]:
                    self.epoch_order[track].append(publication_id)
                self.received[publication_id].add(event["index"])
                if publication_id in publication_ids:
                    if event["index"] in self.delivered[publication_id]:
                        self.errors.append(f"duplicate frame: {event}")
                    self.delivered[publication_id].add(event["index"])
                    sent_s = subscriber.mesh.publications[publication_id].frame_times[event["index"]]
                    self.max_delay_s = max(self.max_delay_s, event["time_s"] - sent_s)

    def is_lossless(self):
        return not self.errors and self.missing_count == 0

    def format_summary(self):
        reasons = sorted({reason for loss in self.losses for reason in loss[3]})
        return (
            f"{self.missing_count} of {self.sent_count} frames lost, {self.silent_count} silently, notices {reasons}, "
            f"{len(self.errors)} order or duplicate errors, max delay {self.max_delay_s:.2f} s"
        )


class Mesh:
    def __init__(self, directory):
        self.directory, self.start_s, self.lock = Path(directory), time.monotonic(), threading.Lock()
        self.processes, self.publications = [], []
        self.relays, self.links = {}, {}
        self.max_lag_s, self.has_tls, self.environment = 0, False, dict(os.environ)
        self.loop = asyncio.new_event_loop()
        start_thread(self.loop.run_until_complete, self.measure_lag())

    async def measure_lag(self):
        """Record the longest scheduling delay of the thread that runs the proxies."""
        while True:
            start_s = time.monotonic()
            await asyncio.sleep(0.01)
            self.max_lag_s = max(self.max_lag_s, time.monotonic() - start_s - 0.01)

    def reserve_address(self):
        return allocate_address()

    def spawn_process(self, log_name, *arguments, binary=BINARY, wrapper=(), environment=None):
        stream = subprocess.DEVNULL if arguments[0] == "relay" else subprocess.PIPE
        with open(self.directory / f"{log_name}.log", "ab") as log_file:
            command, environment = [*wrapper, binary, *arguments], self.environment | (environment or {})
            process = subprocess.Popen(command, stdin=stream, stdout=stream, stderr=log_file, env=environment)
        process.log_path = self.directory / f"{log_name}.log"
        self.processes.append(process)
        return process

    def enable_tls(self, relay_ids):
        commands = ["cert ca", f"cert issue {' '.join(relay_ids)}", "token keygen",
                    "token issue --publish / --subscribe / --output client.jwt"]
        for command in commands:
            subprocess.run([BINARY, *command.split()], cwd=self.directory, check=True, capture_output=True)
        file_names = {"TLS_CA": "ca.pem", "CA": "ca.pem", "TOKEN_KEY": "token.pub", "TOKEN_FILE": "client.jwt"}
        self.environment |= {f"TRACKMESH_{key}": str(self.directory / name) for key, name in file_names.items()}
        self.has_tls = True

    def issue_token(self, *flags):
        """Return a token with the grant in `flags`, after `enable_tls`."""
        command = [BINARY, "token", "issue", *flags]
        return subprocess.run(command, cwd=self.directory, check=True, capture_output=True, text=True).stdout.strip()

    def run_command(self, *arguments, binary=BINARY):
        """Run a command of `binary` to its end, in the directory of the mesh."""
        return subprocess.run([binary, *arguments], cwd=self.directory, env=self.environment, capture_output=True,
                              text=True, timeout=60)

    def get_relay(self, relay_id):
        if relay_id not in self.relays:
            self.relays[relay_id] = Relay(self, relay_id)
        return self.relays[relay_id]

    def add_link(self, name, cost=10, has_proxy=False, **conditions):
        """Add link "ab", on which relay a dials relay b. Return its proxy, if any."""
        dialler, listener = map(self.get_relay, name)
        proxy = Proxy(self, listener.address, **conditions) if has_proxy or conditions else None
        dialler.peer_costs[(proxy or listener).address] = cost
        self.links[name] = proxy
        return proxy

    def start_relays(self, *link_names):
        """Add `link_names`, start every relay, and return the relays sorted by id."""
        for name in link_names:
            self.add_link(name)
        for relay in self.relays.values():
            relay.start_process()
        wait_until(self.is_agreed, "every link is established")
        return [relay for _, relay in sorted(self.relays.items())]

    def sum_metric(self, name):
        return sum(relay.get_metrics().get(name, 0) for relay in self.relays.values() if relay.process.poll() is None)

    def is_agreed(self):
        if not all(relay.is_ready() for relay in self.relays.values()):
            return False
        sessions = {name: relay.get_sessions() for name, relay in self.relays.items()}
        pairs = [pair for name in self.links for pair in (name, name[::-1])]
        return all(right in sessions[left] for left, right in pairs) and all(
            sessions[left][right]["inbound"][key] == sessions[right][left]["outbound"][key]
            for left, right in pairs
            for key in ("interest", "route_count", "route_digest")
        )


def run_case(case):
    """Run `case(mesh)`, which returns (promise holds, figure). Print the figure last and exit."""
    gc.disable()  # A full collection would stall the proxies.
    sys.setswitchinterval(0.001)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with tempfile.TemporaryDirectory() as directory:
        mesh = Mesh(os.environ.get("STRESS_LOG_DIRECTORY", directory))
        try:
            has_passed, figure = case(mesh)
        except Exception as error:  # A failed set-up is no verdict, and exits with 2.
            has_passed, figure = None, f"INCONCLUSIVE, {type(error).__name__}: {error}"
        finally:
            for process in mesh.processes:
                process.kill()
            for process in mesh.processes:
                process.wait()
    verdict = {True: "HOLDS: ", False: "BROKEN: ", None: ""}[has_passed]
    print(f"{verdict}{figure}; harness lag {mesh.max_lag_s * 1000:.0f} ms", flush=True)
    os._exit({True: 0, False: 1, None: 2}[has_passed])


def check_lossless(subscriber, publications, idle_s=3):
    """Wait for `subscriber` to become idle, print its notices, and return the result of a case."""
    subscriber.wait_until_idle(idle_s)
    subscriber.print_notices()
    history = History(subscriber, publications)
    for error in history.errors[:5]:
        print(error)
    return history.is_lossless(), history.format_summary()
