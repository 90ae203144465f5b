"""gateway.md: a second signal stops a draining gateway, which ends its encoders' tracks within 250 ms.

The encoder has no other gateway. `sub` must get `finished` and the viewer its retraction within 2 s, as after SIGINT alone,
which is `control`.
"""
import signal
import time

from gateway_helpers import BINARY, BROADCAST, Camera, Gateway, JsonProcess, MoqClient, Relay, get_time_s, has_argument, run_main


def run_case():
    relay = Relay("relay").wait_until_ready()
    ingest, egress = (Gateway(name, [relay], ["--drain-timeout", "10s"]) for name in ("ingest", "egress"))
    Camera(MoqClient(ingest, "publisher"))
    subscriber = JsonProcess("sub", [BINARY, "sub", "--relay", relay.address, "--json", f"/{BROADCAST}/video"])
    viewer = MoqClient(egress)
    for name in ("catalog.json", "video", "audio"):
        viewer.request_track(name, max_age_ms=5000)
    time.sleep(3)
    if not has_argument("control"):
        ingest.process.terminate()
        time.sleep(1)
    start_s = get_time_s()
    ingest.process.send_signal(signal.SIGINT)
    time.sleep(14)
    viewer.print_notices()
    ends = [(event["reason"], round(event["time_s"] - start_s, 1)) for event in subscriber.get_events("track_ended")]
    delays = [round(event["time_s"] - start_s, 1) for event in viewer.get_events("retracted")]
    has_held = [reason for reason, _ in ends] == ["finished"] and bool(delays) and delays[0] < 2
    return has_held, f"ends at `sub`: {ends}; retractions after {delays} s"


run_main(run_case)
