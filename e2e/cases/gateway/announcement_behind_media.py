"""M6: a moq-lite viewer whose link is full learns of a new broadcast, and of a switch, without waiting for other media.

Usage: announcement_behind_media.py [control] [version=VERSION] [scheme=http|ws] [mbit=RATE] [limit=SECONDS]

The viewer receives a wide shot of 2.4 Mbit/s over a link of `mbit` (default 2), and a small camera with a higher priority.
That camera's encoder is replaced, and a third broadcast begins. `control` has a link of 20 Mbit/s.
"""

import time

from gateway_helpers import Camera, Gateway, MoqClient, Proxy, Relay, get_option, get_time_s, has_argument, poll_until, run_main

MBIT_S = 20.0 if has_argument("control") else get_option("mbit", 2.0)
EXPECTED_EVENTS = (("announced", "cam-3"), ("retracted", "cam-1"), ("announced", "cam-1"))


class LimitedProxy(Proxy):
    """Limits the packets to the client, with a queue of 100 ms."""

    available_s = 0

    def send_packet(self, udp_socket, packet, address):
        if f"{address[0]}:{address[1]}" == self.target.address:
            return udp_socket.sendto(packet, address)
        due_s = max(self.available_s, time.monotonic()) + len(packet) * 8e-6 / MBIT_S
        if due_s < time.monotonic() + 0.1:
            self.available_s = due_s
            self.delayed_packets.put((due_s + 0.02, udp_socket, packet, address))


class DownlinkProxy(LimitedProxy):
    def copy_bytes(self, source, destination):
        while chunk := source.recv(4096):
            time.sleep(len(chunk) * 8e-6 / MBIT_S)
            destination.sendall(chunk)


def run_case():
    gateway = Gateway("gateway", [Relay("relay").wait_until_ready()])
    Camera(MoqClient(gateway, "publisher"), "wide", "match/wide.hang", tracks={"video": 30}, padding=10000)
    Camera(MoqClient(gateway, "publisher", target="?source_priority=1"), "first", tracks={"video": 30})
    viewer = MoqClient(DownlinkProxy(gateway, tcp_mbit_s=MBIT_S), version=get_option("version", "-"), scheme=get_option("scheme", "http"))
    viewer.request_track("video")
    viewer.request_track("video", "match/wide.hang", max_age_ms=get_option("max_age", 1000))
    time.sleep(6)
    assert viewer.get_payloads(1) and viewer.get_payloads(2), "no frames before the switch"
    start_s = get_time_s()
    Camera(MoqClient(gateway, "publisher", target="?source_priority=2"), "second", tracks={"video": 30})
    Camera(MoqClient(gateway, "publisher"), "third", "match/cam-3.hang", tracks={"video": 30})

    def get_delay_s(kind, name):
        times = [event["time_s"] for event in viewer.get_events(kind, broadcast=f"match/{name}.hang") if event["time_s"] > start_s]
        return round(times[0] - start_s, 2) if times else None

    def get_delays():
        return {f"{kind} {name}": get_delay_s(kind, name) for kind, name in EXPECTED_EVENTS}

    poll_until(lambda: None not in get_delays().values(), get_option("wait", 20.0))
    return all(delay is not None and delay < get_option("limit", 3.0) for delay in get_delays().values()), f"delays in seconds: {get_delays()}"


run_main(run_case)
