"""`ls --watch` must keep its listing when the relay refuses a renewed token (S11, C22).

Usage: watch_follows_refused_token.py [wider|narrower|control]

The current token grants /cup and /league. The renewal is signed with a key that the relay has not loaded yet, and grants one
prefix more (`wider`) or less (`narrower`). `control` makes the wider renewal with the known key.
A `sub` with the same token file runs beside it.

Exit status 1: `ls --watch` exits, or reports the end of a live track.
"""

import time

from common import Publisher, Subscriber, get_argument, run_case, start_thread, wait_until
from secured import write_file


def check_watch(mesh):
    mode = get_argument(1, "wider")
    mesh.enable_tls("a")
    mesh.run_command("token", "keygen", "--output-dir", "next")
    mesh.get_relay("a")
    (relay,) = mesh.start_relays()
    publisher = Publisher(mesh, [relay])
    for track in ("/cup/cam", "/league/cam"):
        publisher.start_track(track)
    grant = ["--subscribe", "/league", "--subscribe", "/cup"]
    environment = {"TRACKMESH_TOKEN_FILE": write_file(mesh, "viewer.jwt", mesh.issue_token(*grant))}
    subscriber = Subscriber(mesh, [relay], "/cup", "/league", environment=environment)
    watcher, lines = mesh.spawn_process("ls", "ls", "--relay", relay.address, "--watch", environment=environment), []
    start_thread(lines.extend, (line.decode().strip() for line in watcher.stdout))
    wait_until(lambda: len(lines) == 2, "both tracks are listed")
    grant = grant[:2] if mode == "narrower" else [*grant, "--subscribe", "/friendly"]
    write_file(mesh, "viewer.jwt", mesh.issue_token(*grant, "--key", "token.key" if mode == "control" else "next/token.key"))
    time.sleep(4)
    assert subscriber.process.poll() is None and not subscriber.get_notices("track_ended"), "`sub` keeps both tracks"
    print(watcher.log_path.read_text())
    return watcher.poll() is None and len(lines) == 2, f"`ls --watch` has exit status {watcher.poll()} and printed {lines}"


run_case(check_watch)
