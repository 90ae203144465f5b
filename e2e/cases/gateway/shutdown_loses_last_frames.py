"""An encoder ends its broadcast and leaves during a 2 s break of its gateway's relay link. The gateway then gets SIGTERM
with `--drain-timeout 20s`. `control` sends no signal."""
import signal
import time

from gateway_helpers import Camera, Gateway, MoqClient, Proxy, Relay, has_argument, run_main, wait_until


def run_case():
    relay = Relay("a").wait_until_ready()
    is_slow = has_argument("slow")
    proxy = Proxy(relay, tcp_mbit_s=100 if is_slow else None)
    venue, edge = Gateway("venue", [proxy], ["--drain-timeout", "20s"]), Gateway("edge", [relay])
    camera = Camera(MoqClient(venue, "publisher", scheme="ws"), tracks={"video": 30}, padding=10000)
    viewer = MoqClient(edge)
    request_id = viewer.request_track("video", max_age_ms=30000, start=0)
    wait_until(lambda: viewer.get_payloads(request_id), "first frame")
    time.sleep(3)
    if is_slow:
        proxy.tcp_mbit_s = 1.2
    else:
        proxy.is_cut = True
    time.sleep(4 if is_slow else 1)
    camera.end_broadcast()
    time.sleep(0.3)
    if not has_argument("control"):
        venue.process.send_signal(signal.SIGTERM)
    time.sleep(0.2)
    camera.client.process.stdin.close()
    start_s = time.monotonic()
    while venue.process.poll() is None and time.monotonic() < start_s + 3:
        time.sleep(0.02)
    print("gateway status", venue.process.poll(), "after", time.monotonic() - start_s)
    proxy.is_cut = False
    time.sleep(14)
    viewer.print_notices()
    print(open("venue.log").read()[-900:])
    missing = set(camera.sent_times) - set(viewer.get_payloads(request_id))
    return not missing, f"{len(missing)} of {len(camera.sent_times)} frames lost; gateway status {venue.process.poll()}"

run_main(run_case)
