"""An encoder removes a rendition from its catalog and finishes it, just as its link breaks for 1 s (B8, M10).

The encoder's track has no pause, so a viewer must get all of its frames and a clean end.
`control`: the catalog keeps the rendition.
"""
import time

from gateway_helpers import Camera, MoqClient, Proxy, get_option, has_argument, poll_until, run_main, start_two_sites, wait_until


def run_case():
    venue, edge = start_two_sites()
    proxy = Proxy(venue, udp_rtt_s=get_option("rtt", 0.4))
    camera = Camera(MoqClient(proxy, "publisher"), tracks={"video-hd": 30, "video-sd": 30}, padding=get_option("padding", 4000))
    viewer = MoqClient(edge)
    request_id = viewer.request_track("video-hd", max_age_ms=30000)
    wait_until(lambda: len(viewer.get_payloads(request_id)) > 130, "130 frames")
    proxy.is_cut = get_option("cut", 1.0) > 0
    time.sleep(get_option("cut", 1.0))
    proxy.is_cut = False
    camera.end_track("video-hd", "finish_track")
    if not has_argument("control"):
        camera.write_catalog()
    poll_until(lambda: viewer.get_events("track_end") or viewer.get_events("track_error"), 12)
    received, sent = viewer.get_payloads(request_id), [payload for payload in camera.sent_times if "video-hd" in payload]
    missing = [payload for payload in sent[sent.index(received[0]) :] if payload not in received]
    viewer.print_notices()
    return not missing and bool(viewer.get_events("track_end")), f"{len(missing)} frames lost; clean end: {bool(viewer.get_events('track_end'))}"


run_main(run_case)
