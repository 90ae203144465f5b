"""An encoder ends its broadcast and starts it again 0.3 s later, during a 0.6 s break of its link (M6, M12, B8).

A later viewer must get the second broadcast's catalog and frames.
`control`: no break. `abort`: the encoder aborts its tracks instead of finishing them. `ws`: it uses WebSocket.
"""
import json
import time

from gateway_helpers import Camera, MoqClient, Proxy, get_option, has_argument, run_main, start_two_sites


def run_case():
    venue, edge = start_two_sites()
    proxy = Proxy(venue, udp_rtt_s=get_option("rtt", 0.02))
    encoder = MoqClient(proxy, "publisher", scheme="ws" if has_argument("ws") else "http")
    camera = Camera(encoder, "first")
    time.sleep(8)
    proxy.is_cut = not has_argument("control")
    if has_argument("abort"):
        with encoder.lock:
            camera.is_running = False
            for name in ("video", "audio"):
                camera.end_track(name, "abort_track")
            camera.send_command("abort_track", track="catalog.json")
            camera.send_command("retract")
    else:
        camera.end_broadcast()
    time.sleep(0.3)
    Camera(encoder, "second")
    time.sleep(0.3)
    proxy.is_cut = False
    time.sleep(get_option("wait", 3))
    viewer = MoqClient(edge)
    catalog_id, video_id = viewer.request_track("catalog.json"), viewer.request_track("video")
    time.sleep(2)
    labels = [json.loads(payload)["label"] for payload in viewer.get_payloads(catalog_id)]
    frame_count = sum(payload.startswith("second") for payload in viewer.get_payloads(video_id))
    viewer.print_notices()
    return labels == ["second"] and frame_count > 30, f"catalogs {labels}, {frame_count} frames of the second broadcast"


run_main(run_case)
