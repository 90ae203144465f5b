"""C26, B8: each link of a subscriber drops to `ratio` times its tracks' rate, so two of its three relays suffice.

No frame may be lost. `control`: it lists only two relays.
"""
import sys
import time

from common import History, Proxy, Publisher, Subscriber, run_case

OPTIONS = dict(argument.split("=") for argument in sys.argv[1:] if "=" in argument)


def check_split(mesh):
    origin, *edges = mesh.start_relays("ba", "ca", "da")
    links = [Proxy(mesh, edge.address, rtt_ms=20, mbit_s=50) for edge in edges[:2 if "control" in sys.argv else 3]]
    subscriber, publisher = Subscriber(mesh, links, "/match"), Publisher(mesh, [origin], fps=15)
    publications = [publisher.start_track(f"/match/cam-{index}", 15, 800) for index in range(30)]
    time.sleep(3)
    for link in links:
        link.mbit_s = 30 * 15 * 800 * 8e-6 * float(OPTIONS.get("ratio", 0.65))
    start_s, rows = time.monotonic(), []
    for _ in range(int(OPTIONS.get("duration", 90)) // 5):
        byte_counts = [link.byte_counts[1] for link in links]
        time.sleep(5)
        rows.append("/".join(f"{(link.byte_counts[1] - count) * 1.6e-6 / link.mbit_s:.0%}" for link, count in zip(links, byte_counts)))
    publisher.end_tracks()
    subscriber.wait_until_idle()
    history = History(subscriber, publications)
    times = [p.frame_times[index] - start_s for p, missing, _, _ in history.losses for index in missing]
    print("use of each link in each 5 s:", *rows)
    return history.is_lossless(), f"{history.format_summary()}; the last lost frame is from {max(times, default=0):.0f} s"


run_case(check_split)
