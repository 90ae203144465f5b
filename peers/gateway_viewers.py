#!/usr/bin/env python3
"""Compares the viewers per core of gateways and moq-relay, alternately, with every frame checked (docs/gateway-sizing.md).

Each server is `NAME=EXECUTABLE`: a `trackmesh-gateway` with `trackmesh` beside it, or a `moq-relay`, followed by
any flags of its own. The load is the `gateway_load` benchmark of trackmesh-cli, with TLS on both transports.
A gateway's relay runs on the driver's cores, and carries the broadcast once.
"""

import argparse
import re
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

SCHEMES = {"webtransport": "https", "websocket": "wss"}


def start_process(cores: str, *command: object) -> subprocess.Popen:
    return subprocess.Popen(["taskset", "-c", cores, *map(str, command)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def wait_for_port(port: int) -> None:
    for _ in range(200):
        with socket.socket() as probe:
            if probe.connect_ex(("127.0.0.1", port)) == 0:
                return
        time.sleep(0.05)
    sys.exit(f"nothing listens on port {port} after 10 s")


def create_certificate(directory: Path) -> None:
    """Write a self-signed `server.pem` for 127.0.0.1, and `server.key`."""
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=server -keyout server.key -out server.pem"
    extensions = ["-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=critical,CA:FALSE"]
    subprocess.run([*command.split(), *extensions], cwd=directory, check=True, capture_output=True)


def read_cpu_ticks() -> tuple[int, int]:
    """Return the machine's stolen and total CPU ticks."""
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    return ticks[7], sum(ticks)


def measure_server(options: argparse.Namespace, server_command: str, transport: str, directory: Path) -> tuple[float, int, str]:
    """Return the viewers per core, which is 0 unless all viewers got every frame in time, the peak MiB, and the driver's report."""
    executable, *own_flags = server_command.split()
    executable, certificate, key, start_ticks = Path(executable), directory / "server.pem", directory / "server.key", read_cpu_ticks()
    processes, address, relay = [], f"127.0.0.1:{options.port}", f"127.0.0.1:{options.port + 1}"
    try:
        if executable.name == "moq-relay":
            flags = [f"--listen={address}", f"--listen-tls-cert={certificate}", f"--listen-tls-key={key}", "--auth-public=**"]
            flags += [f"--web-https-listen={address}", f"--web-https-cert={certificate}", f"--web-https-key={key}"]
        else:
            processes.append(start_process(options.driver_cores, executable.with_name("trackmesh"), "relay", "--id=a", f"--listen={relay}"))
            wait_for_port(options.port + 1)
            flags = [f"--listen={address}", f"--relay={relay}", f"--listen-cert={certificate}", f"--listen-key={key}"]
        processes.append(server := start_process(options.server_cores, executable, *flags, *own_flags, "--log-level=error"))
        wait_for_port(options.port)
        command = [options.driver, f"{SCHEMES[transport]}://{address}/", f"--pid={server.pid}", f"--viewers={options.viewers}"]
        command += [f"--ca={certificate}", f"--ramp-seconds={options.ramp_seconds}", f"--measured-seconds={options.seconds}", *options.driver_flag]
        report = subprocess.check_output(["taskset", "-c", options.driver_cores, *command], text=True)
    finally:
        for process in processes:
            process.kill()
            process.wait()
    admitted_count, lost_count, core_count, peak_kib = re.search(r"(\d+) of \d+ viewers lost (\d+).*\n([\d.]+) cores\D+(\d+)", report).groups()
    stolen_ticks, total_ticks = (end - start for start, end in zip(start_ticks, read_cpu_ticks()))
    report = report.strip().replace("\n", "; ") + f"; {stolen_ticks / total_ticks:.1%} stolen"
    return int(admitted_count) / float(core_count) * (lost_count == "0"), int(peak_kib) >> 10, report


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
    with tempfile.TemporaryDirectory() as directory:
        create_certificate(Path(directory))
        for transport in options.transport or SCHEMES:
            results = {name: [] for name in servers}
            for _ in range(options.repeats):
                for name, command in servers.items():
                    viewers_per_core, peak_mib, report = measure_server(options, command, transport, Path(directory))
                    results[name].append((viewers_per_core, peak_mib))
                    print(f"{transport} {name}: {report}", flush=True)
            medians = {name: statistics.median(value for value, _ in runs) for name, runs in results.items()}
            reference = next(iter(medians.values())) or float("nan")
            for name, runs in results.items():
                values, peaks = (" ".join(f"{value:.0f}" for value in column) for column in zip(*runs))
                summaries.append(f"{transport} {name}: {values} viewers a core, {medians[name] / reference:.2f}x; {peaks} MiB")
    print(*summaries, sep="\n")


main()
