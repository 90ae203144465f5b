"""B8, M8: an encoder retracts a broadcast with unfinished tracks, its gateway begins to drain, and it starts the next `delay` seconds later.

A viewer must get every frame of the next broadcast. `control` has no earlier broadcast.
"""
import time

from gateway_helpers import Camera, Gateway, MoqClient, Proxy, Relay, format_ranges, get_option, has_argument, run_main


def run_case():
    relay, drain_timeout_s = Relay("relay").wait_until_ready(), get_option("timeout", 2)
    first, second, egress = (Gateway(name, [relay], ["--drain-timeout", f"{drain_timeout_s}s"]) for name in ("first", "second", "egress"))
    load_balancer = Proxy(first)
    encoder, viewer = MoqClient(load_balancer, "publisher", get_option("version", "moq-lite-04")), MoqClient(egress)
    request_ids = []

    def subscribe_tracks(event):
        if event["event"] == "announced":
            viewer.request_track("catalog.json")
            request_ids.append(viewer.request_track("video", max_age_ms=10000))

    viewer.on_event = subscribe_tracks
    time.sleep(1.5)
    if not has_argument("control"):
        camera = Camera(encoder, "old")
        time.sleep(3)
        camera.is_running = False
        time.sleep(0.1)
        camera.send_command("retract")
    time.sleep(1)
    load_balancer.target = second
    first.process.terminate()
    time.sleep(get_option("delay", 1.0))
    camera = Camera(encoder)
    time.sleep(drain_timeout_s + 7)
    rows = [payload.split() for request_id in request_ids for payload in viewer.get_payloads(request_id) if "main" in payload]
    assert rows, "the viewer has no frame"
    missing = format_ranges(sorted(set(range(camera.tick_count - 30)) - {int(row[2]) * 30 + int(row[3]) for row in rows}))
    times = sorted(event["time_s"] for request_id in request_ids for event in viewer.get_events("frame", id=request_id)
                   if "main" in event["payload"])
    pause_s, retraction_count = max(later - earlier for earlier, later in zip(times, times[1:])), len(viewer.get_events("retracted"))
    return missing == "none", f"missing frames {missing}, pause {pause_s:.1f} s, {retraction_count} retractions"


run_main(run_case)
