"""S18: an encoder that moves after a lift publishes nothing of the denied period, even if its group lengths vary.

Every gateway denies the broadcast for 8 s. Video groups last 0.5 s, except one of 8 s that starts 2 s before the lift, as
with scene-cut keyframes. The encoder's gateway drains `delay` seconds after the lift. `control` has no long group.
`deniers` has `i` for the encoder's gateways, `r` for the relay and `e` for the viewers' gateway.
"""
import signal
import time
from pathlib import Path

from gateway_helpers import Camera, Gateway, MoqClient, Proxy, Relay, format_ranges, get_option, has_argument, run_main

DENIAL_FRAME, LONG_GROUP_FRAME, LIFT_FRAME = 90, 270, 330


def set_deny_list(servers, text):
    Path("deny.new").write_text(text)
    Path("deny.new").replace("deny.toml")
    for server in servers:
        server.process.send_signal(signal.SIGHUP)


def run_case():
    set_deny_list([], "")
    relay = Relay("relay", flags=["--deny-list", "deny.toml"]).wait_until_ready()
    flags = ["--drain-timeout", "2s", "--deny-list", "deny.toml"]
    first, second, egress = (Gateway(name, [relay], flags) for name in ("first", "second", "egress"))
    deniers = [server for name in get_option("deniers", "ire") for server in {"i": [first, second], "r": [relay], "e": [egress]}[name]]
    load_balancer = Proxy(first)
    camera = Camera(MoqClient(load_balancer, "publisher", get_option("version", "-")), tracks={"video": 15})
    camera.is_running = False
    time.sleep(0.1)
    camera.send_command("end_group", track="video", group=0)
    viewer = MoqClient(egress)
    drain_frame, group, start_s = LIFT_FRAME + int(30 * get_option("delay", 3.0)), 0, time.monotonic()
    for index in range(15, 570):
        time.sleep(max(0, start_s + (index - 15) / 30 - time.monotonic()))
        if index in (DENIAL_FRAME, LIFT_FRAME):
            set_deny_list(deniers, 'prefixes = ["/match"]' if index == DENIAL_FRAME else "")
        elif index == LIFT_FRAME + 30:
            viewer.request_track("catalog.json")
            viewer.request_track("video", max_age_ms=30000)
        elif index == drain_frame:
            load_balancer.target = second
            first.process.terminate()
        if index % 15 == 0 and (has_argument("control") or not LONG_GROUP_FRAME < index < LONG_GROUP_FRAME + 240):
            camera.send_command("end_group", track="video", group=group)
            group += 1
            camera.send_command("group", track="video", group=group)
        camera.send_command("frame", track="video", group=group, payload=f"frame {index}", timestamp=index * 1000 // 30)
    fetcher = MoqClient(egress)
    for sequence in range(DENIAL_FRAME // 15 + 1, LONG_GROUP_FRAME // 15):
        fetcher.request_track("video", command_type="fetch", group=sequence)
    time.sleep(2)
    played, fetched = (
        sorted({int(event["payload"][6:]) for event in client.get_events("frame") if event["payload"].startswith("frame ")})
        for client in (viewer, fetcher)
    )
    assert played and played[-1] > 500, "the viewer plays after the lift"
    denied = [index for index in {*played, *fetched} if DENIAL_FRAME + 15 <= index < LONG_GROUP_FRAME]
    return not denied, f"{len(denied)} frames of groups that ended in the denial; played {format_ranges(played)}, fetched {format_ranges(fetched)}"


run_main(run_case)
