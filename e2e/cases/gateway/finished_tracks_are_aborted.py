"""M1, M10: an encoder on moq-lite 04 (or `version`) finishes its tracks, retracts its broadcast, and keeps its session.

Each of the viewer's tracks must end cleanly. `control` uses moq-lite 06.
"""
import time

from gateway_helpers import Camera, MoqClient, get_option, get_time_s, has_argument, run_main, start_two_sites, wait_until


def run_case():
    version = "moq-lite-06" if has_argument("control") else get_option("version", "moq-lite-04")
    ingest, egress = start_two_sites()
    encoder, viewer = MoqClient(ingest, "publisher", version), MoqClient(egress)
    request_ids = {name: viewer.request_track(name, max_age_ms=1000) for name in ("catalog.json", "video", "audio")}
    time.sleep(1.5)
    camera = Camera(encoder)
    wait_until(lambda: len(viewer.get_payloads(request_ids["video"])) > 100, "the viewer has 100 frames")
    camera.end_broadcast()
    end_time_s = get_time_s()

    def get_ends(request_id):
        return viewer.get_events("track_end", id=request_id) + viewer.get_events("track_error", id=request_id)

    wait_until(lambda: all(map(get_ends, request_ids.values())), "every track has ended", 30)
    ends = {name: get_ends(request_id)[0] for name, request_id in request_ids.items()}
    figure = ", ".join(f"{name}: {end.get('error', 'clean')} after {end['time_s'] - end_time_s:.1f} s" for name, end in ends.items())
    return not viewer.get_events("track_error"), figure


run_main(run_case)
