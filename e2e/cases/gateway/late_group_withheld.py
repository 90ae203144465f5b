"""A sparse track's group 2 is lost in a 0.4 s break of the encoder's link and retransmitted after group 3 (B8, B11).

`size`: no fault; group 2 is large and the link has a 100 ms round trip. `order`: the encoder itself writes 3 before 2.
"""
import time

from gateway_helpers import Camera, MoqClient, Proxy, get_option, has_argument, run_main, start_two_sites, wait_until


def run_case():
    venue, edge = start_two_sites()
    proxy = Proxy(venue, udp_rtt_s=get_option("rtt", 0.15))
    camera = Camera(MoqClient(proxy, "publisher"), tracks={"video": 30})
    camera.send_command("track", track="score")
    camera.write_group("score", 0, "score 0")
    viewer = MoqClient(venue)
    request_id = viewer.request_track("score", max_age_ms=30000)
    wait_until(lambda: viewer.get_payloads(request_id), "score 0")
    time.sleep(3)
    camera.write_group("score", 1, "score 1")
    time.sleep(1)
    if has_argument("order"):
        camera.write_group("score", 3, "score 3")
        time.sleep(0.3)
        camera.write_group("score", 2, "score 2")
    else:
        proxy.is_cut = not has_argument("control")
        camera.write_group("score", 2, "score 2")
        time.sleep(0.02)
        proxy.is_cut = False
        camera.write_group("score", 3, "score 3")
    time.sleep(get_option("idle", 12))
    before = viewer.get_payloads(request_id)
    camera.write_group("score", 4, "score 4")
    time.sleep(2)
    for event in viewer.events:
        if event["event"] not in ("group", "group_end"):
            print(event)
    return "score 2" in before, f"before group 4: {before}; after it: {viewer.get_payloads(request_id)[len(before):]}"

run_main(run_case)
