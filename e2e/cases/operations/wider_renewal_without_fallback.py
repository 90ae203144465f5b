"""C15, S13: a client whose only reachable relay refuses its request gets what it requested, or exits with 1.

Usage: wider_renewal_without_fallback.py [control] [client=pub|sub]

Relay a has missed a key rotation, and b has both keys. The renewal, under the new key, adds the next match. b is then killed, and the
client starts that match. `control` leaves b running.
"""

import time

from common import IS_CONTROL, History, Publisher, Subscriber, run_case
from gateway_helpers import get_option
from secured import write_file


def run_renewal(mesh):
    mesh.enable_tls("abh")
    mesh.run_command("token", "keygen", "--output-dir", "next")
    keys = write_file(mesh, "both.pub", "".join((mesh.directory / name).read_text() for name in ("token.pub", "next/token.pub")))
    mesh.get_relay("b").spawn_options = {"environment": {"TRACKMESH_TOKEN_KEY": keys}}
    a, b, _ = mesh.start_relays("ah", "bh")
    is_publisher = get_option("client", "pub") == "pub"
    flags = ["--token-file", write_file(mesh, "own.jwt", mesh.issue_token("--publish", "/m1", "--subscribe", "/m1"))]
    subscriber = Subscriber(mesh, [a, b], "/m1", *(["/m2"] if is_publisher else flags))
    publisher = Publisher(mesh, [a, b], flags=flags * is_publisher)
    publications = [publisher.start_track("/m1/cam")]
    time.sleep(2)
    write_file(mesh, "own.jwt", mesh.issue_token("--publish", "/", "--subscribe", "/", "--key", "next/token.key"))
    time.sleep(3)
    if not IS_CONTROL:
        b.kill_process()
    subscriber.set_interest("/m1", "/m2")
    time.sleep(0.5)
    publications.append(publisher.start_track("/m2/cam"))
    time.sleep(25)
    process = (publisher if is_publisher else subscriber).process
    counts = [len(History(subscriber, publications).delivered[publication.id]) for publication in publications]
    edits = [event["prefixes"] for event in subscriber.get_notices("edit_applied")]
    return process.poll() == 1 or counts[1] > 600, (f"exit status {process.poll()}; frames {counts}; edits {edits}; "
                                                   f"{dict(subscriber.count_notices())}; closes at a {a.get_close_counts()}")


run_case(run_renewal)
