"""B8, B11, M6: a moq-lite 04 encoder retracts its broadcast, keeps its session, and announces a new one 22 s later.

A viewer must get every frame of the new broadcast, and none in a subscription of the old one.
`delay` is that time, and `version` the encoder's. `control` waits for 17 s.
"""
import time

from gateway_helpers import Camera, MoqClient, format_ranges, get_option, has_argument, run_main, start_two_sites


def run_case():
    ingest, egress = start_two_sites()
    encoder, viewer = MoqClient(ingest, "publisher", get_option("version", "moq-lite-04")), MoqClient(egress)
    request_ids = []

    def subscribe_tracks(event):
        if event["event"] == "announced":
            viewer.request_track("catalog.json")
            request_ids.append(viewer.request_track("video", max_age_ms=10000))

    viewer.on_event = subscribe_tracks
    time.sleep(1.5)
    camera = Camera(encoder, "old")
    time.sleep(get_option("duration", 10.0))
    camera.is_running = False
    time.sleep(0.1)
    camera.send_command("retract")
    time.sleep(17 if has_argument("control") else get_option("delay", 22.0))
    camera = Camera(encoder, "new")
    time.sleep(13)
    subscriptions = [[payload.split() for payload in viewer.get_payloads(request_id)] for request_id in request_ids]
    assert subscriptions and subscriptions[0][0][0] == "old", "the viewer has no frame of the old broadcast"
    is_spliced = any(len({row[0] for row in rows}) > 1 for rows in subscriptions)
    indexes = {int(row[2]) * 30 + int(row[3]) for rows in subscriptions for row in rows if row[0] == "new"}
    missing = format_ranges(sorted(set(range(camera.tick_count - 30)) - indexes))
    has_catalog = any('"new"' in event["payload"] for event in viewer.get_events("frame"))
    figure = f"missing new frames {missing}; both in one subscription: {is_spliced}; new catalog: {has_catalog}"
    return missing == "none" and not is_spliced and has_catalog, f"{figure}; {len(viewer.get_events('retracted'))} retractions"


run_main(run_case)
