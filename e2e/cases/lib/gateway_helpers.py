"""Processes, link faults, synthetic encoders and viewers for the gateway scripts.

TRACKMESH_BINARY and MOQ_BINARY select the programs. MOQ_RELAY_BINARY defaults to `moq-relay` beside MOQ_BINARY.
MOQ_CLIENT_BINARY is a build of ./moq_client; without it, scripts that need the client run `cargo build --release` there.
"""

import base64
import json
import os
import queue
import re
import select
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.request
from pathlib import Path

from common import allocate_address

BINARY = os.path.abspath(os.environ.get("TRACKMESH_BINARY", "target/release/trackmesh"))
MOQ_BINARY = os.path.abspath(os.environ.get("MOQ_BINARY", Path.home() / ".cache/trackmesh-tools/bin/moq"))
MOQ_RELAY_BINARY = os.path.abspath(os.environ.get("MOQ_RELAY_BINARY", Path(MOQ_BINARY).with_name("moq-relay")))
CLIENT_BINARY = os.path.abspath(os.environ.get("MOQ_CLIENT_BINARY", "target/release/examples/moq_client"))
BROADCAST = "match/cam-1.hang"
FRAME_RATE = 30
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))
START_S = time.monotonic()
processes = []


def has_argument(name):
    return name in sys.argv[1:]


def get_option(name, default):
    """Return the value of the argument `name=VALUE`, converted to the type of `default`."""
    values = [argument.split("=", 1)[1] for argument in sys.argv[1:] if argument.startswith(f"{name}=")]
    return type(default)(values[-1]) if values else default


def get_time_s():
    return time.monotonic() - START_S


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def poll_until(condition, timeout_s):
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.01)
    return True


def wait_until(condition, description, timeout_s=15):
    assert poll_until(condition, timeout_s), f"timeout after {timeout_s} s: {description}"


def split_address(address):
    return "127.0.0.1", int(address.split(":")[1])


def start_process(log_name, command, stdin=subprocess.DEVNULL, stdout=None):
    with open(f"{log_name}.log", "ab") as log_file:
        environment = os.environ | {"NO_COLOR": "1"}
        processes.append(subprocess.Popen(command, stdin=stdin, stdout=stdout or log_file, stderr=log_file, env=environment))
    return processes[-1]


def get_url_text(url):
    """Return the body, or None after any failure."""
    try:
        with HTTP.open(url, timeout=2) as response:
            return response.read().decode()
    except OSError:
        return None


class Server:
    def start_server(self):
        self.process = start_process(self.name, self.command)
        return self

    def wait_until_ready(self):
        wait_until(lambda: get_url_text(self.ready_url) is not None, f"{self.name} is ready")
        return self

    def stop_server(self, signal_number=signal.SIGKILL):
        self.process.send_signal(signal_number)
        return self.process.wait()


class Relay(Server):
    def __init__(self, name, peers=(), flags=()):
        self.name, self.address, self.admin_address = name, allocate_address(), allocate_address()
        self.ready_url = f"http://{self.admin_address}/readyz"
        self.command = [BINARY, "relay", "--id", name, "--listen", self.address, "--admin", self.admin_address, *flags]
        self.command += [f"--peer={peer.address}" for peer in peers]
        self.start_server()


class Gateway(Server):
    def __init__(self, name, relays, flags=()):
        self.name, self.address, self.admin_address = name, allocate_address(), allocate_address()
        self.ready_url = f"http://{self.admin_address}/readyz"
        self.command = [BINARY, "gateway", "--relay", ",".join(relay.address for relay in relays)]
        self.command += ["--listen", self.address, "--admin", self.admin_address, *flags]
        self.start_server().wait_until_ready()


class MoqRelay(Server):
    def __init__(self, name="moq-relay", upstream=None, flags=()):
        self.name, self.address = name, allocate_address()
        self.ready_url = f"http://{self.address}/certificate.sha256"
        self.command = [MOQ_RELAY_BINARY, f"--listen={self.address}", f"--web-http-listen={self.address}"]
        self.command += ["--listen-tls-generate=localhost", "--auth-public=**", "--connect-bind=127.0.0.1:0", "--log-level=warn"]
        self.command += [f"--cluster-connect=http://{upstream.address}/"] if upstream else []
        self.command += flags
        self.start_server().wait_until_ready()


