"""An encoder finishes its audio track during a 0.5 s break of its link, and stays connected (B8, B11, M11).

Every group must reach the mesh before the track's clean end. `sub` shows the mesh, and a MoQ viewer what players get.
`control`: the encoder finishes the track 4 s after the break. `retract`: it ends the whole broadcast.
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
    gateway = Gateway("gateway", [relay])
    subscriber = JsonProcess("sub", [BINARY, "sub", "--relay", relay.address, "--json", "/match/cam-1.hang/audio"])
    proxy = Proxy(gateway, udp_rtt_s=get_option("rtt", 0.1))
    camera = Camera(MoqClient(proxy, "publisher"), padding=get_option("padding", 400))
    viewer = MoqClient(gateway)
    request_id = viewer.request_track("audio", max_age_ms=30000)
    time.sleep(5)
    proxy.is_cut = True
    time.sleep(get_option("cut", 0.5))
    if has_argument("control"):
        proxy.is_cut = False
        time.sleep(4)
    if has_argument("retract"):
        camera.end_broadcast()
    else:
        camera.end_track("audio", "finish_track")
    time.sleep(0.2)
    proxy.is_cut = False
    time.sleep(12)
    sent = {int(payload.split()[2]) for payload in list(camera.sent_times) if "audio" in payload} - set(range(90))
    payloads = [base64.b64decode(event["payload"]) for event in subscriber.get_events("frame")]
    mesh_missing = sent - {int(payload.split()[-2]) for payload in payloads if payload[0] == 2}
    viewer_missing = sent - {int(payload.split()[2]) for payload in viewer.get_payloads(request_id)}
    figure = f"groups missing in the mesh: {format_ranges(sorted(mesh_missing))}; at the viewer: {format_ranges(sorted(viewer_missing))}"
    return not mesh_missing and not viewer_missing, f"{figure}; last {max(sent)}; clean end: {bool(viewer.get_events('track_end'))}"


run_main(run_case)
