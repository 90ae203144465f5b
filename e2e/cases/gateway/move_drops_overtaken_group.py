"""M8, B8: a viewer that has groups 0 and 2 moves to another server, and the encoder then writes group 1.

`control` has no drain. `stock` uses moq-relay.
"""
import time

from gateway_helpers import Camera, Gateway, MoqClient, MoqRelay, Proxy, Relay, has_argument, poll_until, run_main, wait_until


def run_case():
    flags = ["--drain-timeout=3s"]
    if has_argument("stock"):
        ingest = MoqRelay()
        old_server, new_server = (MoqRelay(name, ingest, flags) for name in ("old", "new"))
    else:
        relay = Relay("relay").wait_until_ready()
        ingest, old_server, new_server = (Gateway(name, [relay], flags) for name in ("ingest", "old", "new"))
    camera, load_balancer = Camera(MoqClient(ingest, "publisher"), tracks={}, catalog_extension={"track": "score"}), Proxy(old_server)
    camera.send_command("track", track="score")
    viewer = MoqClient(load_balancer)
    request_id = viewer.request_track("score", max_age_ms=30000)
    for group in (0, 2):
        camera.write_group("score", group, str(group))
        wait_until(lambda group=group: str(group) in viewer.get_payloads(request_id), f"group {group}")
    if not has_argument("control"):
        load_balancer.target = new_server
        old_server.process.terminate()
        old_server.process.wait()
    time.sleep(1)
    for group in (1, 3):
        camera.write_group("score", group, str(group))
    wait_until(lambda: "3" in viewer.get_payloads(request_id), "group 3")
    return poll_until(lambda: "1" in viewer.get_payloads(request_id), 3), f"groups {viewer.get_payloads(request_id)}"


run_main(run_case)