def start_two_sites():
    """Return (encoders' endpoint, viewers' endpoint): gateways on two relays, or moq-relay with the argument `stock`."""
    if has_argument("stock"):
        return (MoqRelay(),) * 2
    venue = Relay("venue")
    edge = Relay("edge", [venue])
    return [Gateway(f"gateway-{relay.name}", [relay.wait_until_ready()]) for relay in (venue, edge)]


class Proxy:
    """Forwards TCP and UDP. A new flow goes to `target`. While `is_cut`, TCP bytes wait and UDP packets are lost."""

    def __init__(self, target, udp_rtt_s=0, tcp_mbit_s=None):
        self.target, self.address, self.is_cut = target, allocate_address(), False
        self.udp_rtt_s, self.tcp_mbit_s, self.delayed_packets = udp_rtt_s, tcp_mbit_s, queue.SimpleQueue()
        start_thread(self.send_delayed_packets)
        start_thread(self.accept_connections, socket.create_server(split_address(self.address)))
        listener = socket.socket(type=socket.SOCK_DGRAM)
        listener.bind(split_address(self.address))
        start_thread(self.forward_packets, listener)

    def accept_connections(self, listener):
        while True:
            start_thread(self.serve_connection, listener.accept()[0])

    def serve_connection(self, client):
        poll_until(lambda: not self.is_cut, 1000)
        server = socket.socket()
        if self.tcp_mbit_s:
            server.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
            server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
        try:
            server.connect(split_address(self.target.address))
        except OSError:
            return client.close()
        start_thread(self.copy_bytes, client, server)
        self.copy_bytes(server, client)

    def copy_bytes(self, source, destination):
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        try:
            while chunk := source.recv(4096 if self.tcp_mbit_s else 65536):
                if self.tcp_mbit_s:
                    time.sleep(len(chunk) * 8e-6 / self.tcp_mbit_s)
                poll_until(lambda: not self.is_cut, 1000)
                destination.sendall(chunk)
        except OSError:
            pass
        poll_until(lambda: not self.is_cut, 1000)
        try:
            destination.shutdown(socket.SHUT_WR)
        except OSError:
            pass

    def send_packet(self, udp_socket, packet, address):
        if self.udp_rtt_s:
            self.delayed_packets.put((time.monotonic() + self.udp_rtt_s / 2, udp_socket, packet, address))
        else:
            udp_socket.sendto(packet, address)

    def send_delayed_packets(self):
        while True:
            due_s, udp_socket, packet, address = self.delayed_packets.get()
            time.sleep(max(0, due_s - time.monotonic()))
            udp_socket.sendto(packet, address)

    def forward_packets(self, listener):
        """A client's QUIC connections share its port. A connection id goes to the servers known when it first appeared."""
        flows, clients, handshake_targets, id_targets = {}, {}, {}, {}
        while True:
            for readable in select.select([listener, *clients], [], [])[0]:
                packet, sender = readable.recvfrom(65536)
                if self.is_cut:
                    continue
                if readable is not listener:
                    self.send_packet(listener, packet, clients[readable])
                    continue
                if sender not in flows:
                    flows[sender] = (socket.socket(type=socket.SOCK_DGRAM), set())
                    flows[sender][0].bind(split_address(allocate_address()))
                    clients[flows[sender][0]] = sender
                upstream, known_targets = flows[sender]
                if packet[0] & 0x80:
                    offset = 7 + packet[5]
                    targets = [handshake_targets.setdefault(packet[offset : offset + packet[offset - 1]], self.target.address)]
                    known_targets.update(targets)
                else:
                    targets = id_targets.setdefault(packet[1:9], list(known_targets))
                for address in targets:
                    self.send_packet(upstream, packet, split_address(address))


class JsonProcess:
    def __init__(self, log_name, command):
        self.process = start_process(log_name, command, subprocess.PIPE, subprocess.PIPE)
        self.events, self.lock, self.on_event = [], threading.RLock(), None
        start_thread(self.read_events)

    def read_events(self):
        for line in self.process.stdout:
            if line.endswith(b"\n"):
                self.events.append(json.loads(line) | {"time_s": round(get_time_s(), 3)})
                if self.on_event:
                    self.on_event(self.events[-1])

    def send_command(self, command_type, **fields):
        with self.lock:
            try:
                self.process.stdin.write(json.dumps({"type": command_type, **fields}).encode() + b"\n")
                self.process.stdin.flush()
            except (BrokenPipeError, ValueError):
                pass

    def get_events(self, kind, **fields):
        return [event for event in list(self.events) if event["event"] == kind and fields.items() <= event.items()]

    def print_notices(self):
        for event in list(self.events):
            if event["event"] not in ("group", "frame", "group_end"):
                print("   ", event)


