"""M12, G6, B8, B11: after a `pub` track ends and starts again, a new MoQ viewer must get the live epoch.

Two `pub` processes send /match/cam-4/1080p and /match/cam-4/720p. A viewer reads 720p as its `pub` exits at the end of its
input. A new `pub` then sends 720p. New viewers join, one after another, for `duration` seconds.
With `single`, one `pub` has only 720p, and writes `end` and then more frames.
`control` has no viewer at the end of the first epoch.
"""

import time

from gateway_helpers import Gateway, MoqClient, NativePublisher, Relay, get_option, has_argument, run_main, start_thread, wait_until


def publish_track(relay, track, label):
    """Return a publisher that writes a group of one frame every 100 ms."""
    publisher = NativePublisher(relay)
    publisher.label = label

    def write_groups():
        for group in range(10_000):
            with publisher.lock:
                publisher.write_frame(track, f"{publisher.label} {group}", True)
            time.sleep(0.1)

    start_thread(write_groups)
    return publisher


def read_newest_payload(gateway):
    """Subscribe on a new session for 1 s."""
    viewer = MoqClient(gateway, version=get_option("version", "-"))
    request_id = viewer.request_track("720p", "match/cam-4")
    time.sleep(1)
    viewer.process.stdin.close()
    return (viewer.get_payloads(request_id) or ["no frame"])[-1]


def run_case():
    relay = Relay("a").wait_until_ready()
    gateway = Gateway("gateway", [relay])
    if not has_argument("single"):
        publish_track(relay, "/match/cam-4/1080p", "other")
    time.sleep(1)
    first_publisher = publish_track(relay, "/match/cam-4/720p", "first")
    time.sleep(2)
    if not has_argument("control"):
        viewer = MoqClient(gateway)
        request_id = viewer.request_track("720p", "match/cam-4")
        wait_until(lambda: viewer.get_payloads(request_id), "a frame of the first epoch")
    if has_argument("single"):
        with first_publisher.lock:
            first_publisher.send_command("end", track="/match/cam-4/720p")
            first_publisher.label = "second"
            first_publisher.write_frame("/match/cam-4/720p", "second", True)
    else:
        with first_publisher.lock:
            first_publisher.process.stdin.close()
        assert first_publisher.process.wait() == 0, "`pub` failed"
        publish_track(relay, "/match/cam-4/720p", "second")

    payloads, interval_s = [], get_option("interval", 3)
    for _ in range(get_option("duration", 60) // interval_s):
        time.sleep(interval_s - 1)
        payloads.append(read_newest_payload(gateway))
    print("newest groups:", payloads)
    print("on a new gateway:", read_newest_payload(Gateway("new-gateway", [relay])))
    live_count = sum(payload.startswith("second") for payload in payloads)
    return live_count == len(payloads), f"{live_count} of {len(payloads)} new viewers got the live epoch; the last got {payloads[-1]!r}"


run_main(run_case)
