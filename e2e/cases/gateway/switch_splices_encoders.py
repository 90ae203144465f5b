"""M6: a subscription to one encoder gets no frame of the next. Encoders of rising priority replace each other 8 times.

`version=` is the viewer's, by default moq-transport-14, which has no hop ids.
"""
import time

from gateway_helpers import Camera, MoqClient, get_option, run_main, start_two_sites, wait_until


def run_case():
    ingest, egress = start_two_sites()
    viewer, request_ids = MoqClient(egress, version=get_option("version", "moq-transport-14")), []
    for index in range(9):
        Camera(MoqClient(ingest, "publisher", target=f"?source_priority={index + 1}"), f"encoder-{index}", tracks={"video": 1})
        time.sleep(2.5)
        viewer.request_track("catalog.json")
        request_ids.append(viewer.request_track("video"))
        if index == 0:
            wait_until(lambda: viewer.get_payloads(request_ids[0]), "the first frame")
    time.sleep(1)
    labels = [{payload.split()[0] for payload in viewer.get_payloads(request_id)} for request_id in request_ids]
    return labels == [{f"encoder-{index}"} for index in range(9)], f"encoders of each subscription: {labels}"


run_main(run_case)
