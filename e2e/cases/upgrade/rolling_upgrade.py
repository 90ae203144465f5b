"""Upgrade a secured mesh from TRACKMESH_OLD_BINARY to TRACKMESH_BINARY one process at a time under load, then roll it back (O14).

Usage: rolling_upgrade.py [control] [order=changelog|relays_first|random] [seed=N] [gateways=0|1] [proxies=0|1] [rollback=0|1] [crash=0|1]
                          [scheme=http|ws] [version=MOQ_VERSION] [single=0|1] [load=TRACK_COUNT]

The mesh has two origins (a, b), two hubs (h, i), two edges (e, f), two `pub`, three `sub`, and a pair of gateways behind one
address for a MoQ encoder and another for a MoQ viewer. The old executable makes every credential. `order=changelog` follows
CHANGELOG.md: publishers and gateways, then relays, then subscribers. The rollback reverses the order.
`crash=1` kills each relay instead of draining it, and allows `track_interrupted`.
`single=1` has one hub and one relay for each client, and allows it too.
`load=N` adds N synthetic tracks, whose `pub` and `sub` are not replaced.
`control` makes the same restarts with TRACKMESH_BINARY only. Each `trackmesh-gateway` must be beside its `trackmesh`.

Exit status 1: a lost, repeated or reordered frame, a false notice, a nonzero exit status, or a failed operator command.
"""

import itertools
import json
import os
import random
import subprocess
import threading
import time

import gateway_helpers
from common import BINARY, IS_CONTROL, OLD_BINARY, History, Publisher, Subscriber, poll_until, run_case, start_thread, wait_until
from gateway_helpers import Camera, MoqClient, format_ranges, get_option, get_url_text

FIRST_BINARY = BINARY if IS_CONTROL else OLD_BINARY and os.path.abspath(OLD_BINARY)
RANDOM = random.Random(get_option("seed", 1))
IS_SINGLE = bool(get_option("single", 0))
SETTLE_S = 1.0
failures = []


def record_failure(text):
    failures.append(text)
    print(f"FAILURE: {text}", flush=True)


def check_exit_status(name, process, timeout_s=20):
    if not poll_until(lambda: process.poll() is not None, timeout_s):
        record_failure(f"{name} has not exited after {timeout_s} s")
    elif process.returncode:
        log_tail = process.log_path.read_text().splitlines()[-1:]
        record_failure(f"{name} exited with {process.returncode}: {log_tail}")


def create_credentials(mesh):
    for command in ("cert ca", "cert issue a b h i e f", "token keygen", "token issue --publish / --subscribe / --output client.jwt"):
        subprocess.run([FIRST_BINARY, *command.split()], cwd=mesh.directory, check=True, capture_output=True)
    (mesh.directory / "deny.toml").write_text('token_ids = ["revoked"]\nprefixes = ["/denied"]\n')
    names = {"TLS_CA": "ca.pem", "CA": "ca.pem", "TOKEN_KEY": "token.pub", "TOKEN_FILE": "client.jwt", "DENY_LIST": "deny.toml"}
    mesh.environment |= {f"TRACKMESH_{key}": str(mesh.directory / name) for key, name in names.items()}
    mesh.has_tls = True


class RelaySlot:
    def __init__(self, relay):
        self.name, self.relay = f"relay {relay.id}", relay
        self.proxies = [proxy for name, proxy in relay.mesh.links.items() if proxy and name[1] == relay.id]

    def replace_process(self, binary):
        """Do what `systemctl restart` does, and wait for `/readyz`."""
        if get_option("crash", 0):
            self.relay.kill_process()
        else:
            self.relay.process.terminate()
            check_exit_status(self.name, self.relay.process)
        for proxy in self.proxies:
            proxy.close_port()
        self.relay.spawn_options = {"binary": binary}
        self.relay.start_process()
        for proxy in self.proxies:
            proxy.open_port()
        wait_until(self.relay.is_ready, f"{self.name} is ready")


