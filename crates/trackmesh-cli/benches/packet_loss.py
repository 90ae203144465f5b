#!/usr/bin/env python3
"""Measures cold joins across one relay link that has delay and packet loss.

Two relays run with TLS in network namespaces of their own. Steady tracks load the link, while one
viewer flips between tracks that its relay does not have. Prints one JSON object.

Requires root, and the Debian packages curl, iproute2, vde-switch and vde-wirefilter.
"""

import argparse
import base64
import contextlib
import json
import os
import re
import subprocess
import tempfile
import threading
import time
from pathlib import Path
from subprocess import DEVNULL, PIPE

ADDRESSES = {"origin": "192.0.2.1", "edge": "192.0.2.2"}
CLIENT_FLAGS = "--relay 127.0.0.1:4443 --ca ca.pem --token-file client.jwt"
FRAME_RATE = 30
EDIT_RATE = 25
# A track stays selected for 1 s, and is selected again only after the edge's cache has freed it.
SELECTED_TRACK_COUNT = 25
COLD_TRACK_COUNT = 500
# Each publisher writes its tracks in one burst, so several spread the load over the frame interval.
PUBLISHER_COUNT = 10
WARM_UP_SECONDS = 5
DRAIN_SECONDS = 3


class Testbed(contextlib.ExitStack):
    """Two namespaces, their link and their processes. Leaving the context removes them all."""

    def __init__(self, binary):
        super().__init__()
        self.binary = str(Path(binary).resolve())
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.namespaces = {host: f"trackmesh-{os.getpid()}-{host}" for host in ADDRESSES}

    def spawn_process(self, host, command, stdin=DEVNULL, stdout=DEVNULL):
        program, *arguments = command.split()
        program = self.binary if program == "trackmesh" else program
        command = ["ip", "netns", "exec", self.namespaces[host], program, *arguments]
        process = subprocess.Popen(command, cwd=self.directory, text=True, stdin=stdin, stdout=stdout, stderr=DEVNULL)
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def run_command(self, host, command):
        process = self.spawn_process(host, command, stdout=PIPE)
        output, _ = process.communicate()
        if process.returncode != 0:
            raise RuntimeError(f"`{command}` exited with status {process.returncode}")
        return output

    def create_link(self, rtt_ms, loss_percent, mbit_s):
        for namespace in self.namespaces.values():
            subprocess.run(["ip", "netns", "add", namespace], check=True)
            self.callback(subprocess.run, ["ip", "netns", "delete", namespace])
        for host in ADDRESSES:
            self.run_command("origin", f"ip tuntap add {host} mode tap")
        self.spawn_process("origin", f"vde_switch --hub --tap origin --sock {self.directory}/hub", stdin=PIPE)
        time.sleep(1)
        conditions = f"-d {rtt_ms / 2} -l {loss_percent}"
        if mbit_s:
            conditions += f" -b {mbit_s * 125_000}"
        self.spawn_process("origin", f"wirefilter -v {self.directory}/hub:tap://edge {conditions}", stdin=PIPE)
        time.sleep(1)
        self.run_command("origin", f"ip link set edge netns {self.namespaces['edge']}")
        for host, address in ADDRESSES.items():
            self.run_command(host, "ip link set lo up")
            self.run_command(host, f"ip link set {host} up txqueuelen 10000")
            self.run_command(host, f"ip address add {address}/30 dev {host}")

    def start_relays(self, congestion_control):
        for command in ["cert ca", "cert issue origin edge", "token keygen"]:
            self.run_command("origin", f"trackmesh {command}")
        self.run_command("origin", "trackmesh token issue --publish / --subscribe / --output client.jwt")
        flags = "--listen 0.0.0.0:4443 --admin 127.0.0.1:9443 --tls-ca ca.pem --token-key token.pub"
        flags += f" --congestion-control {congestion_control}"
        for host, peer in [("origin", ""), ("edge", f"--peer {ADDRESSES['origin']}:4443")]:
            self.spawn_process(host, f"trackmesh relay {flags} --tls-cert {host}.pem --tls-key {host}.key {peer}")
        time.sleep(2)

    def read_retransmission_percent(self):
        """Exceeds the configured loss if the emulated link itself drops packets."""
        statistics = self.run_command("origin", f"ss -tin dst {ADDRESSES['edge']}")
        counts = dict(re.findall(r"bytes_(sent|retrans):(\d+)", statistics))
        return round(100 * int(counts.get("retrans", 0)) / int(counts["sent"]), 3)

    def sum_metric(self, name):
        """Sums every series of the metric `name` on both relays."""
        pages = [self.run_command(host, "curl -sf --noproxy * 127.0.0.1:9443/metrics") for host in ADDRESSES]
        values = re.findall(rf"^{name}\S* (\d+)$", "".join(pages), re.MULTILINE)
        if not values:
            raise RuntimeError(f"the relays have no metric {name}")
        return sum(map(int, values))


