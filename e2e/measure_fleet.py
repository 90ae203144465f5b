#!/usr/bin/env python3
"""Measure fleet operations on real relays: start, idle cost, `top`, `verify`, `/v1/targets`, a takedown and a drain.

It needs root, nginx, dnsmasq and prometheus, and runs in network, mount and process namespaces of its own. All relays have
TLS, and an admin API with HTTPS and tokens. One in 100 is a hub, and the edges share one template.
"""

import argparse
import asyncio
import datetime
import json
import os
import re
import signal
import ssl
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

TIMEOUT_S = 180
IDLE_S = 20
NGINX_CONFIG = """daemon off; user root; pid nginx.pid; worker_processes 1; worker_rlimit_nofile 16384;
events { worker_connections 8192; }
http { access_log access.log; server { listen 10.9.0.1:443 ssl; root www; ssl_protocols TLSv1.2 TLSv1.3;
    ssl_certificate gateway.pem; ssl_certificate_key gateway.key; } }
"""
CREDENTIALS = 'tls.ca = "ca.pem"\nauth.token_keys = ["token.pub"]\n'


def start_process(name, *command, **options):
    with open(f"{name}.log", "w") as log:
        return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, **options)


def wait_until(description, condition):
    """Return the seconds until `condition` holds."""
    start = time.time()
    while not condition():
        assert time.time() < start + TIMEOUT_S, f"timeout: {description}"
        time.sleep(0.25)
    return time.time() - start


def read_cpu_seconds(pid):
    return sum(int(path.read_text().split()[0]) for path in Path(f"/proc/{pid}/task").glob("*/schedstat")) / 1e9


def read_private_mib(pid):
    return sum(map(int, re.findall(r"Private_\w+: +(\d+)", Path(f"/proc/{pid}/smaps_rollup").read_text()))) / 1024


def count_sent_bytes():
    return int(re.search(r"lo: *(\d+)", Path("/proc/net/dev").read_text())[1])


def write_list(text):
    Path("www/next").write_text(text)
    os.rename("www/next", "www/deny.toml")


async def serve_proxy(delay_s):
    """Forward port 9444 of each address to its port 9443, with `delay_s` in each direction and for TCP's handshake."""
    tasks = set()

    async def forward_bytes(reader, writer):
        while data := await reader.read(1 << 20):
            asyncio.get_running_loop().call_later(delay_s, writer.write, data)
        asyncio.get_running_loop().call_later(delay_s, writer.close)

    async def serve_client(reader, writer):
        # The event loop has only a weak reference.
        tasks.add(asyncio.current_task())
        await asyncio.sleep(2 * delay_s)
        server_reader, server_writer = await asyncio.open_connection(writer.get_extra_info("sockname")[0], 9443)
        await asyncio.gather(forward_bytes(reader, server_writer), forward_bytes(server_reader, writer), return_exceptions=True)

    await (await asyncio.start_server(serve_client, "0.0.0.0", 9444, backlog=4096)).serve_forever()


