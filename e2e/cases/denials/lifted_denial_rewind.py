"""S18, CHANGELOG.md 0.5.0: after a denial is lifted, "earlier groups and ended tracks stay withheld".

The origin has `cache_duration = "60s"`, as docs/clients.md#rewind advises. The edge denies the match for 6 s, and has no viewer.
17 s after the denial is lifted, a viewer starts `sub --rewind 40s` there. `control` starts it after 3 s.
`restart` has default timers, and restarts the edge between the lift and a `--rewind 10s`.
`fetch` fetches a group of the denied period by its number instead.
`gateway` denies the match at a gateway, and fetches a group of that period after the lift; its control fetches a later group.
"""

import os
import sys
import time

from common import IS_CONTROL, Publisher, Subscriber, run_case, wait_until
from gateway_helpers import Camera, MoqClient
from secured import Gateway, write_file


def check_gateway(mesh):
    os.chdir(mesh.directory)
    origin, edge = mesh.start_relays("ab")
    gateway = Gateway(mesh, [edge], "--deny-list", write_file(mesh, "deny.toml", ""))
    encoder, viewer = MoqClient(Gateway(mesh, [origin], name="ingest"), "publisher"), MoqClient(gateway)
    mesh.processes += [encoder.process, viewer.process]
    Camera(encoder)
    time.sleep(2)
    for text, duration_s in (("prefixes = [\"/match\"]", 6), ("", 2)):
        write_file(mesh, "deny.toml", text)
        gateway.reload_files()
        time.sleep(duration_s)
    viewer.request_track("video", max_age_ms=5000)
    time.sleep(3 if IS_CONTROL else 0)
    viewer.request_track("video", command_type="fetch", group=11 if IS_CONTROL else 4)
    time.sleep(2)
    groups = [int(payload.split()[2]) for payload in viewer.get_payloads(2)]
    assert groups or not IS_CONTROL, "the fetch of an allowed group has failed"
    denied_count = sum(2 < group < 7 for group in groups)
    return not denied_count, f"{denied_count} of {len(groups)} fetched frames are from the denied period"


def check_rewind(mesh):
    has_restart = "restart" in sys.argv
    mesh.add_link("ab")
    mesh.get_relay("a").extra_config = "" if has_restart else '[timers]\ncache_duration = "60s"'
    mesh.get_relay("b").extra_config = f'[auth]\ndeny_list = "{write_file(mesh, "deny.toml", "")}"'
    origin, edge = mesh.start_relays()
    Subscriber(mesh, [origin], "/league")
    publication = Publisher(mesh, [origin]).start_track("/league/match-17/cam")
    time.sleep(2)
    write_file(mesh, "deny.toml", 'prefixes = ["/league/match-17"]')
    edge.reload_config()
    denied_s = time.monotonic() + 0.2
    time.sleep(6)
    write_file(mesh, "deny.toml", "")
    edge.reload_config()
    lifted_s = time.monotonic()
    time.sleep(0.5)
    if has_restart and not IS_CONTROL:
        edge.process.terminate()
        edge.process.wait()
        edge.start_process()
        wait_until(edge.is_ready, "the edge is ready")
    time.sleep(1 if has_restart else 3 if IS_CONTROL else 17)
    viewer = Subscriber(mesh, [edge], "--rewind", "10s" if has_restart else "40s", "/league")
    time.sleep(2)
    viewer.print_notices()
    if "fetch" in sys.argv:
        epoch = viewer.get_notices("track_started")[0]["epoch"]
        viewer.send_command(type="fetch", track=publication.track, epoch=epoch, group=4)
        wait_until(lambda: viewer.get_notices("fetched") or viewer.get_notices("fetch_failed"), "the fetch has an answer")
        return not viewer.get_notices("fetched"), f"{len(viewer.get_notices('fetched'))} groups of the denied period were fetched"
    sent_times = [publication.frame_times[event["index"]] for event in list(viewer.events) if "index" in event]
    assert sent_times, "the viewer got no frame"
    denied_count = sum(denied_s < sent_s < lifted_s - 1.1 for sent_s in sent_times)
    return not denied_count, f"{denied_count} frames of the denied period were delivered"


run_case(check_gateway if "gateway" in sys.argv else check_rewind)
