"""C6, S11: if `pub` exits with 0, a renewal of its token must have lost no frame that it wrote under the earlier grant.

`pub` ends /league/match-1/cam, and its token file is then replaced with one for /league/match-2 only.
`uplink`: its link has 4 Mbit/s, and the track is a 2 s clip at 8 Mbit/s, so the tail is still queued. There is no fault,
so no frame may be lost.
`break`: the subscriber's relay is cut off for 4 s around the end. `restart`: that relay is killed, and restarts 4 s later.
`pause`: the subscriber is stopped for 4 s. `control` renews to a token that covers both matches.
"""

import signal
import sys
import time

from common import IS_CONTROL, History, Proxy, Publisher, Subscriber, run_case
from secured import write_file

MODE = next((mode for mode in ("break", "restart", "pause") if mode in sys.argv), "uplink")


def check_tail(mesh):
    mesh.enable_tls("abc")
    mesh.add_link("ab")
    link = mesh.add_link("cb", has_proxy=True)
    origin, _, edge = mesh.start_relays()
    subscriber = Subscriber(mesh, [edge], "/league")
    token_path = write_file(mesh, "encoder.jwt", mesh.issue_token("--publish", "/league/match-1"))
    next_token = mesh.issue_token("--publish", "/league" if IS_CONTROL else "/league/match-2")
    endpoint = Proxy(mesh, origin.address, mbit_s=4) if MODE == "uplink" else origin
    publisher = Publisher(mesh, [endpoint], flags=["--token-file", token_path])
    time.sleep(2)
    publication = publisher.start_track("/league/match-1/cam", frame_bytes=33_000 if MODE == "uplink" else 200)
    start_fault, end_fault = {
        "uplink": (int, int),
        "break": (link.cut_link, link.heal_link),
        "restart": (edge.kill_process, edge.start_process),
        "pause": [lambda number=number: subscriber.process.send_signal(number) for number in (signal.SIGSTOP, signal.SIGCONT)],
    }[MODE]
    if MODE != "uplink":
        time.sleep(3)
    start_fault()
    time.sleep(2 if MODE == "uplink" else 3)
    publisher.end_tracks()
    time.sleep(0.1)
    write_file(mesh, "encoder.jwt", next_token)
    time.sleep(1)
    end_fault()
    time.sleep(3)
    publisher.close_input()
    exit_status = publisher.process.wait(30)
    subscriber.wait_until_idle(6)
    subscriber.print_notices()
    print(publisher.process.log_path.read_text().strip())
    history = History(subscriber, [publication])
    return history.is_lossless() or (exit_status != 0 and MODE != "uplink"), f"`pub` exited with {exit_status}; {history.format_summary()}"


run_case(check_tail)
