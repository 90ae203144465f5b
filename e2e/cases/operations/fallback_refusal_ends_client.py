"""A fallback that refuses a valid token must not end a client whose own relay returns within retention (G3).

Usage: fallback_refusal_ends_client.py [control] [fault=pause|kill]

Relay b has missed a token key rotation. `pub` and `sub` list a, then b, and run on a. Then a is paused for 3 s, or is killed and
restarted. `control` gives b the right key, and stops it instead, so that the clients have no usable fallback either.
"""

import time

from common import IS_CONTROL, History, Publisher, Subscriber, run_case
from gateway_helpers import get_option


def run_fault(mesh):
    mesh.enable_tls(["a", "b", "h"])
    mesh.run_command("token", "keygen", "--output-dir", "old")
    if not IS_CONTROL:
        mesh.get_relay("b").spawn_options = {"environment": {"TRACKMESH_TOKEN_KEY": str(mesh.directory / "old/token.pub")}}
    a, b, _ = mesh.start_relays("ah", "bh")
    if IS_CONTROL:
        b.kill_process()
    subscriber, publisher = Subscriber(mesh, [a, b], "/league"), Publisher(mesh, [a, b])
    time.sleep(1)
    publication = publisher.start_track("/league/cam-1")
    time.sleep(3)
    if get_option("fault", "pause") == "pause":
        a.pause_process()
        time.sleep(3)
        a.resume_process()
    else:
        a.kill_process()
        time.sleep(2)
        a.start_process()
    time.sleep(5)
    statuses = [client.process.poll() for client in (publisher, subscriber)]
    for client in (publisher, subscriber):
        print(client.process.log_path.read_text()[-200:].strip())
    delivered_count = len(History(subscriber, [publication]).delivered[publication.id])
    return statuses == [None, None], f"exit statuses of `pub` and `sub`: {statuses}; {delivered_count} frames delivered"


run_case(run_fault)
