"""Private network and mount namespaces, a DNS server, and packet-level link emulation."""

import fcntl
import heapq
import multiprocessing
import os
import random
import select
import signal
import socket
import struct
import subprocess
import sys
import time
import types

from common import start_thread

IS_CONTROL = "control" in sys.argv
ARGUMENTS = [argument for argument in sys.argv[1:] if argument != "control"]


def get_option(name, default):
    """Return the value of the argument `name=VALUE`, converted to the type of `default`."""
    values = [argument.split("=", 1)[1] for argument in ARGUMENTS if argument.startswith(f"{name}=")]
    return type(default)(values[-1]) if values else default


def run_command(command):
    subprocess.run(command, shell=True, check=True)


def enter_namespaces():
    """Restart this script in new network and mount namespaces, which the kernel removes at its exit."""
    if "IN_PRIVATE_NAMESPACES" not in os.environ:
        flags = ["--net", "--mount"] + ["--map-root-user"] * (os.geteuid() != 0)
        environment = os.environ | {"IN_PRIVATE_NAMESPACES": "1"}
        os.execvpe("unshare", ["unshare", *flags, sys.executable, *sys.argv], environment)
    run_command("ip link set lo up")


def get_port(endpoint):
    return int(endpoint.address.rsplit(":", 1)[1])


def make_endpoint(host, relay):
    return types.SimpleNamespace(address=f"{host}:{get_port(relay)}")


def set_nameservers(mesh, *addresses):
    """Give this mount namespace a resolv.conf with `addresses` and default options."""
    path = mesh.directory / "resolv.conf"
    path.write_text("".join(f"nameserver {address}\n" for address in addresses))
    run_command(f"mount --bind {path} /etc/resolv.conf")


class DnsServer:
    """Answers A queries from `records`, which maps a name to a list of addresses."""

    def __init__(self, address, records):
        self.records, self.is_silent, self.drop_count = records, False, 0
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind((address, 53))
        start_thread(self.answer_queries)

    def answer_queries(self):
        while True:
            query, client = self.socket.recvfrom(1500)
            if self.is_silent or self.drop_count:
                self.drop_count = max(0, self.drop_count - 1)
                continue
            labels, offset = [], 12
            while query[offset]:
                labels.append(query[offset + 1:offset + 1 + query[offset]].decode())
                offset += 1 + query[offset]
            addresses = self.records.get(".".join(labels))
            answers = addresses if addresses and query[offset + 1:offset + 3] == b"\0\1" else []
            header = query[:2] + struct.pack(">5H", 0x8180 if addresses else 0x8183, 1, len(answers), 0, 0)
            body = b"".join(struct.pack(">3HIH", 0xC00C, 1, 1, 1, 4) + socket.inet_aton(a) for a in answers)
            self.socket.sendto(header + query[12:offset + 5] + body, client)


class PacketLinks:
    """A TUN device on which 10.9.0.N is this host behind emulated link N (2 to 31). Create it before any thread.

    Each direction of a link has these conditions. `max_packet_bytes` drops larger packets without an ICMP error.
    """

    FIELDS = ("rtt_ms", "loss_ratio", "mbit_s", "queue_ms", "max_packet_bytes", "jitter_ms")

    def __init__(self):
        self.values = multiprocessing.RawArray("d", 32 * len(self.FIELDS))
        device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(device, 0x400454CA, struct.pack("16sH", b"links", 0x1001))  # TUNSETIFF, IFF_TUN | IFF_NO_PI
        run_command("ip address add 10.9.0.1/27 dev links && ip link set links up txqueuelen 10000")
        parent_pid = os.getpid()
        self.pid = os.fork()
        if self.pid == 0:
            signal.signal(signal.SIGINT, signal.SIG_DFL)
            os.close(1)
            self.forward_packets(device, parent_pid)
            os._exit(0)

    def set_conditions(self, index, **conditions):
        for name, value in conditions.items():
            self.values[index * len(self.FIELDS) + self.FIELDS.index(name)] = value
        return f"10.9.0.{index}"

    def forward_packets(self, device, parent_pid):
        queue, available_times, sequence, width = [], {}, 0, len(self.FIELDS)
        while os.getppid() == parent_pid:
            select.select([device], [], [], max(0, queue[0][0] - time.monotonic()) if queue else 0.1)
            now = time.monotonic()
            for _ in range(256):
                try:
                    packet = os.read(device, 65536)
                except BlockingIOError:
                    break
                if packet[0] >> 4 != 4:
                    continue
                index = packet[19] % 32
                rtt_ms, loss_ratio, mbit_s, queue_ms, max_bytes, jitter_ms = self.values[index * width:(index + 1) * width]
                if random.random() < loss_ratio or 0 < max_bytes < len(packet):
                    continue
                due_s = now
                if mbit_s:
                    direction = (index, packet[20:22] < packet[22:24])
                    due_s = max(now, available_times.get(direction, 0)) + len(packet) * 8e-6 / mbit_s
                    if due_s - now > (queue_ms or 100) / 1000:
                        continue
                    available_times[direction] = due_s
                sequence += 1
                reflected = packet[:12] + packet[16:20] + packet[12:16] + packet[20:]
                heapq.heappush(queue, (due_s + rtt_ms / 2000 + random.random() * jitter_ms / 1000, sequence, reflected))
            while queue and queue[0][0] <= now:
                os.write(device, heapq.heappop(queue)[2])


def listen_on_all_addresses(mesh, relay_ids):
    """Enable TLS, and make each relay listen on 0.0.0.0 at a port below the ephemeral range."""
    mesh.enable_tls(relay_ids)
    for index, relay_id in enumerate(relay_ids):
        mesh.get_relay(relay_id).address = f"0.0.0.0:{4400 + index}"
    return [mesh.get_relay(relay_id) for relay_id in relay_ids]


def add_peer(mesh, name, host, cost=10):
    """Add link "ab", on which relay a dials relay b at `host`."""
    dialler, listener = map(mesh.get_relay, name)
    dialler.peer_costs[make_endpoint(host, listener).address] = cost
    mesh.links[name] = None
