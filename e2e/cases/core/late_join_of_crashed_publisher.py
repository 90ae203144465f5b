"""A track that is requested during a 4 s break gets no event if its publisher crashes in that break, within one group.

Usage: late_join_of_crashed_publisher.py [control]
With `control`, groups last 1 s instead of 4 s, so one begins between the request and the crash.
"""
import sys
import time

from common import History, Proxy, Publisher, Subscriber, run_case


def check_late_join(mesh):
    origin, edge = mesh.start_relays("ba")
    access_link = Proxy(mesh, edge.address)
    subscriber = Subscriber(mesh, [access_link], "/league/match-2")
    witness = Subscriber(mesh, [edge], "/league/match-1")
    publisher = Publisher(mesh, [origin])
    publication = publisher.start_track("/league/match-1/cam-1/720p", 30 if "control" in sys.argv else 120)
    time.sleep(4.3)
    access_link.cut_link()
    subscriber.set_interest("/league/match-1")
    first_index = len(publication.frame_times)
    time.sleep(2.5)
    publisher.kill_process()
    time.sleep(1.5)
    access_link.heal_link()
    time.sleep(16)
    subscriber.print_notices()
    expected = {index for index in History(witness, [publication]).delivered[publication.id] if index >= first_index}
    assert expected and len(subscriber.get_notices("synced")) == 2
    missing = expected - History(subscriber, [publication]).delivered[publication.id]
    return not missing, f"{len(missing)} of {len(expected)} cached frames from after the request lost, {dict(subscriber.count_notices())}"


run_case(check_late_join)
