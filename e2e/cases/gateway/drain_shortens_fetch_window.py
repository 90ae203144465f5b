"""M11, M8: viewers can fetch the last 30 s. The encoder's gateway drains, and a first viewer fetches a group from 7 s before
the drain when it is 26 s old. `control` has no drain."""
import time

from gateway_helpers import Camera, Gateway, MoqClient, Proxy, Relay, get_time_s, has_argument, poll_until, run_main


def run_case():
    relay = Relay("relay").wait_until_ready()
    old_gateway, new_gateway, egress = (Gateway(name, [relay], ["--drain-timeout", "3s"]) for name in ("old", "new", "egress"))
    load_balancer = Proxy(old_gateway)
    camera = Camera(MoqClient(load_balancer, "publisher", hop=7), tracks={"video": 30})
    time.sleep(9)
    group = camera.tick_count // 30 - 7
    if not has_argument("control"):
        load_balancer.target = new_gateway
        old_gateway.process.terminate()
        old_gateway.process.wait()
    sent_s = camera.sent_times[f"main video {group} 0"]
    time.sleep(max(0, sent_s + 26 - get_time_s()))
    age_s = get_time_s() - sent_s
    assert age_s < 29, f"the group is {age_s:.0f} s old"
    viewer = MoqClient(egress)
    request_id = viewer.request_track("video", command_type="fetch", group=group)
    is_served = poll_until(lambda: len(viewer.get_payloads(request_id)) == 30, 8)
    viewer.print_notices()
    return is_served, f"{len(viewer.get_payloads(request_id))} of 30 frames of a group that is {age_s:.0f} s old"


run_main(run_case)
