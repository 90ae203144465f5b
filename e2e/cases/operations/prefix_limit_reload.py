"""O10, M14: a reloaded `max_client_prefixes` applies at once, and a request beyond it fails alone at a gateway.

`raise`: the limit goes from 3 to 100, and a viewer then requests 6 tracks. All must play.
`lower`: it goes from 100 to 3, and a viewer then requests 6 tracks. The gateway must keep running.
`control` starts the relay with the final value.
"""

import os
import sys
import time

from common import IS_CONTROL, Publisher, run_case
from gateway_helpers import MoqClient
from secured import Gateway, read_log


def check_limit(mesh):
    os.chdir(mesh.directory)
    first_limit, last_limit = (100, 3) if "lower" in sys.argv else (3, 100)
    mesh.add_link("ab")
    mesh.get_relay("b").extra_config = f"[limits]\nmax_client_prefixes = {last_limit if IS_CONTROL else first_limit}"
    origin, edge = mesh.start_relays()
    publisher = Publisher(mesh, [origin])
    for index in range(6):
        publisher.start_track(f"/league/match-1/cam-{index}")
    gateway = Gateway(mesh, [edge])
    time.sleep(1)
    edge.extra_config = f"[limits]\nmax_client_prefixes = {last_limit}"
    edge.reload_config()
    time.sleep(3)
    viewer = MoqClient(gateway)
    mesh.processes.append(viewer.process)
    for index in range(6):
        viewer.request_track(f"cam-{index}", "league/match-1")
        time.sleep(0.2)
    time.sleep(3)
    print(*read_log(mesh, "gateway").splitlines()[-2:], sep="\n")
    played_count = sum(bool(viewer.get_payloads(index + 1)) for index in range(6))
    is_intact = gateway.process.poll() is None and played_count >= min(6, last_limit)
    return is_intact, f"{played_count} of 6 tracks played with a limit of {last_limit}; gateway exit status {gateway.process.poll()}"


run_case(check_limit)
