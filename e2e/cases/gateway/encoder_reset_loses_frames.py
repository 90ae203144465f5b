"""B8: a WebSocket encoder's connection is reset, and it reconnects. A viewer that subscribes again must get the frames in between.

`control` has no reset. `stock` uses moq-relay. With `no_catalog`, nobody views the catalog.
"""
import contextlib
import socket
import time

from gateway_helpers import Camera, MoqClient, Proxy, format_ranges, has_argument, run_main, start_two_sites

connections = []


class RecordingProxy(Proxy):
    def serve_connection(self, client):
        connections.append(client)
        super().serve_connection(client)


def run_case():
    venue, edge = start_two_sites()
    proxy = RecordingProxy(venue)
    Camera(MoqClient(proxy, "publisher", hop=7, scheme="ws"), tracks={"video": 30})
    viewer = MoqClient(edge)
    if not has_argument("no_catalog"):
        viewer.request_track("catalog.json")
    request_ids = [viewer.request_track("video", max_age_ms=10000, start=0)]
    time.sleep(4.4)
    assert connections, "the encoder has not connected"
    for connection in [] if has_argument("control") else connections:
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)
    time.sleep(3)
    request_ids.append(viewer.request_track("video", max_age_ms=10000))
    time.sleep(3)
    positions = (payload.split()[2:] for request_id in request_ids for payload in viewer.get_payloads(request_id))
    indexes = sorted({int(group) * 30 + int(index) for group, index in positions})
    assert indexes[-1] > 240, "the encoder has not returned"
    return len(indexes) == indexes[-1] - indexes[0] + 1, f"frames {format_ranges(indexes)}"


run_main(run_case)
