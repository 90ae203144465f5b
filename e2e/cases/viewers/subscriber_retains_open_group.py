"""C27: a subscriber queues 1 MiB of events. `sub` reads a track of 6 MB/s whose group never closes, for 40 s.

Its memory must not grow with the group. `control` has groups of 1 s.
"""
import os
import time
from pathlib import Path

from gateway_helpers import BINARY, Relay, has_argument, run_main, start_process


def run_case():
    relay = Relay("relay").wait_until_ready()
    subscriber = start_process("sub", [BINARY, "sub", "--relay", relay.address, "/"])
    flags = ["--fps", "60", "--frame-bytes", "100000", "--group-frames", "60" if has_argument("control") else "100000000"]
    start_process("pub", [BINARY, "pub", "--relay", relay.address, "/match/log", *flags])
    sizes_mib = []
    for _ in range(4):
        time.sleep(10)
        sizes_mib.append(int(Path(f"/proc/{subscriber.pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20)
    return sizes_mib[-1] - sizes_mib[1] < 50, f"memory of `sub` every 10 s: {sizes_mib} MiB; of the relay: {relay.get_rss_mib():.0f} MiB"


run_main(run_case)
