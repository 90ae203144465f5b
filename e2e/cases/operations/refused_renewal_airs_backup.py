"""G7, C3: a refused renewal must not take a healthy main source off air. Its current token is valid for 12 hours.

The main `pub` has two relays, each 50 ms away. Its token file gets a token with an unknown key. `control` uses the relays' key.
"""

import time

from common import IS_CONTROL, Proxy, Publisher, Subscriber, run_case
from secured import write_file


def check_source(mesh):
    mesh.enable_tls("abc")
    origin, fallback, edge = mesh.start_relays("ac", "bc")
    assert mesh.run_command("token", "keygen", "--output-dir", "next").returncode == 0
    subscriber, grant = Subscriber(mesh, [edge], "/league"), ["--publish", "/league"]
    flags = ["--source-priority", "200", "--token-file", write_file(mesh, "main.jwt", mesh.issue_token(*grant))]
    main = Publisher(mesh, [Proxy(mesh, relay.address, rtt_ms=50) for relay in (origin, fallback)], flags=flags)
    time.sleep(2)
    main.start_track("/league/match-1/cam")
    time.sleep(1)
    Publisher(mesh, [fallback]).start_track("/league/match-1/cam")
    time.sleep(3)
    write_file(mesh, "main.jwt", mesh.issue_token(*grant, "--key", "token.key" if IS_CONTROL else "next/token.key"))
    time.sleep(5)
    subscriber.print_notices()
    switch_count = len(subscriber.get_notices("track_ended"))
    return not switch_count, f"{switch_count} source switches"


run_case(check_source)