class PublisherSlot:
    """Publishes long tracks, and a short clip about every 0.5 s. A replacement continues each long track as a new epoch."""

    def __init__(self, mesh, name, relays):
        self.mesh, self.name, self.relays = mesh, f"pub {name}", relays[: 2 - IS_SINGLE]
        self.tracks, self.clip_prefix = [f"/league/{name}/cam-{index}" for index in range(6)], f"/league/{name}-clips"
        self.lock, self.publisher, self.exit_checks, self.is_running = threading.Lock(), None, [], True
        self.replace_process(FIRST_BINARY)
        start_thread(self.write_clips)

    def replace_process(self, binary):
        successor = Publisher(self.mesh, self.relays, binary=binary)
        time.sleep(0.5)
        with self.lock:
            self.close_publisher()
            self.publisher = successor
            for track in self.tracks:
                successor.start_track(track, frame_bytes=600, keyframe_bytes=8000)

    def close_publisher(self):
        if self.publisher:
            self.publisher.close_input()
            self.exit_checks.append(start_thread(check_exit_status, f"{self.name} {self.publisher.process.args[0]}", self.publisher.process))

    def write_clips(self):
        for index in itertools.count():
            with self.lock:
                if not self.is_running:
                    return self.close_publisher()
                track = f"{self.clip_prefix}/{index}"
                self.publisher.start_track(track, group_frames=4)
                time.sleep(0.3)
                self.publisher.end_track(track)
            time.sleep(0.2)


class SubscriberSlot:
    """A replacement overlaps its predecessor. Each process is checked for the time in which it ran."""

    def __init__(self, mesh, name, relays):
        self.mesh, self.name, self.relays, self.subscribers = mesh, f"sub {name}", relays[: 2 - IS_SINGLE], []
        self.replace_process(FIRST_BINARY)

    def replace_process(self, binary):
        subscriber = Subscriber(self.mesh, self.relays, "/league", binary=binary)
        subscriber.start_s, subscriber.stop_s = time.monotonic(), None
        if self.subscribers:
            time.sleep(3)
            self.subscribers[-1].stop_s = time.monotonic()
            self.subscribers[-1].process.terminate()
        self.subscribers.append(subscriber)

    def check_histories(self):
        frame_count = 0
        for number, subscriber in enumerate(self.subscribers):
            name, history = f"{self.name} #{number}", History(subscriber, self.mesh.publications)
            for error in history.errors[:3]:
                record_failure(f"{name}: {error}")
            end_s = subscriber.stop_s - 2.5 if subscriber.stop_s else float("inf")
            for publication in self.mesh.publications:
                times = publication.frame_times
                expected = {index for index, sent_s in enumerate(times) if subscriber.start_s <= sent_s <= end_s}
                frame_count += len(history.delivered[publication.id])
                if missing := sorted(expected - history.delivered[publication.id]):
                    sent_s = times[missing[0]] - self.mesh.start_s
                    record_failure(f"{name} lacks frames {format_ranges(missing)} of {publication.track}, sent at {sent_s:.1f} s")
            for event in subscriber.notices:
                is_expected = event["event"] in ("edit_applied", "synced", "track_started", "session_closed")
                is_expected |= event["event"] == "track_interrupted" and (IS_SINGLE or bool(get_option("crash", 0)))
                if not is_expected and (event["event"], event.get("reason")) != ("track_ended", "finished"):
                    record_failure(f"{name} got {event | {'time_s': round(event['time_s'] - self.mesh.start_s, 1)}}")
            if not subscriber.stop_s and subscriber.process.poll() is not None:
                record_failure(f"{name} exited with {subscriber.process.returncode}")
            print(f"{name}: max delay {history.max_delay_s:.2f} s, {dict(subscriber.count_notices())}")
        return frame_count


