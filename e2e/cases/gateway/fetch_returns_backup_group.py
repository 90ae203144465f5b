"""After the main encoder has moved to another gateway, a fetch of an earlier group must not return the backup's (M6, M11).

Both encoders are silent, which gives equal frames, from 1 s before the drain to 1 s after it. `control`: they never are.
"""
import time

from gateway_helpers import Camera, Gateway, MoqClient, Proxy, Relay, has_argument, run_main, wait_until


class SilentCamera(Camera):
    is_silent = False

    def send_command(self, command_type, **fields):
        if command_type == "frame" and fields["track"] == "audio" and self.is_silent:
            fields["payload"] = f"silence {fields['group']}"
        super().send_command(command_type, **fields)


def run_case():
    relay = Relay("relay").wait_until_ready()
    old, new, other, egress = (Gateway(name, [relay], ["--drain-timeout=5s"]) for name in ("old", "new", "other", "egress"))
    proxy = Proxy(old)
    backup_client = MoqClient(other, "publisher", target="?source_priority=100")
    main_client = MoqClient(proxy, "publisher", target="?source_priority=200")
    time.sleep(0.5)
    cameras = [SilentCamera(backup_client, "backup")]
    time.sleep(0.2)
    cameras.append(SilentCamera(main_client, "main"))
    time.sleep(7)
    for camera in cameras:
        camera.is_silent = not has_argument("control")
    time.sleep(4)
    proxy.target = new
    old.process.terminate()
    time.sleep(2)
    for camera in cameras:
        camera.is_silent = False
    viewer = MoqClient(egress)
    catalog_id = viewer.request_track("catalog.json")
    wait_until(lambda: viewer.get_payloads(catalog_id), "the catalog")
    assert '"main"' in viewer.get_payloads(catalog_id)[0], "the main is not on air"
    request_ids = [viewer.request_track("audio", command_type="fetch", group=group) for group in (100, 150, 200)]
    time.sleep(3)
    answers = [viewer.get_payloads(i) or [e["error"] for e in viewer.get_events("track_error", id=i)] for i in request_ids]
    return "backup" not in str(answers), f"under the main's catalog, the fetches gave {answers}"


run_main(run_case)
