"""C3, O22: a changed `--token-file` renews the token.

`sub` runs as a service user who owns its token file, as the gateway does under deploy/trackmesh-gateway.service.
Root renews the token with `token issue --output`. The subscriber must outlive the first token.
`control` restores the owner after the renewal. The script needs root and `setpriv`.
"""
import os
import shutil
import time

from common import BINARY, IS_CONTROL, Subscriber, run_case

USER_ID = 65534


def run(mesh):
    mesh.enable_tls("a")
    mesh.get_relay("a")
    a, = mesh.start_relays()
    mesh.directory.chmod(0o755)
    token_path = mesh.directory / "client.jwt"
    mesh.issue_token("--subscribe", "/", "--lifetime", "8s", "--output", token_path)
    os.chown(token_path, USER_ID, USER_ID)
    subscriber = Subscriber(mesh, [a], "/league", binary=shutil.copy(BINARY, mesh.directory),
                            wrapper=["setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups"])
    mesh.issue_token("--subscribe", "/", "--output", token_path)
    if IS_CONTROL:
        os.chown(token_path, USER_ID, USER_ID)
    time.sleep(5)
    has_warned = "token" in subscriber.process.log_path.read_text()
    time.sleep(5)
    status = subscriber.process.poll()
    return status is None, f"file owner {token_path.stat().st_uid}, warning before expiry: {has_warned}, exit status {status}"


run_case(run)
