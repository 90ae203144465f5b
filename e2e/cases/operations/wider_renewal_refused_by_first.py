"""S11, G2: a client whose first relay refuses its renewed token uses the wider grant on a relay that accepts it.

Usage: wider_renewal_refused_by_first.py [control] [late] [client=pub|sub] [delay=SECONDS]

Relay a has missed a key rotation, and b has both keys. The renewal, under the new key, adds the next match. `delay` seconds later
the client starts that match. With `late`, both relays get the new key only then, 10 s before the match. `control` gives a both keys.
"""

import sys
import time

from common import IS_CONTROL, History, Publisher, Subscriber, run_case
from gateway_helpers import get_option
from secured import write_file


def run_renewal(mesh):
    mesh.enable_tls("abh")
    mesh.run_command("token", "keygen", "--output-dir", "next")
    keys = write_file(mesh, "both.pub", "".join((mesh.directory / name).read_text() for name in ("token.pub", "next/token.pub")))
    for relay_id in "ab" if IS_CONTROL else "b":
        mesh.get_relay(relay_id).spawn_options = {"environment": {"TRACKMESH_TOKEN_KEY": keys}}
    if "late" in sys.argv and not IS_CONTROL:
        write_file(mesh, "late.pub", (mesh.directory / "token.pub").read_text())
        for relay_id in "ab":
            mesh.get_relay(relay_id).spawn_options = {"environment": {"TRACKMESH_TOKEN_KEY": str(mesh.directory / "late.pub")}}
    a, b, _ = mesh.start_relays("ah", "bh")
    is_publisher = get_option("client", "pub") == "pub"
    flags = ["--token-file", write_file(mesh, "own.jwt", mesh.issue_token("--publish", "/m1", "--subscribe", "/m1"))]
    subscriber = Subscriber(mesh, [a, b], "/m1", *(["/m2"] if is_publisher else flags))
    publisher = Publisher(mesh, [a, b], flags=flags * is_publisher)
    publications = [publisher.start_track("/m1/cam")]
    time.sleep(2)
    write_file(mesh, "own.jwt", mesh.issue_token("--publish", "/", "--subscribe", "/", "--key", "next/token.key"))
    time.sleep(get_option("delay", 3.0))
    if "late" in sys.argv:
        write_file(mesh, "late.pub", (mesh.directory / "both.pub").read_text())
        for relay in (a, b):
            relay.reload_config()
        time.sleep(10)
    subscriber.set_interest("/m1", "/m2")
    time.sleep(0.5)
    publications.append(publisher.start_track("/m2/cam"))
    time.sleep(8)
    process = (publisher if is_publisher else subscriber).process
    counts = [len(History(subscriber, publications).delivered[publication.id]) for publication in publications]
    return process.poll() is None and counts[1] > 200, f"exit status {process.poll()}; frames {counts}; {process.log_path.read_text()[-130:]!r}"


run_case(run_renewal)
