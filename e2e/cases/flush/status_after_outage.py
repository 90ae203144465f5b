"""C1, C6: `pub` must exit with 1 exactly if a viewer has missed frames because of a relay's outage.

Usage: status_after_outage.py [case=CASE] [content=running|clip] [outage=SECONDS] [old=ROLES] [control]

The origin is a, the hubs are b and e, and the edges c and d have a viewer each. The outage ends long before `pub` does.
`content=clip` writes one clip of 1 s at the start of the outage, in place of a running track.
`old` names the relays, and `s` for the viewer or `p` for `pub`, that run TRACKMESH_OLD_BINARY.

- cut: the only link of c is cut. crash: c is killed. drain: c gets SIGTERM. pause: c gets SIGSTOP.
- second_hub: both links of c are cut, and that to its second hub e heals first. In `control` that to b does.
- hub_restart: the only link of c is cut, and b is drained and restarted 12 s later. In `control` b keeps running.
- edge_restart: the only link of c is cut, and c is restarted 4 s later. In `control` c keeps running.
- flap: the only link of c is cut, but completes one handshake after 6 s.
- viewer: the viewer's own link is cut, so the status must be 0.
"""

import time

from common import BINARY, IS_CONTROL, OLD_BINARY, History, Proxy, Publisher, Subscriber, run_case, wait_until
from confirmation_helpers import finish_publisher, get_option, schedule_call

CASE, OUTAGE_S, IS_CLIP = get_option("case", "cut"), get_option("outage", 18.0), get_option("content", "running") == "clip"


def get_binary(role):
    return OLD_BINARY if role in get_option("old", "") else BINARY


def restart_relay(relay):
    relay.process.terminate()
    relay.process.wait()
    relay.start_process()


def flap_link(edge, link):
    link.heal_link()
    link.open_port()
    wait_until(lambda: "b" in edge.get_sessions(), "the link is established")
    link.cut_link()
    link.close_port()


def check_status(mesh):
    for name in ["cb", "ab", "db"] + ["ae", "ce"] * (CASE == "second_hub"):
        mesh.add_link(name, cost=20 if "e" in name else 10, rtt_ms=20)
    for relay in mesh.relays.values():
        relay.spawn_options = {"binary": get_binary(relay.id)}
    mesh.start_relays()
    origin, hub, edge, other_edge = (mesh.relays[name] for name in "abcd")
    access, link = Proxy(mesh, edge.address), mesh.links["cb"]
    Subscriber(mesh, [other_edge], "/match")
    viewer = Subscriber(mesh, [access if CASE == "viewer" else edge], "/match", binary=get_binary("s"))
    publisher = Publisher(mesh, [origin], 10, binary=get_binary("p"))
    publisher.start_track("/match/first" if IS_CLIP else "/match/video", 10)
    if IS_CLIP:
        schedule_call(1, lambda: publisher.end_track("/match/first"))
    time.sleep(7)
    if IS_CLIP:
        schedule_call(1, lambda: publisher.start_track("/match/clip", 10))
        schedule_call(2, lambda: publisher.end_track("/match/clip"))
    if CASE in ("crash", "drain"):
        edge.process.kill() if CASE == "crash" else edge.process.terminate()
        edge.process.wait()
        time.sleep(OUTAGE_S)
        edge.start_process()
    elif CASE == "pause":
        edge.pause_process()
        time.sleep(OUTAGE_S)
        edge.resume_process()
    else:
        links = [access] if CASE == "viewer" else [mesh.links["ce"], link] if CASE == "second_hub" else [link]
        for proxy in links:
            proxy.cut_link()
            proxy.close_port()  # Otherwise the proxy would replay the abandoned handshakes.
        if CASE == "hub_restart" and not IS_CONTROL:
            schedule_call(12, lambda: restart_relay(hub))
        elif CASE == "edge_restart" and not IS_CONTROL:
            schedule_call(4, lambda: restart_relay(edge))
        elif CASE == "flap":
            schedule_call(6, lambda: flap_link(edge, link))
        time.sleep(OUTAGE_S)
        for proxy in reversed(links) if IS_CONTROL else links:
            proxy.heal_link()
            proxy.open_port()
            time.sleep(3)
    time.sleep(7)
    status, duration_s = finish_publisher(publisher)
    viewer.print_notices()
    history = History(viewer, mesh.publications)
    closes = {relay.id: relay.get_close_counts() for relay in mesh.relays.values()}
    print("session closes:", closes)
    assert viewer.process.poll() is None, "the viewer has exited"
    expected_status = int(history.missing_count > 0 and CASE != "viewer")
    return status == expected_status, f"`pub` exited with {status} after {duration_s:.1f} s; {history.format_summary()}"


run_case(check_status)
