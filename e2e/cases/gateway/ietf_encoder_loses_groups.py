"""A moq-transport encoder's link, with a 100 ms round trip, breaks for 7 s. No group may be lost (B8, M1).

`start`: no break; the track's first groups must have no hole. `control`: the encoder uses moq-lite 06.
"""
import base64
import time

from gateway_helpers import (
    BINARY,
    Camera,
    Gateway,
    JsonProcess,
    MoqClient,
    Proxy,
    Relay,
    format_ranges,
    get_option,
    has_argument,
    run_main,
)


def run_case():
    relay = Relay("relay").wait_until_ready()
    proxy = Proxy(Gateway("gateway", [relay]), udp_rtt_s=get_option("rtt", 0.1))
    subscriber = JsonProcess("sub", [BINARY, "sub", "--relay", relay.address, "--json", "/match/cam-1.hang/audio"])
    version = "moq-lite-06" if has_argument("control") else get_option("version", "moq-transport-17")
    Camera(MoqClient(proxy, "publisher", version), padding=get_option("padding", 1500))
    time.sleep(5)
    if not has_argument("start"):
        proxy.is_cut = True
        time.sleep(get_option("cut", 7.0))
        proxy.is_cut = False
        time.sleep(14)
    assert len(subscriber.get_events("track_started")) == 1, "the encoder's session did not last"
    payloads = [base64.b64decode(event["payload"]) for event in subscriber.get_events("frame")]
    groups = {int(payload.split()[-2]) for payload in payloads if payload[0] == 2}
    missing = [group for group in range(min(groups) if has_argument("start") else 90, max(groups) - 10) if group not in groups]
    return not missing, f"of audio groups {min(groups)} to {max(groups)}, the mesh lacks {format_ranges(missing)}"


run_main(run_case)
