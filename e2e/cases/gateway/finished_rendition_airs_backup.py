"""A healthy main encoder finishes one rendition and removes it from its catalog, beside a backup (M6, G7).

That rendition has skipped one group number, 3 s earlier. The main must stay on air. `control`: it has skipped none.
"""
import time

from gateway_helpers import Camera, Gateway, MoqClient, Relay, has_argument, run_main, wait_until


def run_case():
    relay = Relay("relay").wait_until_ready()
    ingest, egress = Gateway("ingest", [relay]), Gateway("egress", [relay])
    tracks = {"video": 30, "video-hd": 15, "audio": 1}
    main = Camera(MoqClient(ingest, "publisher", target="?source_priority=200"), "main", tracks=tracks)
    time.sleep(1)
    Camera(MoqClient(ingest, "publisher", target="?source_priority=100"), "backup", tracks=tracks)
    viewer = MoqClient(egress)
    viewer.on_event = lambda event: event["event"] == "announced" and [
        viewer.request_track(name, max_age_ms=5000) for name in ("catalog.json", "video", "audio")]
    wait_until(lambda: viewer.get_payloads(2), "the first frame")
    time.sleep(3)
    if not has_argument("control"):
        while True:
            with main.client.lock:
                if main.tracks["video-hd"][1] % 15 == 0:
                    main.tracks["video-hd"][1] += 15
                    break
            time.sleep(0.005)
    time.sleep(3)
    with main.client.lock:
        main.end_track("video-hd")
        main.write_catalog()
    time.sleep(7)
    viewer.print_notices()
    payloads = [event["payload"] for event in viewer.get_events("frame")]
    backup_count = sum(payload.startswith("backup") for payload in payloads)
    retraction_count = len(viewer.get_events("retracted"))
    return not backup_count and not retraction_count, f"{backup_count} frames of the backup, {retraction_count} retractions"


run_main(run_case)