class GatewaySlot:
    """One of two gateways behind `balancer`."""

    def __init__(self, mesh, name, relays):
        self.mesh, self.name, self.relays = mesh, f"gateway {name}", relays[: 2 - IS_SINGLE]
        self.address, self.admin_address = gateway_helpers.allocate_address(), mesh.reserve_address()
        self.start_process(FIRST_BINARY)

    def start_process(self, binary):
        flags = ["--relay", ",".join(relay.address for relay in self.relays), "--listen", self.address, "--admin", self.admin_address]
        self.process = self.mesh.spawn_process(self.name.replace(" ", "-"), "gateway", *flags, "--drain-timeout", "10s", binary=binary)
        wait_until(lambda: get_url_text(f"http://{self.admin_address}/readyz"), f"{self.name} is ready")

    def replace_process(self, binary):
        self.balancer.target = self.partner
        self.process.terminate()
        check_exit_status(self.name, self.process, timeout_s=45)  # CHANGELOG.md allows `--drain-timeout` plus 35 s.
        self.start_process(binary)
        time.sleep(2)


def start_gateway_pair(mesh, name, relays):
    first, second = GatewaySlot(mesh, f"{name}-1", relays), GatewaySlot(mesh, f"{name}-2", relays[::-1])
    first.partner, second.partner = second, first
    first.balancer = second.balancer = gateway_helpers.Proxy(first)
    return [first, second]


def check_viewer(viewer, camera):
    """Check the video track. README's known issue 515 covers tracks with one frame in each group, so the camera has none."""
    received = viewer.get_payloads(1)
    sent = list(camera.sent_times)
    expected = sent[sent.index(received[0]) :]
    if missing := sorted(set(expected) - set(received), key=sent.index):
        sent_s = camera.sent_times[missing[0]] + gateway_helpers.START_S - camera.mesh_start_s
        record_failure(f"the MoQ viewer lacks {len(missing)} frames from '{missing[0]}', sent at {sent_s:.1f} s, to '{missing[-1]}'")
    if len(received) > len(set(received)):
        record_failure(f"the MoQ viewer got {len(received) - len(set(received))} frames twice")
    for event in viewer.events:
        is_other_broadcast = event.get("broadcast", camera.broadcast) != camera.broadcast
        if not is_other_broadcast and event["event"] not in ("announced", "subscribed", "group", "frame", "group_end"):
            record_failure(f"the MoQ viewer got {event}")
    return len(received)


def start_reader(mesh, *arguments):
    """Return the list that collects (time, line) from a client command that is not replaced."""
    process, lines = mesh.spawn_process(f"{arguments[0]}{len(mesh.processes)}", *arguments, binary=FIRST_BINARY), []
    start_thread(lines.extend, ((round(time.monotonic() - mesh.start_s, 1), line.decode().strip()) for line in process.stdout))
    return lines


def check_readers(mesh, listing, gateway_events):
    """`ls --watch` must remove a long track only when its `pub` has ended it. A gateway's tracks must have no notice of loss."""
    end_times = [publication.frame_times[-1] - mesh.start_s for publication in mesh.publications if "/cam-" in publication.track]
    for time_s, line in list(listing):
        if line.startswith("- ") and "/cam-" in line and not any(-0.5 < time_s - end_s < 2 for end_s in end_times):
            record_failure(f"`ls --watch` printed '{line}' at {time_s} s")
    for time_s, line in list(gateway_events):
        event = json.loads(line)
        if event["event"] in ("gap", "prefix_gap") or event.get("reason") == "lost":
            record_failure(f"`sub` of the gateway's tracks got {line} at {time_s} s")


def check_commands(mesh, step_name):
    """Run the operator's commands of both releases against the mixed mesh."""
    edge = max((mesh.relays[name] for name in "ef"), key=lambda relay: relay.get_metrics()["outbound_routes"])
    admin_flags = ["--admin", edge.admin_address]
    for binary in {FIRST_BINARY, BINARY}:
        for arguments in (["verify", *admin_flags], ["top", *admin_flags], ["status", *admin_flags],
                          ["trace", *admin_flags, "/league/one/cam-0"]):
            result = mesh.run_command(*arguments, binary=binary)
            if result.returncode:
                record_failure(f"after {step_name}, {binary} {arguments[0]} exited with {result.returncode}: {result.stdout}{result.stderr}")


