"""CHANGELOG.md 0.5.0: a gateway keeps a quarter of its descriptor limit from clients, so that a reload still revokes a token (S16, M16).

Usage: encoders_exhaust_descriptors.py [control] [limit=DESCRIPTORS]

The gateway has two relays. WebSocket encoders connect until it refuses one, or has no descriptor left. The deny list then revokes a viewer's token.
`control` connects viewers instead, which open no relay session.
"""

import resource
import signal
import time

import secured
from common import IS_CONTROL, count_descriptors, poll_until, run_case
from gateway_helpers import get_option
from moq_lite import Session
from secured import Encoder, Gateway, read_log, write_file


def run_revocation(mesh):
    limit = get_option("limit", 256)
    mesh.enable_tls(["a", "b"])
    relays = mesh.start_relays("ab")
    viewer_token, other_token = mesh.issue_token("--subscribe", "/", "--id", "viewer"), mesh.issue_token("--publish", "/", "--subscribe", "/")
    launcher = write_file(mesh, "launch.sh", f'#!/bin/sh\nulimit -n {limit}\nexec "{secured.BINARY}" "$@"\n')
    (mesh.directory / "launch.sh").chmod(0o755)
    secured.BINARY = launcher
    gateway = Gateway(mesh, relays, "--deny-list", write_file(mesh, "deny.toml", ""))
    assert resource.prlimit(gateway.process.pid, resource.RLIMIT_NOFILE)[0] == limit
    viewer, clients = Session(gateway.address, f"/?jwt={viewer_token}"), []
    for index in range(limit * 3 // 4):
        target = f"/?jwt={other_token}"
        try:
            clients.append(Session(gateway.address, target) if IS_CONTROL else Encoder(gateway.address, f"match/cam-{index}", target, fps=1))
        except (OSError, AssertionError):
            break
        time.sleep(0.1)
        if count_descriptors(gateway.process) >= limit:
            break
    time.sleep(1)
    descriptor_count, is_ready = count_descriptors(gateway.process), gateway.is_ready()
    write_file(mesh, "deny.toml", 'token_ids = ["viewer"]')
    gateway.process.send_signal(signal.SIGHUP)
    is_revoked = poll_until(lambda: viewer.close_reason, 3)
    print(*[line for line in read_log(mesh, "gateway").splitlines() if "reload" in line], sep="\n")
    open_count = sum(not client.close_reason for client in clients)
    return is_revoked, f"{open_count} clients, {descriptor_count} of {limit} descriptors, `/readyz` answers: {is_ready}, revoked: {is_revoked}"


run_case(run_revocation)
