"""S11, O22: a renewal that one of a gateway's two relays refuses must not stop its new encoders.

The gateway has no token key, so its encoders use its token. That is renewed with a key which only its second relay has.
With `reload` the renewal precedes that key, and the gateway then gets SIGHUP. `control` gives both relays the key.

Exit status 1: a new encoder's frames do not reach a viewer.
"""

import os
import sys
import time

from common import IS_CONTROL, run_case
from gateway_helpers import Camera, MoqClient
from secured import Gateway, write_file


def check_encoder(mesh):
    os.chdir(mesh.directory)
    mesh.enable_tls("ab")
    mesh.run_command("token", "keygen", "--output-dir", "next")
    relays = mesh.start_relays("ab")
    gateway = Gateway(mesh, relays, has_token_key=False)
    old_keys = (mesh.directory / "token.pub").read_text()

    def renew_token():
        write_file(mesh, "client.jwt", mesh.issue_token("--subscribe", "/", "--publish", "/", "--key", "next/token.key"))

    def add_key():
        write_file(mesh, "token.pub", old_keys + (mesh.directory / "next/token.pub").read_text())
        for relay in relays if IS_CONTROL else relays[1:]:
            relay.reload_config()

    for step in (renew_token, add_key, gateway.reload_files) if "reload" in sys.argv else (add_key, renew_token):
        step()
        time.sleep(2)
    viewer, encoder = MoqClient(gateway), MoqClient(gateway, "publisher")
    mesh.processes += [viewer.process, encoder.process]
    request_id, camera = viewer.request_track("audio", max_age_ms=10000), Camera(encoder)
    time.sleep(8)
    frame_count, has_failed = len(viewer.get_payloads(request_id)), "\ntrackmesh_reload_failed 1" in gateway.get_text("/metrics")
    figure = f"{frame_count} of {camera.tick_count} frames arrived; ready {gateway.is_ready()}, reload_failed {has_failed}"
    return frame_count > camera.tick_count / 2, figure


run_case(check_encoder)