def run_upgrade(mesh):
    assert FIRST_BINARY, "TRACKMESH_OLD_BINARY is not set"
    os.chdir(mesh.directory)
    create_credentials(mesh)
    for name in ("ah", "bh", "eh", "fh") if IS_SINGLE else ("ah", "ai", "bh", "bi", "eh", "ei", "fh", "fi", "hi"):
        mesh.add_link(name, **({"rtt_ms": 40} if get_option("proxies", 0) else {}))
    for relay in mesh.relays.values():
        relay.spawn_options, relay.transit_cost = {"binary": FIRST_BINARY}, 0 if relay.id in "hi" else 1000
    relays = mesh.start_relays()
    a, b, e, f = relays[:4]
    subscribers = [SubscriberSlot(mesh, name, pair) for name, pair in (("ef", [e, f]), ("fe", [f, e]), ("ba", [b, a]))]
    publishers = [PublisherSlot(mesh, "one", [a, b]), PublisherSlot(mesh, "two", [b, a])]
    edge_flags = ["--relay", f"{e.address},{f.address}"]
    listing = start_reader(mesh, "ls", *edge_flags, "--watch", "/league")
    gateway_events, gateways = start_reader(mesh, "sub", *edge_flags, "--json", "/match"), []
    load_lines = []
    if track_count := get_option("load", 0):
        load_lines = start_reader(mesh, "sub", *edge_flags, "/load")
        start_reader(mesh, "pub", "--relay", f"{a.address},{b.address}", "--count", str(track_count), "--fps", "10", "/load/cam")
    if get_option("gateways", 1):
        gateways = start_gateway_pair(mesh, "encoder", [a, b]) + start_gateway_pair(mesh, "viewer", [e, f])
        target = "?jwt=" + (mesh.directory / "client.jwt").read_text().strip()
        options = {"target": target, "scheme": get_option("scheme", "http"), "version": get_option("version", "-")}
        encoder, viewer = MoqClient(gateways[0].balancer, "publisher", **options), MoqClient(gateways[2].balancer, **options)
        mesh.processes += [encoder.process, viewer.process]
        camera = Camera(encoder, tracks={"video": 30}, padding=1000)
        camera.mesh_start_s = mesh.start_s
        viewer.request_track("video", max_age_ms=10_000)
        wait_until(lambda: viewer.get_payloads(1), "the MoQ viewer has a frame")
    relay_slots = RANDOM.sample([RelaySlot(relay) for relay in relays], len(relays))
    steps = publishers + gateways + relay_slots + subscribers
    steps = {"changelog": steps, "relays_first": relay_slots + publishers + gateways + subscribers,
             "random": RANDOM.sample(steps, len(steps))}[get_option("order", "changelog")]
    time.sleep(6)
    plan = [(slot, BINARY) for slot in steps] + [(slot, FIRST_BINARY) for slot in steps[::-1] if get_option("rollback", 1)]
    for index, (slot, binary) in enumerate(plan):
        step_name = f"{'upgrade' if index < len(steps) else 'rollback'} of {slot.name}"
        print(f"{time.monotonic() - mesh.start_s:6.1f} s {step_name}", flush=True)
        slot.replace_process(binary)
        time.sleep(SETTLE_S)
        if isinstance(slot, RelaySlot):
            check_commands(mesh, step_name)
    for slot in publishers:
        slot.is_running = False
    if gateways:
        camera.is_paused = True
    time.sleep(1.5)
    for thread in [thread for slot in publishers for thread in slot.exit_checks]:
        thread.join()
    time.sleep(5)
    frame_count = sum(slot.check_histories() for slot in subscribers) + (check_viewer(viewer, camera) if gateways else 0)
    check_readers(mesh, listing, gateway_events)
    if load_notices := [entry for entry in list(load_lines) if any(word in entry[1] for word in ("gap", "ended", "skipped"))]:
        record_failure(f"`sub /load` got {len(load_notices)} notices, first {load_notices[0]}")
    if track_count:
        print(f"`sub /load` printed {len(load_lines)} lines, first {load_lines[:3]}, last {load_lines[-1]}")
    for path in mesh.directory.glob("*.log"):
        if "panicked" in path.read_text(errors="replace"):
            record_failure(f"{path.name} has a panic")
    return not failures, f"{len(plan)} restarts, {frame_count} frames checked, {len(failures)} failures"


if __name__ == "__main__":
    run_case(run_upgrade)
