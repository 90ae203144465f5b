"""A fallback that refuses a gateway's valid token must not refuse an encoder that connects during a short fault of its own relay.

Usage: fallback_refusal_refuses_encoder.py [control]

Relay b has missed a token key rotation. The gateway lists a, then b. An encoder connects 1 s into a pause of a that lasts 3 s.
`control` stops b instead, so that the gateway has no usable fallback either.
"""

import time

from common import IS_CONTROL, run_case
from secured import Encoder, Gateway


def run_fault(mesh):
    mesh.enable_tls("abh")
    mesh.run_command("token", "keygen", "--output-dir", "old")
    mesh.get_relay("b").spawn_options = {"environment": {"TRACKMESH_TOKEN_KEY": str(mesh.directory / "old/token.pub")}}
    a, b, _ = mesh.start_relays("ah", "bh")
    if IS_CONTROL:
        b.kill_process()
    gateway = Gateway(mesh, [a, b], has_token_key=False)
    time.sleep(2)
    a.pause_process()
    time.sleep(1)
    encoder = Encoder(gateway.address, "match/cam-1")
    time.sleep(2)
    a.resume_process()
    time.sleep(4)
    return encoder.frame_count > 40, f"the encoder has sent {encoder.frame_count} frames; its close reason is {encoder.close_reason}"


run_case(run_fault)
