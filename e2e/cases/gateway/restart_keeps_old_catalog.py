"""M6: an encoder with a fixed hop id crashes, and restarts with another catalog whose group number is lower.

One viewer has only the catalog, like a paused player. A later viewer must get the catalog of the video that it receives.
`control`: the first viewer is absent. `scheme` is the encoder's.
"""
import json
import time

from gateway_helpers import Camera, MoqClient, get_option, has_argument, run_main, start_two_sites, wait_until


def run_case():
    ingest, egress = start_two_sites()
    scheme = get_option("scheme", "http")
    client = MoqClient(ingest, "publisher", hop=7, scheme=scheme)
    first = Camera(client, "first")
    time.sleep(1)
    first.write_catalog()
    time.sleep(1)
    if not has_argument("control"):
        idle_viewer = MoqClient(egress)
        idle_viewer.on_event = lambda event: event["event"] == "announced" and idle_viewer.request_track("catalog.json")
        wait_until(lambda: idle_viewer.get_events("frame"), "the first catalog")
    time.sleep(2)
    client.process.kill()
    time.sleep(get_option("delay", 1.0))
    Camera(MoqClient(ingest, "publisher", hop=7, scheme=scheme), "second")
    time.sleep(get_option("wait", 15))
    viewer = MoqClient(egress)
    catalog_id, video_id = viewer.request_track("catalog.json"), viewer.request_track("video")
    time.sleep(3)
    catalogs = [json.loads(payload)["label"] for payload in viewer.get_payloads(catalog_id)]
    labels = {payload.split()[0] for payload in viewer.get_payloads(video_id)}
    return catalogs == ["second"] and labels == {"second"}, f"a new viewer gets the catalog of {catalogs} and the video of {labels}"


run_main(run_case)