class NativePublisher(JsonProcess):
    """Runs `trackmesh pub --json`."""

    def __init__(self, relay, flags=()):
        super().__init__("pub", [BINARY, "pub", "--relay", relay.address, "--json", *flags])

    def write_frame(self, track, payload, is_group_start):
        self.send_command("frame", track=track, group_start=is_group_start, payload=base64.b64encode(payload.encode()).decode())


class MoqClient(JsonProcess):
    """Runs ./moq_client."""

    def __init__(self, endpoint, role="subscriber", version="-", hop="-", target="", scheme="http"):
        super().__init__("moq_client", [CLIENT_BINARY, f"{scheme}://{endpoint.address}/{target}", role, version, str(hop)])
        self.request_count = 0

    def request_track(self, track, broadcast=BROADCAST, command_type="subscribe", **fields):
        with self.lock:
            self.request_count += 1
            self.send_command(command_type, id=self.request_count, broadcast=broadcast, track=track, **fields)
            return self.request_count

    def get_payloads(self, request_id):
        return [event["payload"] for event in self.get_events("frame", id=request_id)]


class Camera:
    """A broadcast with `catalog.json`. Each media payload is `LABEL TRACK GROUP FRAME`."""

    def __init__(self, client, label="main", broadcast=BROADCAST, tracks=None, catalog_extension=None, padding=0):
        """`tracks` maps each name to its frames per group."""
        self.client, self.label, self.broadcast, self.padding = client, label, broadcast, padding
        self.tracks, self.catalog_count, self.tick_count, self.sent_times = {}, 0, 0, {}
        self.is_paused, self.is_running, self.start_s = False, True, time.monotonic()
        self.send_command("broadcast")
        self.send_command("track", track="catalog.json")
        for name, group_frames in ({"video": 30, "audio": 1} if tracks is None else tracks).items():
            self.add_track(name, group_frames)
        self.write_catalog(catalog_extension)
        self.send_command("announce")
        start_thread(self.write_frames)

    def send_command(self, command_type, **fields):
        self.client.send_command(command_type, broadcast=self.broadcast, **fields)

    def add_track(self, name, group_frames, first_group=0):
        with self.client.lock:
            self.send_command("track", track=name)
            self.tracks[name] = [group_frames, first_group * group_frames]

    def end_track(self, name, command_type="end_track"):
        with self.client.lock:
            group_frames, frame_count = self.tracks.pop(name)
            if frame_count % group_frames:
                self.send_command("end_group", track=name, group=frame_count // group_frames)
            self.send_command(command_type, track=name)

    def write_group(self, track, group, payload):
        with self.client.lock:
            self.send_command("group", track=track, group=group)
            self.send_command("frame", track=track, group=group, payload=payload, timestamp=self.tick_count * 1000 // FRAME_RATE)
            self.send_command("end_group", track=track, group=group)

    def write_catalog(self, extension=None):
        catalog = {kind: {"renditions": {name: {} for name in self.tracks if name.startswith(kind)}} for kind in ("video", "audio")}
        catalog |= {"label": self.label, "version": self.catalog_count} | (extension or {})
        self.write_group("catalog.json", self.catalog_count, json.dumps(catalog))
        self.catalog_count += 1

    def write_frames(self):
        while self.is_running and self.client.process.poll() is None:
            with self.client.lock:
                for name, state in () if self.is_paused else self.tracks.items():
                    group, index = divmod(state[1], state[0])
                    state[1] += 1
                    if index == 0:
                        self.send_command("group", track=name, group=group)
                    payload = f"{self.label} {name} {group} {index}"
                    self.sent_times[payload] = get_time_s()
                    timestamp = self.tick_count * 1000 // FRAME_RATE
                    self.send_command("frame", track=name, group=group, payload=payload, timestamp=timestamp, padding=self.padding)
                    if index == state[0] - 1:
                        self.send_command("end_group", track=name, group=group)
            self.tick_count += 1
            time.sleep(max(0, self.start_s + self.tick_count / FRAME_RATE - time.monotonic()))


def format_moq_command(endpoint, arguments, target="", broadcast=BROADCAST):
    """Return a command line of the stock `moq`. `target` is the URL's path and query."""
    flags = ["--connect-bind", "127.0.0.1:0", "--connect-websocket-enabled=false"] + ["--broadcast", broadcast] * bool(broadcast)
    return [MOQ_BINARY, "--connect", f"http://{endpoint.address}/{target}", *flags, *arguments.split()]


def start_encoder(endpoint, path, target="", broadcast=BROADCAST, flags=""):
    """Start `ffmpeg | moq import ts`, and return the `moq` process. Its `playback` is the ffmpeg process."""
    command = f"ffmpeg -nostdin -v error -re -i {path} -c copy -flush_packets 1 -f mpegts -pes_payload_size 0 -muxdelay 0 -"
    playback = start_process("ffmpeg", command.split(), stdout=subprocess.PIPE)
    process = start_process("import", format_moq_command(endpoint, f"{flags} import ts", target, broadcast), playback.stdout)
    playback.stdout.close()
    process.playback = playback
    return process


def extract_frames(stream):
    """Return the first 64 bytes of each H.264 slice in the MPEG-TS `stream`."""
    packets = (stream[offset : offset + 188] for offset in range(0, len(stream) - 187, 188))
    payloads, video_pid = [], None
    for packet in packets:
        payload, pid = packet[5 + packet[4] :] if packet[3] & 0x20 else packet[4:], (packet[1] & 0x1F, packet[2])
        if packet[1] & 0x40 and payload.startswith(b"\0\0\1\xe0"):
            video_pid = pid
        if pid == video_pid:
            payloads.append(payload)
    return re.findall(rb"\x00\x00\x01[\x41\x65](.{64})", b"".join(payloads), re.DOTALL)


def encode_source(path, seed=1, duration_s=60, keyframe_interval_s=1):
    """Write H.264 and AAC to `path`. Return a map from each video frame to its index."""
    inputs = f"-f lavfi -i testsrc2=size=96x54:rate={FRAME_RATE},noise=alls=20:allf=t:all_seed={seed} -f lavfi -i sine"
    encoding = f"-t {duration_s} -c:v libx264 -preset ultrafast -tune zerolatency -threads 1 -g {FRAME_RATE * keyframe_interval_s}"
    command = f"ffmpeg -nostdin -y -v error {inputs} {encoding} -c:a aac -aac_coder fast -pes_payload_size 0 {path}"
    subprocess.run(command.split(), check=True)
    return {frame: index for index, frame in enumerate(extract_frames(Path(path).read_bytes()))}


class Exporter:
    """Runs `moq export ts`, and records its output and the time of each write."""

    def __init__(self, endpoint, arguments="", broadcast=BROADCAST, flags="", target=""):
        command = format_moq_command(endpoint, f"{flags} export ts {arguments}", target, broadcast)
        self.process, self.stream, self.write_times = start_process("export", command, stdout=subprocess.PIPE), bytearray(), []
        start_thread(self.read_stream)

    def read_stream(self):
        while chunk := self.process.stdout.read1():
            self.stream += chunk
            self.write_times.append(get_time_s())

    def get_indexes(self, source):
        return [source[frame] for frame in extract_frames(bytes(self.stream)) if frame in source]


def format_ranges(numbers):
    ranges = []
    for number in numbers:
        if ranges and number == ranges[-1][1] + 1:
            ranges[-1][1] = number
        else:
            ranges.append([number, number])
    return ",".join(f"{first}-{last}" if last > first else str(first) for first, last in ranges) or "none"


def run_main(run_case):
    """Run `run_case`, which returns (promise holds, figure). Exit with 0 if it holds, 1 if not, and 2 if the set-up fails."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = os.environ.get("STRESS_LOG_DIRECTORY", temporary_directory)
        os.makedirs(directory, exist_ok=True)
        os.chdir(directory)
        try:
            has_held, figure = run_case()
            exit_code, verdict = (0, f"HOLDS: {figure}") if has_held else (1, f"BROKEN: {figure}")
        except Exception as error:
            traceback.print_exc()
            exit_code, verdict = 2, f"SET-UP FAILED: {error}"
        finally:
            for process in list(processes):
                process.kill()
                process.wait()
    print(verdict, flush=True)
    os._exit(exit_code)
