"""M8: a viewer keeps its subscriptions when its gateway drains, also after an earlier `fault` of a MoQ encoder's broadcast.

`fault=` is `restart` (the encoder aborts its audio track and creates it again), `break` (the viewers' relay is cut off for 12 s),
`reconnect` (the encoder's gateway restarts), `switch` (a backup is on air for 3 s) or `none`, which is the control.
The viewer subscribes after the fault, and an earlier viewer has the same tracks throughout.
"""
import time

from gateway_helpers import Camera, Gateway, MoqClient, Proxy, Relay, format_ranges, get_option, has_argument, run_main, wait_until

TRACKS = ("catalog.json", "video", "audio")


def run_case():
    fault = "none" if has_argument("control") else get_option("fault", "restart")
    venue = Relay("venue")
    link = Proxy(venue)
    edge = Relay("edge", [link]).wait_until_ready()
    ingest = Gateway("ingest", [venue])
    old_gateway, new_gateway = (Gateway(name, [edge], ["--drain-timeout", "3s"]) for name in ("old", "new"))
    camera = Camera(MoqClient(ingest, "publisher", target="?source_priority=200"))
    if fault == "switch":
        Camera(MoqClient(ingest, "publisher", target="?source_priority=100"), "backup")
    earlier_viewer = MoqClient(old_gateway)
    earlier_viewer.on_event = lambda event: event["event"] == "announced" and [earlier_viewer.request_track(name) for name in TRACKS]
    time.sleep(5)
    if fault == "restart":
        camera.end_track("audio", "abort_track")
        time.sleep(0.5)
        camera.add_track("audio", 1)
        time.sleep(1)
        earlier_viewer.request_track("audio")
    elif fault == "break":
        link.is_cut = True
        time.sleep(12)
        link.is_cut = False
    elif fault == "reconnect":
        ingest.stop_server(15)
        ingest.start_server()
    elif fault == "switch":
        camera.is_paused = True
        time.sleep(3)
        camera.is_paused = False
    time.sleep(12)
    load_balancer = Proxy(old_gateway)
    viewer = MoqClient(load_balancer)
    request_ids = [viewer.request_track(name, max_age_ms=1000) for name in TRACKS]
    wait_until(lambda: viewer.get_payloads(request_ids[1]), "the first frame")
    time.sleep(2)
    load_balancer.target = new_gateway
    old_gateway.process.terminate()
    time.sleep(6)
    hops = [event["hop"] for event in viewer.get_events("announced")]
    rows = [payload.split() for payload in viewer.get_payloads(request_ids[1])]
    ranges, error_count = format_ranges(sorted(int(row[2]) * 30 + int(row[3]) for row in rows)), len(viewer.get_events("track_error"))
    return not error_count and "," not in ranges, f"{error_count} subscriptions ended; {len(set(hops))} first hops; video {ranges}"


run_main(run_case)
