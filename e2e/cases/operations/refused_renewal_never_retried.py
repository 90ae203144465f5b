"""A gateway's `reload_failed` must clear once the cause of a refused renewal is repaired and it has reloaded (O22, O24).

Usage: refused_renewal_never_retried.py [control]

The gateway's token is renewed with the next key before its relay has that key. The operator then adds the key, and reloads the
relay and the gateway, as the alert `ReloadFailed` says. `control` adds the key before the renewal.

Exit status 1: 12 s later the gateway still reports a failed reload, or the expiry of its previous token.
"""

import time

from common import IS_CONTROL, run_case
from secured import Gateway, write_file


def check_metrics(mesh):
    mesh.enable_tls("a")
    mesh.run_command("token", "keygen", "--output-dir", "next")
    mesh.get_relay("a")
    (relay,) = mesh.start_relays()
    write_file(mesh, "client.jwt", mesh.issue_token("--subscribe", "/", "--lifetime", "1h"))
    gateway = Gateway(mesh, [relay])

    def renew_token():
        write_file(mesh, "client.jwt", mesh.issue_token("--subscribe", "/", "--lifetime", "90days", "--key", "next/token.key"))

    def add_key():
        write_file(mesh, "token.pub", "".join((mesh.directory / name).read_text() for name in ("token.pub", "next/token.pub")))
        relay.reload_config()

    for step in (add_key, renew_token) if IS_CONTROL else (renew_token, add_key):
        step()
        time.sleep(2)
    assert mesh.run_command("ls", "--relay", relay.address).returncode == 0, "the relay accepts the renewed token"
    gateway.reload_files()
    time.sleep(12)
    metrics = dict(line.rsplit(" ", 1) for line in gateway.get_text("/metrics").splitlines() if not line.startswith("#"))
    remaining_hours = (float(metrics["trackmesh_gateway_token_expiry_timestamp_seconds"]) - time.time()) / 3600
    figure = f"reload_failed is {metrics['trackmesh_reload_failed']}, and the token expires in {remaining_hours:.0f} h"
    return metrics["trackmesh_reload_failed"] == "0" and remaining_hours > 3, figure


run_case(check_metrics)
