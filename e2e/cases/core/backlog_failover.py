"""A publisher whose uplink has had a backlog of 1 to 1.5 s for 14 s replays its whole cache after its origin's restart, and exits with 1.

Usage: backlog_failover.py [control] [ratio=RATIO]
With `control`, the same backlog has existed for 2 s. RATIO is the uplink's capacity after the restart, over the stream's rate.
"""
import sys
import time

from common import Proxy, Publisher, Subscriber, check_lossless, run_case

OPTIONS = dict(argument.split("=") for argument in sys.argv[1:] if "=" in argument)
FRAME_BYTES, TRACK_COUNT = 4000, 4
STREAM_MBIT_S = FRAME_BYTES * TRACK_COUNT * 30 * 8e-6


def check_failover(mesh):
    origin, edge = mesh.start_relays("ba")
    uplink = Proxy(mesh, origin.address, 20, STREAM_MBIT_S * 3)
    subscriber = Subscriber(mesh, [edge], "/league")
    publisher = Publisher(mesh, [uplink])
    publications = [publisher.start_track(f"/league/match-1/cam-{index}/720p", 30, FRAME_BYTES) for index in range(TRACK_COUNT)]
    is_control = "control" in sys.argv
    time.sleep(15 if is_control else 3)
    uplink.mbit_s = STREAM_MBIT_S * 0.3
    time.sleep(2)
    uplink.mbit_s = STREAM_MBIT_S * 1.02
    time.sleep(0.2 if is_control else 12.2)
    fault_s = time.monotonic()
    origin.kill_process()
    uplink.mbit_s = STREAM_MBIT_S * float(OPTIONS.get("ratio", 1.5))
    origin.start_process()
    time.sleep(25)
    publisher.close_input()
    status = publisher.process.wait(40)
    is_lossless, summary = check_lossless(subscriber, publications)
    lag_s = max(delay_s for sent_s, delay_s in subscriber.get_delays(publications) if fault_s - 1 < sent_s + delay_s < fault_s)
    return is_lossless and status == 0, f"lag at the fault {lag_s:.1f} s, pub status {status}; {summary}"


run_case(check_failover)
