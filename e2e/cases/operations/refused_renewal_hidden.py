"""O22, O24, M16: a gateway whose renewed token is refused must not report that token's expiry as its own.

Its first token lasts 15 s. After 3 s, its `--token-file` gets a 30-day token that is signed with a key that no relay has.
`encoder` instead connects an encoder after that renewal, which the valid first token must still admit (CHANGELOG.md, 0.5.0).
`control` signs the renewal with the relay's key.
"""

import sys
import time

from common import IS_CONTROL, poll_until, run_case
from secured import Encoder, Gateway, read_log, write_file


def check_renewal(mesh):
    mesh.enable_tls("a")
    mesh.get_relay("a")
    (relay,) = mesh.start_relays()
    assert mesh.run_command("token", "keygen", "--output-dir", "next").returncode == 0
    grant, has_encoder = ["--publish", "/", "--subscribe", "/"], "encoder" in sys.argv
    token_path = write_file(mesh, "gateway.jwt", mesh.issue_token(*grant, "--lifetime", "1h" if has_encoder else "15s"))
    gateway = Gateway(mesh, [relay], "--token-file", token_path, has_token_key=False)
    time.sleep(3)
    write_file(mesh, "gateway.jwt", mesh.issue_token(*grant, "--lifetime", "30d", "--key", "token.key" if IS_CONTROL else "next/token.key"))
    time.sleep(4)
    if has_encoder:
        encoder = Encoder(gateway.address, "league/cam.hang")
        time.sleep(4)
        print(read_log(mesh, "gateway"))
        is_admitted = not encoder.close_reason and encoder.frame_count > 0
        return is_admitted, f"the new encoder sent {encoder.frame_count} frames, close reason {encoder.close_reason!r}"
    metrics = dict(line.rsplit(" ", 1) for line in gateway.get_text("/metrics").splitlines() if not line.startswith("#"))
    remaining_s, read_s = float(metrics["trackmesh_gateway_token_expiry_timestamp_seconds"]) - time.time(), time.monotonic()
    has_exited = poll_until(lambda: gateway.process.poll() is not None, 15)
    print(read_log(mesh, "gateway"))
    is_hidden = has_exited and remaining_s > 60 and metrics["trackmesh_reload_failed"] == "0"
    return not is_hidden, (f"the metrics had {remaining_s:.0f} s until expiry and reload_failed {metrics['trackmesh_reload_failed']}; "
                           f"exit status {gateway.process.poll()} after {time.monotonic() - read_s:.0f} s")


run_case(check_renewal)
