"""B8, G2.1, G6, C6: a clip that is still arriving must survive a 6 s break, although its successor has already arrived.

Usage: clip_tail_in_break.py [link=viewer|mesh] [break_s=S] [control]

A 1 MB clip and then a small one are written to one path. The 8 Mbit/s link breaks 0.5 s later, and is otherwise idle.
With `control` the small clip has another path.
"""

import time

from common import IS_CONTROL, History, Proxy, Publisher, Subscriber, run_case
from confirmation_helpers import finish_publisher, get_option

LINK, BREAK_S, TRACK = get_option("link", "viewer"), get_option("break_s", 6.0), "/match/replay/clip"


def check_clips(mesh):
    link = mesh.add_link("ab", mbit_s=8 if LINK == "mesh" else 1000)
    origin, edge = mesh.start_relays()
    downlink = Proxy(mesh, edge.address, mbit_s=8 if LINK == "viewer" else 1000)
    subscriber = Subscriber(mesh, [downlink], "/match")
    publisher = Publisher(mesh, [origin], 0.001)
    time.sleep(1)
    large_clip = publisher.start_track(TRACK, 10, 10_000)
    for _ in range(99):
        publisher.write_frame(large_clip)
    publisher.end_track(TRACK)
    small_clip = publisher.start_track(TRACK + "2" * IS_CONTROL, 10, 200)
    publisher.end_track(small_clip.track)
    time.sleep(0.5)
    proxy = link if LINK == "mesh" else downlink
    proxy.cut_link()
    print(f"{time.monotonic() - mesh.start_s:7.2f} s break")
    time.sleep(BREAK_S)
    proxy.heal_link()
    status, _ = finish_publisher(publisher)
    subscriber.print_notices()
    history = History(subscriber, mesh.publications)
    return history.is_lossless(), f"pub status {status}, {history.format_summary()}"


run_case(check_clips)