class Viewer:
    """Adds one cold track with each edit, open-loop, and times its `synced` and its first frame."""

    def __init__(self, testbed):
        self.process = testbed.spawn_process("edge", f"trackmesh sub --json {CLIENT_FLAGS} /steady/0/0", PIPE, PIPE)
        self.pending = {"synced": {}, "frame": {}}
        self.waits = {"synced": [], "frame": []}
        # The arrival time of each frame of the steady track, less its offset in the schedule.
        self.steady_offsets = []
        threading.Thread(target=self.read_events, daemon=True).start()

    def read_events(self):
        for line in self.process.stdout:
            now, event = time.monotonic(), json.loads(line)
            path = event.get("track") or event.get("prefix")
            if event["event"] == "frame" and path == "/steady/0/0":
                self.steady_offsets.append(now - int(base64.b64decode(event["payload"])) / FRAME_RATE)
            elif event["event"] in self.pending:
                self.end_wait(event["event"], path, now)

    def end_wait(self, name, path, now):
        if (start := self.pending[name].pop(path, None)) is not None:
            self.waits[name].append(now - start)

    def run_edits(self, seconds):
        """A join that does not complete stays selected, and counts with the time that it waited."""
        start, selected_paths = time.monotonic(), []
        self.steady_offsets.clear()
        for index in range(seconds * EDIT_RATE):
            edit_time, path = start + index / EDIT_RATE, f"/cold/match/{index % COLD_TRACK_COUNT}"
            time.sleep(max(0, edit_time - time.monotonic()))
            for name, pending in self.pending.items():
                self.end_wait(name, path, edit_time)
                pending[path] = edit_time
            selected_paths = [*selected_paths, path][-SELECTED_TRACK_COUNT:]
            prefixes = ["/steady/0/0", *selected_paths, *self.pending["frame"].copy()]
            print(json.dumps({"type": "interest", "prefixes": prefixes}), file=self.process.stdin, flush=True)
        time.sleep(DRAIN_SECONDS)
        for name, pending in self.pending.items():
            for path in pending.copy():
                self.end_wait(name, path, time.monotonic())


def summarise_milliseconds(seconds):
    samples = sorted(seconds)
    quantiles = {"p50": 0.5, "p99": 0.99, "max": 1} if samples else {}
    return {name: round(1000 * samples[int(quantile * (len(samples) - 1))]) for name, quantile in quantiles.items()}


def measure_joins(testbed, options):
    for index in range(PUBLISHER_COUNT):
        count = options.tracks // PUBLISHER_COUNT
        testbed.spawn_process("origin", f"trackmesh pub {CLIENT_FLAGS} /steady/{index} --count {count}")
        time.sleep(1.1 / FRAME_RATE)
    testbed.spawn_process("origin", f"trackmesh pub {CLIENT_FLAGS} /cold/match --count {COLD_TRACK_COUNT}")
    log_path = testbed.directory / "steady.log"
    with log_path.open("w") as log:
        testbed.spawn_process("edge", f"trackmesh sub {CLIENT_FLAGS} /steady", stdout=log)
    viewer = Viewer(testbed)
    time.sleep(WARM_UP_SECONDS)
    warm_up_unusable_count = testbed.sum_metric("trackmesh_sessions_unusable_total")
    viewer.run_edits(options.seconds)
    log = log_path.read_text()
    frame_rates = [int(rate) for rate in re.findall(r"(\d+) frames/s", log)][WARM_UP_SECONDS:]
    offsets = viewer.steady_offsets.copy()
    least_offset = min(offsets, default=0)
    return {
        "black_screen_ms": summarise_milliseconds(viewer.waits["frame"]),
        "synced_ms": summarise_milliseconds(viewer.waits["synced"]),
        "steady_delay_above_minimum_ms": summarise_milliseconds(offset - least_offset for offset in offsets),
        "delivered_ratio": round(sum(frame_rates) / len(frame_rates) / options.tracks / FRAME_RATE, 2),
        "retransmission_percent": testbed.read_retransmission_percent(),
        "gap_count": log.count(" gap "),
        "unusable_count": testbed.sum_metric("trackmesh_sessions_unusable_total"),
        "warm_up_unusable_count": warm_up_unusable_count,
        "close_count": testbed.sum_metric("trackmesh_session_closes_total"),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--binary", default="target/release/trackmesh", help="the trackmesh executable")
    parser.add_argument("--congestion-control", default="bbr", help="the algorithm on the link")
    parser.add_argument("--loss-percent", type=float, default=0.1, help="packets lost in each direction")
    parser.add_argument("--rtt-ms", type=int, default=100, help="round-trip time of the link")
    parser.add_argument("--mbit-s", type=int, help="capacity of the link, behind an unbounded buffer")
    parser.add_argument("--tracks", type=int, default=100, help="steady tracks of 50 kbit/s, a multiple of 10")
    parser.add_argument("--seconds", type=int, default=60, help="duration of the edits")
    options = parser.parse_args()
    with Testbed(options.binary) as testbed:
        testbed.create_link(options.rtt_ms, options.loss_percent, options.mbit_s)
        testbed.start_relays(options.congestion_control)
        print(json.dumps(vars(options) | measure_joins(testbed, options)))


if __name__ == "__main__":
    main()
