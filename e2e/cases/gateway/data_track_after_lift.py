"""B8, G4, M8: a denial is lifted before the encoder has ever connected. Its data track must lose no group.

The catalog names `data` (one group for each frame) outside `video` and `audio`. `event` is `start` (nothing else happens),
`drain` (the encoder moves) or `reset` (its WebSocket is reset). `control` has no denial.
"""
import contextlib
import signal
import socket
import time
from pathlib import Path

from gateway_helpers import Camera, Gateway, MoqClient, Proxy, Relay, format_ranges, get_option, has_argument, run_main

connections = []


class RecordingProxy(Proxy):
    def serve_connection(self, client):
        connections.append(client)
        super().serve_connection(client)


def run_case():
    event = get_option("event", "start")
    Path("deny.toml").write_text("" if has_argument("control") else 'prefixes = ["/match"]')
    relay = Relay("relay").wait_until_ready()
    flags = ["--drain-timeout", "2s", "--deny-list", "deny.toml", "--track", "data"]
    gateways = first, second, egress = [Gateway(name, [relay], flags) for name in ("first", "second", "egress")]
    Path("deny.toml").write_text("")
    for gateway in gateways:
        gateway.process.send_signal(signal.SIGHUP)
    time.sleep(get_option("delay", 4.0))
    load_balancer = RecordingProxy(first, udp_rtt_s=get_option("rtt", 0.0))
    scheme = get_option("scheme", "ws" if event == "reset" else "http")
    encoder, viewer = MoqClient(load_balancer, "publisher", get_option("version", "-"), scheme=scheme), MoqClient(egress)
    viewer.request_track("catalog.json")
    group_frames = {"video": 30, "audio": 1, "data": get_option("frames", 1)}
    request_ids = {name: viewer.request_track(name, max_age_ms=10000, start=0) for name in group_frames}
    time.sleep(1.5)
    camera = Camera(encoder, tracks=group_frames, padding=200)
    time.sleep(5.3)
    if event == "drain":
        load_balancer.target = second
        first.process.terminate()
    elif event == "reset":
        for connection in list(connections):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
    time.sleep(1 if event == "start" else 7)
    missing = {}
    for name, frame_count in group_frames.items():
        indexes = {int(row[2]) * frame_count + int(row[3]) for row in map(str.split, viewer.get_payloads(request_ids[name]))}
        missing[name] = format_ranges(sorted(set(range(camera.tick_count - 45)) - indexes))
    errors = [(entry["id"], entry["error"]) for entry in viewer.get_events("track_error")]
    figure = f"missing frames {missing}, track errors {errors}, {len(viewer.get_events('retracted'))} retractions"
    return set(missing.values()) == {"none"} and not errors, figure


run_main(run_case)
