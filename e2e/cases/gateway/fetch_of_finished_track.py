"""M11: viewers can fetch the last 30 s. An encoder finishes the track `replay`, and its broadcast continues.

Then a viewer fetches each group. The link between the relays has `mbit_s`, so that a group takes 160 ms.
`control` does not finish the track. `live`: the link is fast, and the viewer has subscribed to the last 2 s of the track.
"""
import time

from gateway_helpers import Camera, Gateway, MoqClient, Proxy, Relay, get_option, has_argument, poll_until, run_main


def run_case():
    venue = Relay("venue")
    edge = Relay("edge", [Proxy(venue, tcp_mbit_s=None if has_argument("live") else get_option("mbit_s", 3.0))])
    ingest, egress = (Gateway(f"gateway-{relay.name}", [relay.wait_until_ready()]) for relay in (venue, edge))
    camera = Camera(MoqClient(ingest, "publisher"), tracks={"video": 30, "replay": 30}, padding=2000,
                    catalog_extension={"data": {"tracks": {"replay": {}}}})
    time.sleep(12.5)
    if has_argument("live"):
        MoqClient(egress).request_track("replay")
    time.sleep(2)
    if not has_argument("control"):
        camera.end_track("replay", "finish_track")
    time.sleep(1)
    viewer, results = MoqClient(egress), []
    for group in range(6):
        request_id = viewer.request_track("replay", command_type="fetch", group=group)
        poll_until(lambda request_id=request_id: viewer.get_events("track_end", id=request_id)
                   or viewer.get_events("track_error", id=request_id), 6)
        errors = [event["error"] for event in viewer.get_events("track_error", id=request_id)]
        results.append(errors[0] if errors else len(viewer.get_payloads(request_id)))
        time.sleep(0.3)
    return results == [30] * 6, f"frame count or error of groups 0 to 5: {results}"


run_main(run_case)
