"""B8: the path from a publisher's first relay to the only viewer is full. Its link to its fallback has spare capacity.

`slow` and `ratio` are those capacities, relative to the stream. After the move, the second dips to `dip` for `dip_s` seconds.
No frame may be lost. `control` has no dip.
"""
import sys
import time

from common import Proxy, Publisher, Subscriber, check_lossless, run_case

OPTIONS = dict(argument.split("=") for argument in sys.argv[1:] if "=" in argument)
RATE_MBIT_S = 10000 * 30 * 8e-6


def check_move(mesh):
    link = mesh.add_link("ea", rtt_ms=20, mbit_s=100)
    first, fallback, edge = mesh.start_relays("eb")
    ratio = float(OPTIONS.get("ratio", 1.3))
    fallback_link = Proxy(mesh, fallback.address, rtt_ms=20, mbit_s=RATE_MBIT_S * ratio)
    subscriber, publisher = Subscriber(mesh, [edge], "/match"), Publisher(mesh, [first, fallback_link])
    track_count = int(OPTIONS.get("tracks", 1))
    publications = [publisher.start_track(f"/match/cam-{index}", 30, 10000 // track_count) for index in range(track_count)]
    time.sleep(4)
    link.mbit_s = RATE_MBIT_S * float(OPTIONS.get("slow", 0.2))
    time.sleep(float(OPTIONS.get("at", 10)))
    if "control" not in sys.argv:
        fallback_link.mbit_s = RATE_MBIT_S * float(OPTIONS.get("dip", 0.6))
        time.sleep(float(OPTIONS.get("dip_s", 6)))
        fallback_link.mbit_s = RATE_MBIT_S * ratio
    time.sleep(38)
    byte_count = fallback_link.byte_counts[0]
    time.sleep(2)
    is_fallback_used = fallback_link.byte_counts[0] - byte_count > 10000
    publisher.end_tracks()
    has_passed, summary = check_lossless(subscriber, publications)
    return has_passed, f"{summary}; the fallback is in use: {is_fallback_used}"


run_case(check_move)
