"""If the main source is denied within a subscriber's break, the backup must cover that break (G3, G12, C9).

Usage: main_denied_during_break.py [prefix|token|control]

The main source is at origin a, and the backup at origin b. The edge's link to the hub is cut for 6 s. One second into the cut,
a's deny list gets the `prefix`, or the main source's `token`. `control` kills the main source instead.

Exit status 1: a period of over 0.5 s reaches the subscriber from neither source, and no `gap` is reported.
"""

import itertools
import time

from common import History, Publisher, Subscriber, get_argument, run_case
from secured import write_file


def check_switch(mesh):
    mode = get_argument(1, "prefix")
    mesh.enable_tls("abeh")
    link = mesh.add_link("eh", rtt_ms=20)
    mesh.get_relay("a").extra_config = f'[auth]\ndeny_list = "{write_file(mesh, "deny.toml", "")}"'
    a, b, edge, _ = mesh.start_relays("ah", "bh")
    subscriber = Subscriber(mesh, [edge], "/league")
    environment = {"TRACKMESH_TOKEN_FILE": write_file(mesh, "main.jwt", mesh.issue_token("--publish", "/league", "--id", "main"))}
    main = Publisher(mesh, [a], flags=["--source-priority", "200"], environment=environment)
    backup = Publisher(mesh, [b], flags=["--source-priority", "100"])
    publications = [main.start_track("/league/cam")]
    time.sleep(1)
    publications.append(backup.start_track("/league/cam"))
    time.sleep(4)
    link.cut_link()
    time.sleep(1)
    if mode == "control":
        main.kill_process()
    else:
        write_file(mesh, "deny.toml", 'prefixes = ["/league"]' if mode == "prefix" else 'token_ids = ["main"]')
        a.reload_config()
    time.sleep(5)
    link.heal_link()
    time.sleep(14)
    subscriber.print_notices()
    history = History(subscriber, publications)
    times = sorted(publication.frame_times[index] for publication in publications for index in history.delivered[publication.id])
    assert times[-1] > time.monotonic() - 2, "the backup is on air"
    hole_s = max(later - earlier for earlier, later in itertools.pairwise(times))
    return hole_s < 0.5 or bool(subscriber.get_notices("gap")), f"the longest undelivered period is {hole_s:.1f} s; {dict(subscriber.count_notices())}"


run_case(check_switch)
