#!/usr/bin/env python3
"""Compares the viewers per core of gateways and moq-relay, alternately, with every frame checked (docs/gateway-sizing.md).

Each server is `NAME=EXECUTABLE`: a `trackmesh-gateway` with `trackmesh` beside it, or a `moq-relay`. The load is the
`gateway_load` benchmark of trackmesh-cli. A gateway's relay runs on the driver's cores, and carries the broadcast once.
"""

import argparse
import re
import socket
import statistics
import subprocess
import sys
import time
from pathlib import Path

SCHEMES = {"webtransport": "http", "websocket": "ws"}


def start_process(cores: str, *command: object) -> subprocess.Popen:
    return subprocess.Popen(["taskset", "-c", cores, *map(str, command)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def wait_for_port(port: int) -> None:
    for _ in range(200):
        with socket.socket() as probe:
            if probe.connect_ex(("127.0.0.1", port)) == 0:
                return
        time.sleep(0.05)
    sys.exit(f"nothing listens on port {port} after 10 s")


def measure_server(options: argparse.Namespace, executable: Path, transport: str) -> tuple[float, str]:
    """Return the viewers per core, which is 0 unless all viewers got every frame in time, and the driver's report."""
    processes, address, relay = [], f"127.0.0.1:{options.port}", f"127.0.0.1:{options.port + 1}"
    try:
        if executable.name == "moq-relay":
            flags = [f"--listen={address}", f"--web-http-listen={address}", "--listen-tls-generate=localhost", "--auth-public=**"]
        else:
            processes.append(start_process(options.driver_cores, executable.with_name("trackmesh"), "relay", "--id=a", f"--listen={relay}"))
            wait_for_port(options.port + 1)
            flags = [f"--listen={address}", f"--relay={relay}"]
        processes.append(server := start_process(options.server_cores, executable, *flags, "--log-level=error"))
        wait_for_port(options.port)
        command = [options.driver, f"{SCHEMES[transport]}://{address}/", f"--pid={server.pid}", f"--viewers={options.viewers}"]
        command += [f"--ramp-seconds={options.ramp_seconds}", f"--measured-seconds={options.seconds}", *options.driver_flag]
        report = subprocess.check_output(["taskset", "-c", options.driver_cores, *command], text=True)
    finally:
        for process in processes:
            process.kill()
            process.wait()
    admitted_count, lost_count, core_count = re.search(r"(\d+) of \d+ viewers lost (\d+).*\n([\d.]+) cores", report).groups()
    return int(admitted_count) / float(core_count) * (lost_count == "0"), report.strip().replace("\n", "; ")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("servers", nargs="+", metavar="NAME=EXECUTABLE", help="ratios are relative to the first")
    parser.add_argument("--driver", required=True, help="the executable of `cargo bench -p trackmesh-cli --bench gateway_load --no-run`")
    parser.add_argument("--driver-flag", action="append", default=[])
    parser.add_argument("--server-cores", default="0")
    parser.add_argument("--driver-cores", default="1-7")
    parser.add_argument("--transport", choices=SCHEMES, action="append")
    parser.add_argument("--viewers", type=int, default=200)
    parser.add_argument("--ramp-seconds", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=6)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--port", type=int, default=14450)
    options = parser.parse_args()
    servers, summaries = dict(server.split("=", 1) for server in options.servers), []
    for transport in options.transport or SCHEMES:
        results = {name: [] for name in servers}
        for _ in range(options.repeats):
            for name, executable in servers.items():
                viewers_per_core, report = measure_server(options, Path(executable), transport)
                results[name].append(viewers_per_core)
                print(f"{transport} {name}: {report}", flush=True)
        reference = statistics.median(next(iter(results.values()))) or float("nan")
        for name, values in results.items():
            runs = " ".join(f"{value:.0f}" for value in values)
            summaries.append(f"{transport} {name}: {runs} viewers a core, {statistics.median(values) / reference:.2f}x")
    print(*summaries, sep="\n")


main()
