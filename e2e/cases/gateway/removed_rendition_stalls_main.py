"""M6, G7, C12: viewers get the highest live source. A main that sends all that its catalog names is live.

The main encoder removes `audio2` from its catalog and stops writing it, without ending the track. Its video and audio
continue. `control` also ends the track.
"""

import time

from gateway_helpers import Camera, MoqClient, get_option, has_argument, run_main, start_two_sites, wait_until


def run_case():
    ingest, egress = start_two_sites()
    Camera(MoqClient(ingest, "publisher", target="?source_priority=100"), "backup")
    main = Camera(MoqClient(ingest, "publisher", target="?source_priority=200"), tracks={"video": 30, "audio": 1, "audio2": 1})
    time.sleep(4)

    main.write_catalog({"audio": {"renditions": {"audio": {}}}})
    time.sleep(1)
    with main.client.lock:
        main.end_track("audio2") if has_argument("control") else main.tracks.pop("audio2")
    duration_s = get_option("duration", 30)
    time.sleep(duration_s)

    viewer = MoqClient(egress)
    video_id = viewer.request_track("video")
    wait_until(lambda: viewer.get_payloads(video_id), "a video frame")
    label = viewer.get_payloads(video_id)[-1].split()[0]
    return label == "main", f"{duration_s} s after the catalog change, {label} is on air"


run_main(run_case)
