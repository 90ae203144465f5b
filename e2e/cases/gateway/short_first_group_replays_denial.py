"""S18: after a lift, a moq-transport encoder's track resumes at its newest group, even if its first group was short.

The video's first group has `first` frames, and the others 60. All servers deny the broadcast until it has run for `duration` seconds.
Nothing else happens. `control` has a first group of 60 frames. `version` is the encoder's.
"""
import signal
import time
from pathlib import Path

from gateway_helpers import Camera, Gateway, MoqClient, Relay, format_ranges, get_option, has_argument, run_main

GROUP_FRAMES = 60


def set_deny_list(servers, text):
    Path("deny.new").write_text(text)
    Path("deny.new").replace("deny.toml")
    for server in servers:
        server.process.send_signal(signal.SIGHUP)


def run_case():
    set_deny_list([], 'prefixes = ["/match"]')
    relay = Relay("relay", flags=["--deny-list", "deny.toml"]).wait_until_ready()
    ingest, egress = (Gateway(name, [relay], ["--deny-list", "deny.toml"]) for name in ("ingest", "egress"))
    encoder, viewer = MoqClient(ingest, "publisher", get_option("version", "moq-transport-19")), MoqClient(egress)
    time.sleep(1)
    camera = Camera(encoder, tracks={})
    camera.is_running = False
    time.sleep(0.1)
    camera.add_track("video", GROUP_FRAMES)
    camera.write_catalog()
    first_frames = GROUP_FRAMES if has_argument("control") else get_option("first", 5)
    lift_frame, group, start_s = int(30 * get_option("duration", 7.7)), 0, time.monotonic()
    camera.send_command("group", track="video", group=0)
    for index in range(lift_frame + 180):
        time.sleep(max(0, start_s + index / 30 - time.monotonic()))
        if index == lift_frame:
            set_deny_list([relay, ingest, egress], "")
        elif index == lift_frame + 15:
            viewer.request_track("catalog.json")
            viewer.request_track("video", max_age_ms=30000)
        if index >= first_frames and (index - first_frames) % GROUP_FRAMES == 0:
            camera.send_command("end_group", track="video", group=group)
            group += 1
            camera.send_command("group", track="video", group=group)
        camera.send_command("frame", track="video", group=group, payload=f"frame {index}", timestamp=index * 1000 // 30)
    played = sorted({int(event["payload"][6:]) for event in viewer.get_events("frame") if event["payload"].startswith("frame ")})
    assert played and played[-1] > lift_frame + 120, "the viewer plays after the lift"
    # The group that is open at the lift is allowed.
    denied = [index for index in played if index < lift_frame - GROUP_FRAMES]
    return not denied, f"{len(denied)} denied frames; lift at frame {lift_frame}, played {format_ranges(played)}"


run_main(run_case)
