"""C3, S11: `token issue --output` must renew a running client that reads that file (variants of bug 904). It needs root.

`sub` runs as another user with a token of 6 s. The token file belongs to root and has mode 0644, as after `token issue >FILE`.
`control` gives it the client's group and mode 0640.
"""

import os
import shutil
import time

from common import BINARY, IS_CONTROL, Subscriber, run_case
from secured import write_file

NOBODY_ID = 65534


def check_renewal(mesh):
    mesh.directory.chmod(0o755)
    mesh.enable_tls("a")
    mesh.get_relay("a")
    relays = mesh.start_relays()
    token_path = write_file(mesh, "viewer.jwt", mesh.issue_token("--subscribe", "/", "--lifetime", "6s"))
    os.chown(token_path, 0, NOBODY_ID if IS_CONTROL else 0)
    os.chmod(token_path, 0o640 if IS_CONTROL else 0o644)
    wrapper = ["setpriv", f"--reuid={NOBODY_ID}", f"--regid={NOBODY_ID}", "--clear-groups"]
    subscriber = Subscriber(mesh, relays, "--token-file", token_path, "/", wrapper=wrapper, binary=shutil.copy(BINARY, mesh.directory))
    result = mesh.run_command("token", "issue", "--subscribe", "/", "--output", token_path)
    assert result.returncode == 0, result.stderr
    time.sleep(8)
    print(f"`token issue` printed {result.stderr!r}; `sub` logged {subscriber.process.log_path.read_text()!r}")
    exit_status = subscriber.process.poll()
    return exit_status is None, f"the file has mode {os.stat(token_path).st_mode & 0o777:o}; `sub` exit status {exit_status}"


run_case(check_renewal)
