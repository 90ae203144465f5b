"""B8: a subscriber returns from a break within retention. Another viewer joined its edge 5.5 s before that.

The edge's uplink has `ratio` times the track's rate. Neither viewer may lose a frame.
`control`: the other viewer joins 4 s before the return. `rewind=S`: the subscriber is new, and rewinds by that much.
"""
import sys
import time

from common import History, Proxy, Publisher, Subscriber, run_case

OPTIONS = dict(argument.split("=") for argument in sys.argv[1:] if "=" in argument)


def check_recovery(mesh):
    mesh.add_link("ba", rtt_ms=20, mbit_s=10000 * 30 * 8e-6 * float(OPTIONS.get("ratio", 1.25)))
    origin, edge = mesh.start_relays()
    link, rewind_s = Proxy(mesh, edge.address), OPTIONS.get("rewind")
    returning = None if rewind_s else Subscriber(mesh, [link], "/match")
    publisher = Publisher(mesh, [origin])
    publication = publisher.start_track("/match/cam", 15, 10000)
    time.sleep(8)
    link.cut_link()
    link.reset_connections()
    link.close_port()
    lead_s = 4 if "control" in sys.argv else 5.5
    return_s = time.monotonic() + float(OPTIONS.get("break", 8.5))
    time.sleep(return_s - lead_s - time.monotonic())
    other = Subscriber(mesh, [edge], "/match")
    time.sleep(return_s - time.monotonic())
    link.heal_link()
    link.open_port()
    returning = returning or Subscriber(mesh, [edge], "--rewind", f"{rewind_s}s", "/match")
    time.sleep(30)
    publisher.end_tracks()
    returning.wait_until_idle()
    returning.print_notices()
    gaps = [[(e["first_group"], e["last_group"], e["reason"]) for e in s.get_notices("gap")] for s in (returning, other)]
    delays = [round(History(s, [publication]).max_delay_s, 1) for s in (returning, other)]
    return not any(gaps), f"gaps of the two viewers {gaps}; max delays {delays}; {dict(returning.count_notices())}"


run_case(check_recovery)
