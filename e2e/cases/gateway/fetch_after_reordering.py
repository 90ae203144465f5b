"""An encoder writes group 3 after group 5. Each group must still be fetchable for 30 s (M11).

A viewer at the encoder's gateway shows which groups entered the mesh. Another fetches those at the edge.
`control`: the groups are in order. `break`: 2.5 s breaks of the encoder's link reorder video groups, which shows it in few runs.
"""
import time

from gateway_helpers import Camera, MoqClient, Proxy, format_ranges, get_option, has_argument, run_main, start_two_sites, wait_until


def run_case():
    venue, edge = start_two_sites()
    proxy = Proxy(venue, udp_rtt_s=get_option("rtt", 0.1))
    camera = Camera(MoqClient(proxy, "publisher"), tracks={"video": 30}, padding=get_option("padding", 4000), catalog_extension={"track": "score"})
    camera.send_command("track", track="score")
    track = "score" if not has_argument("break") else get_option("track", "video")
    live_viewer = MoqClient(venue)
    live_id = live_viewer.request_track(track, max_age_ms=30000)
    time.sleep(4)
    if not has_argument("break"):
        for group in range(10) if has_argument("control") else (0, 1, 2, 4, 5, 3, 6, 7, 8, 9):
            camera.write_group("score", group, " " * 40000 + f"score {group}")
            time.sleep(0.5)
    else:
        for _ in range(2):
            proxy.is_cut = not has_argument("control")
            time.sleep(get_option("cut", 2.5))
            proxy.is_cut = False
            time.sleep(4)
    groups = [event["group"] for event in live_viewer.get_events("group_end", id=live_id)]
    assert len(groups) > 5, "the live viewer has too few groups"
    time.sleep(1)
    viewer, missing = MoqClient(edge), []
    for group in sorted(groups):
        request_id = viewer.request_track(track, command_type="fetch", group=group)
        wait_until(lambda: viewer.get_events("track_end", id=request_id) or viewer.get_events("track_error", id=request_id), "an answer")
        if not viewer.get_payloads(request_id):
            missing.append(group)
    print("live order:", format_ranges(groups))
    print({event["error"] for event in viewer.get_events("track_error")})
    return not missing, f"{len(missing)} of {len(groups)} delivered groups cannot be fetched: {format_ranges(missing)}"


run_main(run_case)
