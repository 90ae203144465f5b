"""gateway.md: viewers keep their subscriptions if an encoder loses its connection and returns within 2 s.

A WebSocket encoder is reset, and its next connection is delayed until `outage` seconds have passed. Its audio has
`rate` groups a second. `control` has 50. `version` is the encoder's.
"""
import contextlib
import socket
import time

from gateway_helpers import Camera, MoqClient, Proxy, format_ranges, get_option, has_argument, run_main, start_thread, start_two_sites

connections = []


class RecordingProxy(Proxy):
    def serve_connection(self, client):
        connections.append(client)
        super().serve_connection(client)


def write_audio(camera, rate):
    start_s = time.monotonic()
    for group in range(rate * 30):
        camera.write_group("sound", group, str(group))
        time.sleep(max(0, start_s + group / rate - time.monotonic()))


def run_case():
    ingest, egress = start_two_sites()
    proxy = RecordingProxy(ingest)
    camera = Camera(MoqClient(proxy, "publisher", get_option("version", "-"), scheme="ws"), tracks={"video": 30},
                    catalog_extension={"audio": {"renditions": {"sound": {}}}})
    camera.send_command("track", track="sound")
    start_thread(write_audio, camera, 50 if has_argument("control") else get_option("rate", 100))
    viewer = MoqClient(egress)
    request_ids = [viewer.request_track(name, max_age_ms=10000) for name in ("catalog.json", "video", "sound")]
    time.sleep(6.4)
    for connection in list(connections):
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)
    time.sleep(0.1)
    proxy.is_cut = True
    time.sleep(get_option("outage", 1.5) - 0.1)
    proxy.is_cut = False
    time.sleep(5)
    groups, retraction_count = format_ranges(sorted(map(int, viewer.get_payloads(request_ids[2])))), len(viewer.get_events("retracted"))
    return not retraction_count and "," not in groups, f"{retraction_count} retractions; audio groups {groups}"


run_main(run_case)
