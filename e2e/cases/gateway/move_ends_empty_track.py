"""M8: a viewer keeps its subscription to a track that has had no group yet when the encoder's gateway drains.

The gateways have `--track events`. The encoder has created `events`, and writes its first group 8 s after the drain.
`control` writes one group before the drain too. With `backup`, nothing drains: a backup is on air when the main
encoder connects, and the viewer subscribes after that switch.
"""
import time

from gateway_helpers import Camera, Gateway, MoqClient, Proxy, Relay, get_option, has_argument, run_main


def start_camera(endpoint, label, priority):
    camera = Camera(MoqClient(endpoint, "publisher", get_option("version", "-"), target=f"?source_priority={priority}"), label)
    camera.send_command("track", track="events")
    if has_argument("control"):
        camera.write_group("events", 0, "kick-off")
    return camera


def run_case():
    relay = Relay("relay").wait_until_ready()
    flags = ["--drain-timeout", "3s", "--track", "events"]
    first, second, egress = (Gateway(name, [relay], flags) for name in ("first", "second", "egress"))
    load_balancer = Proxy(first)
    if has_argument("backup"):
        start_camera(second, "backup", 100)
        time.sleep(3)
    camera = start_camera(load_balancer, "main", 200)
    time.sleep(4)
    viewer = MoqClient(egress)
    request_ids = [viewer.request_track(name, max_age_ms=10000) for name in ("catalog.json", "video", "events")]
    time.sleep(2)
    if not has_argument("backup"):
        load_balancer.target = second
        first.process.terminate()
    time.sleep(8)
    camera.write_group("events", int(has_argument("control")), "goal")
    time.sleep(3)
    viewer.print_notices()
    payloads = viewer.get_payloads(request_ids[2])
    return "goal" in payloads and not viewer.get_events("retracted"), f"events {payloads}; {len(viewer.get_events('retracted'))} retractions"


run_main(run_case)
