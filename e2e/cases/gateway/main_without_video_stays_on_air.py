"""M6: "A catalog's video and audio tracks are continuous: if one stops, the whole broadcast switches."

A main and a healthy backup encoder run. The main's catalog keeps naming `video`, but it aborts that track (`trigger=abort`),
finishes it (`trigger=finish`), or never creates it (`trigger=absent`). With `trigger=empty` it ends all media and sends
an empty catalog. A new viewer must get video 10 s later. `control` only stops writing video frames.
"""

import json
import time

from gateway_helpers import Camera, MoqClient, get_option, has_argument, run_main, start_two_sites, wait_until


def run_case():
    ingest, egress = start_two_sites()
    trigger = "control" if has_argument("control") else get_option("trigger", "abort")
    Camera(MoqClient(ingest, "publisher", target="?source_priority=100"), "backup")
    main = Camera(MoqClient(ingest, "publisher", target="?source_priority=200"), tracks={"audio": 1} if trigger == "absent" else None,
                  catalog_extension={"video": {"renditions": {"video": {}}}})
    time.sleep(5)

    if trigger == "control":
        with main.client.lock:
            del main.tracks["video"]
    elif trigger != "absent":
        main.end_track("video", "abort_track" if trigger == "abort" else "end_track")
    if trigger == "empty":
        main.end_track("audio")
        main.write_catalog()
    time.sleep(get_option("duration", 10))

    viewer = MoqClient(egress)
    catalog_id = viewer.request_track("catalog.json")
    wait_until(lambda: viewer.get_payloads(catalog_id), "a catalog")
    video_id = viewer.request_track("video")
    time.sleep(4)
    label, frame_count = json.loads(viewer.get_payloads(catalog_id)[-1])["label"], len(viewer.get_payloads(video_id))
    errors = [event["error"] for event in viewer.get_events("track_error")]
    return frame_count > 60, f"a new viewer got the catalog of {label} and {frame_count} video frames in 4 s, errors {errors}"


run_main(run_case)
