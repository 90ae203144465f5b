"""C1, C6, G2.4: the status of `pub` must be 1 if frames expired while its relay was cut off, and 0 without a loss.

Usage: flush_status.py case=NAME [control]

silent_leaf: the only link of two relays is silent for 16 s, and a track starts in that time. Control: a third relay is behind the second.
leaf_last: the origin's link to its hub is silent, and a leaf of the origin then crashes. Control: the leaf crashes first.
hub_becomes_leaf: in a line a-b-c, b-c is reset and refused, and b then crashes. Control: only b crashes.
origin_restart: the hub is down for 15 s, and the origin restarts in the middle of that. Control: it does not restart.
origin_drain: as origin_restart, but the publisher moves to its fallback at a drain.
narrow: an edge drains for good, and its viewer narrows its interest as it moves. Control: it does not narrow.
standby_token: the token of a publisher with a fallback expires during its final wait. Control: it has no fallback.
"""

import signal
import time

from common import IS_CONTROL, Publisher, Subscriber, run_case
from confirmation_helpers import finish_publisher, get_option, restart_relay, wait_for_history

TRACK = "/match/camera"


def start_track(mesh, relays, duration_s):
    publisher = Publisher(mesh, relays)
    publication = publisher.start_track(TRACK)
    time.sleep(duration_s)
    return publisher, publication


def judge_status(status, subscriber, publication):
    history = wait_for_history(subscriber, [publication], 8)
    return (status == 0) == history.is_lossless(), f"status {status}, {history.format_summary()}"


def check_silent_leaf(mesh):
    link = mesh.add_link("ab", has_proxy=True)
    origin, edge, *_ = mesh.start_relays(*["cb"] * IS_CONTROL)
    subscriber = Subscriber(mesh, [edge], "/match")
    link.cut_link()
    time.sleep(1)
    publisher, publication = start_track(mesh, [origin], 15)
    link.heal_link()
    time.sleep(4)
    return judge_status(finish_publisher(publisher)[0], subscriber, publication)


def check_leaf_last(mesh):
    link = mesh.add_link("ab", has_proxy=True)
    origin, _, edge, leaf = mesh.start_relays("cb", "da")
    subscriber = Subscriber(mesh, [edge], "/match")
    for fault in [link.cut_link, leaf.kill_process][:: -1 if IS_CONTROL else 1]:
        fault()
        time.sleep(1.5)
    publisher, publication = start_track(mesh, [origin], 2)
    status, _ = finish_publisher(publisher)
    link.heal_link()
    return judge_status(status, subscriber, publication)


def check_hub_becomes_leaf(mesh):
    link = mesh.add_link("cb", has_proxy=True)
    origin, hub, edge = mesh.start_relays("ab")
    subscriber = Subscriber(mesh, [edge], "/match")
    if not IS_CONTROL:
        link.close_port()
        link.reset_connections()
        time.sleep(0.2)
        link.open_port()
    hub.kill_process()
    time.sleep(1)
    publisher, publication = start_track(mesh, [origin], 2)
    status, _ = finish_publisher(publisher)
    hub.start_process()
    return judge_status(status, subscriber, publication)


def check_origin_restart(mesh):
    origin, hub, edge = mesh.start_relays("ab", "cb")
    subscriber = Subscriber(mesh, [edge], "/match")
    publisher, publication = start_track(mesh, [origin], 3)
    hub.kill_process()
    time.sleep(7)
    if not IS_CONTROL:
        restart_relay(origin)
    time.sleep(7)
    hub.start_process()
    time.sleep(4)
    return judge_status(finish_publisher(publisher)[0], subscriber, publication)


def check_origin_drain(mesh):
    origin, hub, edge, fallback = mesh.start_relays("ab", "cb", "db", "ad")
    subscriber = Subscriber(mesh, [edge], "/match")
    publisher, publication = start_track(mesh, [origin, fallback], 3)
    hub.kill_process()
    time.sleep(7)
    if not IS_CONTROL:
        origin.process.send_signal(signal.SIGTERM)
    time.sleep(8)
    hub.start_process()
    time.sleep(4)
    return judge_status(finish_publisher(publisher)[0], subscriber, publication)


def check_narrow(mesh):
    origin, edge, fallback = mesh.start_relays("ba", "ca")
    subscriber = Subscriber(mesh, [edge, fallback], "/match")
    publisher, publication = start_track(mesh, [origin], 3)
    edge.kill_process()
    if not IS_CONTROL:
        subscriber.set_interest(TRACK)
    time.sleep(3)
    return judge_status(finish_publisher(publisher)[0], subscriber, publication)


def check_standby_token(mesh):
    mesh.enable_tls("ab")
    origin, fallback = mesh.start_relays("ab")
    subscriber = Subscriber(mesh, [fallback], "/match")
    token_path = mesh.directory / "short.jwt"
    token_path.write_text(mesh.issue_token("--publish", "/match", "--lifetime", "7s"))
    publisher = Publisher(mesh, [origin] + [fallback] * (not IS_CONTROL), environment={"TRACKMESH_TOKEN_FILE": str(token_path)})
    publication = publisher.start_track(TRACK)
    time.sleep(2)
    status, duration_s = finish_publisher(publisher)
    print(f"exit after {duration_s:.1f} s: {publisher.process.log_path.read_text()[-400:]}")
    return judge_status(status, subscriber, publication)


run_case(globals()["check_" + get_option("case", "silent_leaf")])
