"""B8, M12: an encoder that has moved at a drain aborts its video track, and creates it again from group 0.

A viewer that subscribes again whenever its subscription ends must get the second track at once. `control` has no drain.
With `reset`, a WebSocket encoder reconnects to the same gateway instead of moving.
"""
import contextlib
import socket
import time

from gateway_helpers import Camera, Gateway, MoqClient, Proxy, Relay, format_ranges, has_argument, run_main

connections = []


class RecordingProxy(Proxy):
    def serve_connection(self, client):
        connections.append(client)
        super().serve_connection(client)


def run_case():
    relay = Relay("relay").wait_until_ready()
    first, second, egress = (Gateway(name, [relay], ["--drain-timeout", "2s"]) for name in ("first", "second", "egress"))
    load_balancer = RecordingProxy(first)
    camera = Camera(MoqClient(load_balancer, "publisher", scheme="ws" if has_argument("reset") else "http"), "first")
    viewer = MoqClient(egress)
    viewer.request_track("catalog.json")
    request_ids = [viewer.request_track("video", max_age_ms=5000)]

    def subscribe_again(event):
        if event["event"] in ("track_error", "track_end") and event["id"] == request_ids[-1]:
            time.sleep(0.1)
            request_ids.append(viewer.request_track("video", max_age_ms=5000))

    viewer.on_event = subscribe_again
    time.sleep(4)
    if has_argument("reset"):
        for connection in list(connections):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
    elif not has_argument("control"):
        load_balancer.target = second
        first.process.terminate()
    time.sleep(6)
    camera.end_track("video", "abort_track")
    time.sleep(0.5)
    with camera.client.lock:
        camera.label = "second"
        camera.add_track("video", 30)
    time.sleep(13)
    rows = [payload.split() for request_id in list(request_ids) for payload in viewer.get_payloads(request_id)]
    groups = sorted({int(row[2]) for row in rows if row[0] == "second"})
    return bool(groups) and groups[0] < 3, f"groups {format_ranges(groups)} of the second track; {len(request_ids)} subscriptions"


run_main(run_case)
