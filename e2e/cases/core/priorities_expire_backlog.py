"""After a break within retention, on a link with spare capacity, the backlog of lower-priority tracks expires unsent.

Usage: priorities_expire_backlog.py [control] [break=SECONDS] [ratio=CAPACITY_RATIO] [link=relay|subscriber] [by=priority|size]
       priorities_expire_backlog.py widen [control] [by=priority|size]
With `widen`, the backlog is that of the open groups that one edit adds, and there is no fault.
With `control`, all tracks have the same priority and size, at the same total rate.
"""
import sys
import time

from common import Proxy, Publisher, Subscriber, check_lossless, run_case

OPTIONS = dict(argument.split("=") for argument in sys.argv[1:] if "=" in argument)


def check_catch_up(mesh):
    tracks = [(200, 2000)] * 6 + [(128, 2000)] * 2  # Priority and frame size.
    if OPTIONS.get("by") == "size":
        tracks = [(128, 1000)] * 12 + [(128, 4000)]
    if "control" in sys.argv:
        tracks = [(128, 2000)] * 8
    conditions = {"rtt_ms": 20, "mbit_s": sum(size for _, size in tracks) * 30 * 8e-6 * float(OPTIONS.get("ratio", 1.25))}
    is_relay_link = OPTIONS.get("link", "relay") == "relay"
    link = mesh.add_link("ba", **(conditions if is_relay_link else {}))
    origin, edge = mesh.start_relays()
    link = link or Proxy(mesh, edge.address, **conditions)
    subscriber = Subscriber(mesh, [edge if is_relay_link else link], "/league")
    publishers = {priority: Publisher(mesh, [origin], flags=["--priority", str(priority)]) for priority in dict(tracks)}
    for index, (priority, size) in enumerate(tracks):
        publishers[priority].start_track(f"/league/match-1/cam-{index}/p{priority}-{size}", 30, size)
    time.sleep(12)
    link.cut_link()
    time.sleep(float(OPTIONS.get("break", 5)))
    link.heal_link()
    time.sleep(25)
    for publisher in publishers.values():
        publisher.close_input()
    assert [publisher.process.wait(20) for publisher in publishers.values()] == [0] * len(publishers)
    return check_lossless(subscriber, mesh.publications)


def check_widen(mesh):
    steady_tracks, added_tracks = [(128, 2000)], [(200, 2000)] * 9
    if OPTIONS.get("by") == "size":
        added_tracks = [(128, 500)] * 36
    if "control" in sys.argv:
        added_tracks = [(128, 2000)] * 9
    mesh.add_link("ba", rtt_ms=20, mbit_s=20000 * 30 * 8e-6 * float(OPTIONS.get("ratio", 1.15)))
    origin, edge = mesh.start_relays()
    subscriber = Subscriber(mesh, [edge], "/league/match-1/cam-0")
    tracks, group_s = steady_tracks + added_tracks, int(OPTIONS.get("group", 4))
    publishers = {priority: Publisher(mesh, [origin], flags=["--priority", str(priority)]) for priority in dict(tracks)}
    for index, (priority, size) in enumerate(tracks):
        publishers[priority].start_track(f"/league/match-1/cam-{index}/p{priority}-{size}", 30 * group_s, size)
    time.sleep(2 * group_s - 0.3)
    subscriber.set_interest("/league/match-1")
    time.sleep(35)
    for publisher in publishers.values():
        publisher.close_input()
    assert [publisher.process.wait(20) for publisher in publishers.values()] == [0] * len(publishers)
    return check_lossless(subscriber, mesh.publications[:1])


run_case(check_widen if "widen" in sys.argv else check_catch_up)
