"""C21, B11: a publisher moves to its fallback, and crashes seconds later. Its first origin must not answer for later groups.

Usage: stale_origin_answers_seek.py [case=late_join|fetch] [order=ab|ba] [control]

fetch: a subscriber fetches a group that it has just been delivered.
late_join: a subscriber requests the track in a 3 s break, before the crash. It must get the frames since its request.
With `control` the publisher does not move.
"""

import time

from common import IS_CONTROL, Proxy, Publisher, Subscriber, run_case
from confirmation_helpers import get_option

CASE = get_option("case", "late_join")
# Relay a is the farther origin. The edge's order of the two routes decides which origin answers.
ORDER = get_option("order", "ab" if CASE == "fetch" else "ba")


def check_seeks(mesh):
    mesh.add_link("ac", rtt_ms=40)
    *_, edge = mesh.start_relays("ab", "bc")
    downlink, uplinks = Proxy(mesh, edge.address), [Proxy(mesh, mesh.relays[name].address) for name in ORDER]
    subscriber = Subscriber(mesh, [downlink], "/match" if CASE == "fetch" else "/other")
    publisher = Publisher(mesh, uplinks, 20)
    publications = [publisher.start_track(f"/match/{index}", 10, 16) for index in range(4)]
    time.sleep(3)
    if not IS_CONTROL:
        uplinks[0].close_port()
        uplinks[0].reset_connections()
    time.sleep(2)
    if CASE == "late_join":
        downlink.cut_link()
        subscriber.set_interest("/match")
    request_s = time.monotonic()
    time.sleep(1.5)
    publisher.kill_process()
    time.sleep(1.5)
    downlink.heal_link()
    if CASE == "fetch":
        for event in subscriber.get_notices("track_started"):
            subscriber.send_command(type="fetch", track=event["track"], epoch=event["epoch"], group=11)
        time.sleep(6)
        failures = [(event["reason"], event["detail"]) for event in subscriber.get_notices("fetch_failed")]
        return not failures, f"group 11 is 2.5 s old: {len(subscriber.get_notices('fetched'))} fetched, failures {failures}"
    time.sleep(13)
    subscriber.print_notices()
    due_count = sum(sent_s > request_s for publication in publications for sent_s in publication.frame_times)
    delivered_count = sum(sent_s > request_s for sent_s, _ in subscriber.get_delays(publications))
    return delivered_count >= due_count - 8, (f"{delivered_count} of {due_count} frames since the request, "
                                              f"notices {dict(subscriber.count_notices())}")


run_case(check_seeks)
