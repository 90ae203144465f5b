"""After a subscriber's 3.5 s break, retained clips are skipped, because UNPARK of older epochs follows ANNOUNCE of newer ones.

Usage: unpark_reorders_epochs.py [control] [paths=N] [mbit=RATE]
With `control`, a second subscriber keeps the edge's interest during the same break, so no route is parked.
"""
import sys
import time

from common import History, Proxy, Publisher, Subscriber, run_case

OPTIONS = dict(argument.split("=") for argument in sys.argv[1:] if "=" in argument)


def limit_read_size(mesh, byte_count):
    """Make the proxies forward at most `byte_count` bytes at a time, as a network forwards TCP segments."""
    receive = mesh.loop.sock_recv
    mesh.loop.sock_recv = lambda connection, _: receive(connection, byte_count)


def check_epoch_order(mesh):
    limit_read_size(mesh, 1400)
    rate = float(OPTIONS.get("mbit", 10))
    mesh.add_link("ba", **({"mbit_s": rate, "rtt_ms": 20} if rate else {}))
    origin, edge = mesh.start_relays()
    access_link = Proxy(mesh, edge.address, rtt_ms=int(OPTIONS.get("rtt", 0)))
    subscriber = Subscriber(mesh, [access_link], "/league/match-1")
    if "control" in sys.argv:
        Subscriber(mesh, [edge], "/league/match-1")
    publisher = Publisher(mesh, [origin], fps=10)
    tracks = [f"/league/match-1/replay/{index}" for index in range(int(OPTIONS.get("paths", 200)))]

    def publish_clips():
        for track in tracks:
            publisher.start_track(track, 10, 20)
        time.sleep(0.3)
        publisher.end_tracks()

    publish_clips()
    time.sleep(2)
    assert History(subscriber, mesh.publications).is_lossless(), "the clips before the break are incomplete"
    access_link.cut_link()
    time.sleep(0.3)
    publish_clips()  # These reach the edge, which closes the subscriber's session at 2 s.
    time.sleep(2.1)
    publish_clips()
    time.sleep(0.5)
    access_link.heal_link()
    subscriber.wait_until_idle()
    publisher.close_input()
    status = publisher.process.wait(20)
    subscriber.print_notices(track=next((event["track"] for event in subscriber.get_notices("track_skipped")), tracks[0]))
    print({name: value for name, value in origin.get_metrics().items() if name.startswith("routes_")})
    history = History(subscriber, mesh.publications)
    return history.is_lossless(), f"pub status {status}, {dict(subscriber.count_notices())}; {history.format_summary()}"


run_case(check_epoch_order)
