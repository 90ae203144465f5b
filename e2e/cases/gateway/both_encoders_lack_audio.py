"""A main encoder and its backup, which starts 1 s later, both name an audio track that they never create. The main must stay on air.

`control`: both have audio.
"""
import time

from gateway_helpers import Camera, MoqClient, has_argument, run_main, start_two_sites


def run_case():
    ingest, egress = start_two_sites()
    options = {} if has_argument("control") else {"tracks": {"video": 30}, "catalog_extension": {"audio": {"renditions": {"audio": {}}}}}
    for label, priority in (("main", 200), ("backup", 100)):
        Camera(MoqClient(ingest, "publisher", target=f"?source_priority={priority}"), label, **options)
        time.sleep(1)
    time.sleep(8)
    viewer = MoqClient(egress)
    request_id = viewer.request_track("video")
    time.sleep(2)
    labels = {payload.split()[0] for payload in viewer.get_payloads(request_id)}
    assert labels, "no video"
    return labels == {"main"}, f"the viewer gets {labels}"


run_main(run_case)
