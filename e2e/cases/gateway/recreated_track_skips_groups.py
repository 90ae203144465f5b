"""B8, M12: an encoder aborts its audio track, and creates it again from group 0 after `outage` seconds.

A viewer subscribes again whenever its subscription ends, with a max age of 10 s. It must get every group of the second track.
`version` is the encoder's. `control` continues the group numbers. `stock` uses moq-relay.
"""
import time

from gateway_helpers import Camera, MoqClient, format_ranges, get_option, has_argument, run_main, start_two_sites, wait_until


def run_case():
    ingest, egress = start_two_sites()
    camera = Camera(MoqClient(ingest, "publisher", version=get_option("version", "-")), "first")
    viewer = MoqClient(egress)
    viewer.request_track("video")
    request_ids = [viewer.request_track("audio", max_age_ms=10000)]

    def subscribe_again(event):
        if event["event"] in ("track_error", "track_end") and event["id"] == request_ids[-1]:
            time.sleep(0.1)
            request_ids.append(viewer.request_track("audio", max_age_ms=10000))

    viewer.on_event = subscribe_again
    wait_until(lambda: len(viewer.get_payloads(request_ids[0])) > 120, "4 s of audio")
    with camera.client.lock:
        first_group = camera.tracks["audio"][1] * has_argument("control")
        camera.end_track("audio", "abort_track")
    time.sleep(get_option("outage", 0.5))
    with camera.client.lock:
        camera.label = "second"
        camera.add_track("audio", 1, first_group)
    time.sleep(8)
    payloads = [payload.split() for request_id in list(request_ids) for payload in viewer.get_payloads(request_id)]
    groups = sorted({int(row[2]) for row in payloads if row[0] == "second"})
    has_held = len(groups) > 150 and groups == list(range(first_group, groups[-1] + 1))
    return has_held, f"groups {format_ranges(groups)} of the second track, which began at {first_group}; {len(request_ids)} subscriptions"


run_main(run_case)
