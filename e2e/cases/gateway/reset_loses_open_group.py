"""B8, M8: a WebSocket encoder is reset within a video group, and returns within 2 s. The viewer must get every frame.

By default the encoder uses moq-lite 04 and has run for 12 s, and `control` uses moq-lite 06.
With `drain` it uses moq-lite 06, and has moved at a drain `delay` seconds before the reset. `control` then waits 10 s.
"""
import contextlib
import socket
import time

from gateway_helpers import (
    Camera,
    Gateway,
    MoqClient,
    Proxy,
    Relay,
    format_ranges,
    get_option,
    get_time_s,
    has_argument,
    run_main,
    wait_until,
)

connections = []


class RecordingProxy(Proxy):
    def serve_connection(self, client):
        connections.append((client, get_time_s()))
        super().serve_connection(client)


def run_case():
    relay = Relay("relay").wait_until_ready()
    first, second, egress = (Gateway(name, [relay], ["--drain-timeout", "2s"]) for name in ("first", "second", "egress"))
    load_balancer = RecordingProxy(first)
    version = "moq-lite-06" if has_argument("drain") or has_argument("control") else get_option("version", "moq-lite-04")
    encoder, viewer = MoqClient(load_balancer, "publisher", version, scheme="ws"), MoqClient(egress)
    viewer.request_track("catalog.json")
    group_frames = {"video": 60, "audio": 1}
    request_ids = {name: viewer.request_track(name, max_age_ms=10000) for name in group_frames}
    time.sleep(1.5)
    camera = Camera(encoder, tracks=group_frames, padding=get_option("padding", 200))
    if has_argument("drain"):
        time.sleep(get_option("start", 3.8))
        load_balancer.target = second
        first.process.terminate()
        time.sleep(10 if has_argument("control") else get_option("delay", 4.5))
    else:
        time.sleep(12.3)
    connection_count, reset_time_s, reset_index = len(connections), get_time_s(), camera.tick_count
    for connection, _ in list(connections):
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)
    wait_until(lambda: len(connections) > connection_count, "the encoder reconnects")
    outage_s = connections[connection_count][1] - reset_time_s
    assert outage_s < 2, f"the encoder returned after {outage_s:.1f} s"
    time.sleep(7)
    missing = {}
    for name, frame_count in group_frames.items():
        rows = map(str.split, viewer.get_payloads(request_ids[name]))
        indexes = {int(row[2]) * frame_count + int(row[3]) for row in rows}
        missing[name] = format_ranges(sorted(set(range(90, camera.tick_count - 45)) - indexes))
    times = [event["time_s"] for event in viewer.get_events("frame", id=request_ids["video"])]
    pause_s = max(later - earlier for earlier, later in zip(times, times[1:]))
    figure = f"reset at frame {reset_index}, outage {outage_s:.1f} s, video pause {pause_s:.1f} s, missing frames {missing}"
    return set(missing.values()) == {"none"}, f"{figure}, {len(viewer.get_events('retracted'))} retractions"


run_main(run_case)