class Fleet:
    def __init__(self, options):
        self.options, self.relays = options, {}
        self.hubs = [f"hub-{index}" for index in range(max(2, options.relays // 100))]
        self.edges = [f"edge-{index}" for index in range(options.relays - len(self.hubs))]
        self.hosts = {name: f"10.9.{1 + index // 250}.{1 + index % 250}" for index, name in enumerate(self.hubs + self.edges)}
        for command in ("cert ca", "cert gateway --host lists.test", "token keygen", "token issue --admin --output admin.jwt",
                        "token issue --publish / --subscribe / --output client.jwt", f"cert issue {' '.join(self.hosts)}"):
            subprocess.run([options.binary, *command.split()], check=True, capture_output=True)

    def start_servers(self):
        Path("resolv.conf").write_text("nameserver 127.0.0.1\n")
        Path("hosts").write_text("10.9.0.1 lists.test\n" + "".join(f"{self.hosts[hub]} hubs.test\n" for hub in self.hubs))
        Path("nginx.conf").write_text(NGINX_CONFIG)
        Path("roots.pem").write_text(Path("/etc/ssl/certs/ca-certificates.crt").read_text() + Path("ca.pem").read_text())
        os.mkdir("www")
        self.base_list = f"token_ids = {json.dumps([f'{index:024x}' for index in range(self.options.entries)])}\n"
        write_list(self.base_list + "version = 1\n")
        for command in ("ip link set lo up", "ip address add 10.9.0.1/16 dev lo", "mount --bind resolv.conf /etc/resolv.conf"):
            subprocess.run(command.split(), check=True)
        self.dnsmasq = start_process("dnsmasq", "dnsmasq", "--no-daemon", "--conf-file=/dev/null", "--no-resolv", "--no-hosts",
                                     "--local=/test/", f"--addn-hosts={os.getcwd()}/hosts")
        master = start_process("nginx", "nginx", "-p", os.getcwd(), "-c", "nginx.conf", "-e", "stderr")
        threading.Thread(target=asyncio.run, args=[serve_proxy(self.options.round_trip_ms / 2e3)], daemon=True).start()
        wait_until("nginx starts", lambda: Path("nginx.pid").exists())
        time.sleep(1)
        self.nginx_pid = int(subprocess.check_output(["pgrep", "-P", str(master.pid)]))

    def start_relay(self, name):
        is_hub, host, index = name in self.hubs, self.hosts[name], len(self.relays)
        if self.options.static:
            peers = self.hubs if is_hub else [self.hubs[(index + offset) % len(self.hubs)] for offset in (0, 1)]
            settings = "".join(f'[[peers]]\naddress = "{self.hosts[peer]}:4443"\n' for peer in peers)
        else:
            count = "count = 255, min_count = 1" if is_hub else "count = 2"
            settings = f'auth.deny_list = "https://lists.test/deny.toml"\npeers = [{{ address = "hubs.test:4443", {count} }}]\n'
        Path(f"{name}.toml").write_text(f"transit_cost = {0 if is_hub else 1000}\n{CREDENTIALS}{settings}")
        flags = f"--config {name}.toml --tls-cert {name}.pem --tls-key {name}.key --listen {host}:4443 --admin {host}:9443"
        flags += f" --admin-advertise {host}:9444" if self.options.round_trip_ms else ""
        environment = {"SSL_CERT_FILE": "roots.pem", "STATE_DIRECTORY": f"{os.getcwd()}/state"}
        self.relays[name] = start_process(name, self.options.binary, "relay", *flags.split(), env=environment)

    def run_report(self, command):
        flags = f"--json --admin {self.hosts['hub-0']}:9443 --ca ca.pem --token-file admin.jwt"
        return json.loads(subprocess.run([self.options.binary, command, *flags.split()], capture_output=True).stdout)

    def count_targets(self):
        headers = {"Authorization": f"Bearer {Path('admin.jwt').read_text().strip()}"}
        context = ssl.create_default_context(cafile="ca.pem")
        context.check_hostname = False
        request = urllib.request.Request(f"https://{self.hosts['hub-0']}:9443/v1/targets", headers=headers)
        return len(json.load(urllib.request.urlopen(request, context=context)))

    def measure_start(self):
        start = time.time()
        for name in self.hosts:
            self.start_relay(name)
        link_count = 2 * len(self.edges) + len(self.hubs) * (len(self.hubs) - 1) // 2
        wait_until("the mesh is whole", lambda: self.run_report("verify")["agreed_link_count"] == link_count)
        print(f"start: {time.time() - start:.1f} s until exactly {link_count} links agree")

    def measure_idle_cost(self):
        pids = [self.nginx_pid, self.dnsmasq.pid] + [self.relays[edge].pid for edge in self.edges]
        before, request_bytes = list(map(read_cpu_seconds, pids)), os.path.getsize("access.log")
        start, sent_bytes = time.time(), count_sent_bytes()
        time.sleep(IDLE_S)
        duration = time.time() - start
        nginx, dnsmasq, *edges = [100 * (read_cpu_seconds(pid) - cpu) / duration for pid, cpu in zip(pids, before)]
        requests = Path("access.log").read_text()[request_bytes:].splitlines()
        print(f"nginx: {len(requests) / duration:.0f} requests/s, {sum(' 304 ' not in line for line in requests)} not 304, "
              f"{nginx:.1f}% of a core, {read_private_mib(self.nginx_pid):.0f} MiB; dnsmasq: {dnsmasq:.1f}%; "
              f"all traffic: {(count_sent_bytes() - sent_bytes) / duration / 1e3:.0f} kB/s")
        memory = list(map(read_private_mib, pids[2:]))
        print(f"idle edge: {statistics.mean(edges):.3f}% of a core, {statistics.median(memory):.2f} MiB private, "
              f"at most {max(memory):.2f}")

    def measure_crawls(self):
        crawls = {"top": lambda: self.run_report("top")["relay_count"], "verify": lambda: self.run_report("verify")["relay_count"]}
        for name, crawl in (crawls if self.options.static else crawls | {"/v1/targets": self.count_targets}).items():
            results = []
            for _ in range(3):
                start = time.time()
                results.append(f"{crawl()} relays in {time.time() - start:.2f} s")
                time.sleep(2)
            print(f"{name}: {', '.join(results)}")

    def measure_takedown(self, version):
        flags = ["--ca", "ca.pem", "--token-file", "client.jwt"]
        track = f"/league/match-{version}"
        start_process("pub", self.options.binary, "pub", "--relay", f"{self.hosts[self.edges[0]]}:4443", *flags, track)
        start_process("sub", self.options.binary, "sub", "--json", "--relay", f"{self.hosts[self.edges[-1]]}:4443", *flags, track)
        wait_until("the track plays", lambda: '"frame"' in Path("sub.log").read_text())
        start = time.time()
        write_list(f"{self.base_list}prefixes = ['{track}']\nversion = {version}\n")
        time.sleep(6)
        delays = []
        for name in self.hosts:
            find_line = lambda: re.search(rf"(\S+) +INFO deny list updated.* version={version} ", Path(f"{name}.log").read_text())
            wait_until(f"{name} has the list", find_line)
            delays.append(datetime.datetime.fromisoformat(find_line()[1]).timestamp() - start)
        assert '"denied"' in Path("sub.log").read_text()
        lists = self.run_report("verify")["deny_lists"]
        assert [(entry["version"], entry["host_count"]) for entry in lists] == [(version, len(self.hosts))], lists
        print(f"takedown: half of the relays after {statistics.median(delays):.2f} s, the last after {max(delays):.2f} s")

    def start_prometheus(self):
        """Return a function that counts its targets."""
        deploy = Path(__file__).resolve().parent.parent / "deploy"
        config = re.sub(r"eu-hub-(\d).example.net", lambda match: self.hosts[f"hub-{int(match[1]) - 1}"], (deploy / "prometheus.yml").read_text())
        Path("prometheus.yml").write_text(config.replace("prometheus.jwt", "admin.jwt").replace("scrape_interval: 5s", "scrape_interval: 30s"))
        start_process("prometheus", "prometheus", "--storage.tsdb.path=data", "--config.file=prometheus.yml")
        wait_until("Prometheus starts", lambda: "Server is ready" in Path("prometheus.log").read_text())
        url = "http://127.0.0.1:9090/api/v1/query?query=up"
        return lambda state: sum(series["value"][1] == state for series in json.load(urllib.request.urlopen(url))["data"]["result"])

    def measure_drain(self):
        count_scrapes = self.start_prometheus()
        try:
            duration = wait_until("all are up", lambda: count_scrapes("1") == len(self.hosts))
        except AssertionError:
            sys.exit(f"{count_scrapes('1')} up, {count_scrapes('0')} down; Prometheus logs: {Path('prometheus.log').read_text()[-1500:]}")
        print(f"Prometheus: all scraped after {duration:.0f} s")
        start = time.time()
        for index, edge in enumerate(self.edges):
            self.relays[edge].send_signal(signal.SIGTERM if index else signal.SIGKILL)
        for edge in self.edges:
            self.relays[edge].wait()
        duration, down_peers = time.time() - start, {link["peer"] for link in self.run_report("top")["down"]}
        print(f"drain of all edges but edge-0, which is killed: {duration:.1f} s; `top` lists {sorted(down_peers)[:5]} as down")
        duration = wait_until("only the killed edge is down", lambda: (count_scrapes("1"), count_scrapes("0")) == (len(self.hubs), 1))
        print(f"Prometheus: only the hubs and the killed edge remain after {duration:.0f} s")


def measure_fleet(options):
    fleet = Fleet(options)
    fleet.start_servers()
    fleet.measure_start()
    fleet.measure_idle_cost()
    if not options.static:
        for version in (2, 3, 4):
            fleet.measure_takedown(version)
    fleet.measure_crawls()
    print(f"edge after all this: at most {max(read_private_mib(fleet.relays[edge].pid) for edge in fleet.edges[1:-1]):.2f} MiB private")
    if options.prometheus:
        fleet.measure_drain()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/trackmesh", type=os.path.abspath)
    parser.add_argument("--relays", default=2000, type=int)
    parser.add_argument("--entries", default=100, type=int, help="token ids in the deny list")
    parser.add_argument("--round-trip-ms", default=0, type=int, help="reach each admin API through a proxy with this round trip")
    parser.add_argument("--prometheus", action="store_true", help="also scrape the fleet, and drain its edges")
    parser.add_argument("--static", action="store_true", help="list the hubs' addresses, and poll no list, for comparison")
    arguments = parser.parse_args()
    if os.getpid() != 1:
        # Every process in the namespace ends with this one.
        os.execvp("unshare", ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", sys.executable, "-u",
                              os.path.abspath(__file__), *sys.argv[1:]])
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        os.chdir(directory)
        measure_fleet(arguments)
