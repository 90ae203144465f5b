"""B8, M12: `pub` writes `scores` in a camera's broadcast, and is restarted after the camera's encoder has moved at a drain.

A viewer that subscribes again whenever its subscription ends must get the second run at once. `control` has no drain.
"""
import time

from gateway_helpers import BROADCAST, Camera, Gateway, MoqClient, NativePublisher, Proxy, Relay, format_ranges, has_argument, run_main


def write_frames(publisher, label, count):
    for index in range(count):
        publisher.write_frame(f"/{BROADCAST}/scores", f"{label} {index}", True)
        time.sleep(0.1)


def run_case():
    relay = Relay("relay").wait_until_ready()
    first, second, egress = (Gateway(name, [relay], ["--drain-timeout", "2s"]) for name in ("first", "second", "egress"))
    load_balancer, publisher = Proxy(first), NativePublisher(relay)
    Camera(MoqClient(load_balancer, "publisher"))
    write_frames(publisher, "first", 10)
    viewer = MoqClient(egress)
    viewer.request_track("catalog.json")
    viewer.request_track("video")
    request_ids = [viewer.request_track("scores", max_age_ms=5000)]

    def subscribe_again(event):
        if event["event"] in ("track_error", "track_end") and event["id"] == request_ids[-1]:
            time.sleep(0.1)
            request_ids.append(viewer.request_track("scores", max_age_ms=5000))

    viewer.on_event = subscribe_again
    write_frames(publisher, "first", 30)
    if not has_argument("control"):
        load_balancer.target = second
        first.process.terminate()
    write_frames(publisher, "first", 50)
    publisher.process.kill()
    write_frames(NativePublisher(relay), "second", 120)
    rows = [payload.split() for request_id in list(request_ids) for payload in viewer.get_payloads(request_id)]
    indexes = sorted({int(row[1]) for row in rows if row[0] == "second"})
    return bool(indexes) and indexes[0] < 30, f"frames {format_ranges(indexes)} of the second run; {len(request_ids)} subscriptions"


run_main(run_case)
