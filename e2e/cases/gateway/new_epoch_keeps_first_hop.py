"""A `pub` track ends and starts again 0.5 s later, during a 1 s break of a MoQ viewer's link (M12, B8, B11).

The viewer subscribes again at each announcement, as a player does. It must get the second epoch, and no repeat of the first.
`control`: no break. `new_publisher`: another `pub` process writes the second epoch, so the first hop differs; this holds.
"""
import time

from gateway_helpers import Gateway, MoqClient, NativePublisher, Proxy, Relay, has_argument, run_main, start_thread

TRACK = "/match/replay"


def write_frames(publisher, label, duration_s):
    for index in range(duration_s * 20):
        publisher.write_frame(TRACK, f"{label} {index}", index % 10 == 0)
        time.sleep(0.05)


def run_case():
    relay = Relay("relay").wait_until_ready()
    proxy = Proxy(Gateway("gateway", [relay]))
    publisher, viewer = NativePublisher(relay), MoqClient(proxy)
    viewer.on_event = lambda event: event["event"] == "announced" and viewer.request_track("replay", "match")
    write_frames(publisher, "first", 10)
    time.sleep(0.2)
    event_count = len(viewer.events)
    assert viewer.get_events("frame"), "no frame of the first epoch"
    proxy.is_cut = not has_argument("control")
    publisher.send_command("end", track=TRACK)
    time.sleep(0.5)
    start_thread(write_frames, NativePublisher(relay) if has_argument("new_publisher") else publisher, "second", 100)
    time.sleep(0.5)
    proxy.is_cut = False
    time.sleep(7)
    payloads = [event["payload"] for event in viewer.events[event_count:] if event["event"] == "frame"]
    viewer.print_notices()
    counts = {label: sum(payload.startswith(label) for payload in payloads) for label in ("first", "second")}
    return counts["second"] > 60 and not counts["first"], f"frames by epoch in the 8 s after the end: {counts}"


run_main(run_case)
