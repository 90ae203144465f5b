"""M1, M12: a viewer that joins a live broadcast must get its catalog, as on moq-relay.

The encoder writes its catalog once and finishes that track. Its video and audio continue. `track=init` finishes an
`initTrack` that the catalog names instead. `control` leaves the track open. `stock` uses moq-relay.
"""

import time

from gateway_helpers import Camera, MoqClient, get_option, has_argument, poll_until, run_main, start_two_sites, wait_until


def run_case():
    ingest, egress = start_two_sites()
    track = get_option("track", "catalog.json")
    camera = Camera(MoqClient(ingest, "publisher"), catalog_extension={"initTrack": "init"})
    camera.send_command("track", track="init")
    camera.write_group("init", 0, "ftyp moov")
    if not has_argument("control"):
        camera.send_command("finish_track", track=track)
    time.sleep(3)

    results = []
    for endpoint in (egress, ingest):
        viewer = MoqClient(endpoint)
        request_id, video_id = viewer.request_track(track), viewer.request_track("video")
        wait_until(lambda: viewer.get_payloads(video_id), "a video frame")
        is_served = poll_until(lambda: viewer.get_payloads(request_id), 5)
        errors = [event["error"] for event in viewer.get_events("track_error", id=request_id)]
        results.append("served" if is_served else (errors or ["timeout"])[0])
    return results == ["served"] * 2, f"{track} on another gateway: {results[0]}; on the encoder's gateway: {results[1]}"


run_main(run_case)
