"""M12, B8: a track that the catalog names must reach viewers while the encoder sends it.

`trigger=empty`: the encoder finishes all media, sends an empty catalog, and 1 s later creates the same tracks and names them again.
`trigger=quick`: it finishes audio, removes it from the catalog, and at once creates and names it again.
`trigger=same`: it finishes audio, and 1 s later creates it again and repeats the catalog.
`trigger=slow`: as `quick`, with 1 s between. `control` ends no track.
The new viewer comes after `duration` seconds. `stock` uses moq-relay, which subscribes to the first track only with `viewed`.
"""
import time

from gateway_helpers import Camera, MoqClient, get_option, get_time_s, has_argument, run_main, start_two_sites


def run_case():
    ingest, egress = start_two_sites()
    camera = Camera(MoqClient(ingest, "publisher"))
    trigger = get_option("trigger", "empty")
    if has_argument("viewed"):
        MoqClient(egress).request_track("audio")
    time.sleep(3)
    if not has_argument("control"):
        with camera.client.lock:
            states = {name: camera.tracks[name] for name in (("video", "audio") if trigger == "empty" else ("audio",))}
            for name in states:
                camera.end_track(name)
        if trigger != "same":
            camera.write_catalog()
        time.sleep(0 if trigger == "quick" else 1)
        for name, (group_frames, frame_count) in states.items():
            camera.add_track(name, group_frames, frame_count // group_frames + 1)
        camera.write_catalog()
    time.sleep(get_option("duration", 3))
    viewer, start_s = MoqClient(egress), get_time_s()
    request_id = viewer.request_track("audio", max_age_ms=1000)
    time.sleep(3)
    frame_count = sum(camera.sent_times[payload] > start_s for payload in viewer.get_payloads(request_id))
    assert not camera.client.get_events("command_error"), camera.client.get_events("command_error")[0]
    endings = [event.get("error", "end") for event in viewer.events if event["event"] in ("track_error", "track_end")]
    return frame_count > 30, f"a new viewer got {frame_count} of 90 live audio frames, endings {endings}"


run_main(run_case)
