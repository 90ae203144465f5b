"""Credentials and gateways for a `common.Mesh`."""

import signal
import subprocess

from common import BINARY, HTTP, wait_until


def write_file(mesh, name, text):
    """Replace the file atomically, and return its path."""
    (mesh.directory / "next.tmp").write_text(text)
    return str((mesh.directory / "next.tmp").replace(mesh.directory / name))


def read_log(mesh, name):
    return (mesh.directory / f"{name}.log").read_text(errors="replace")


class Gateway:
    """Its listener is plaintext on loopback. With `has_token_key`, it checks its clients' tokens."""

    def __init__(self, mesh, relays, *flags, has_token_key=True, name="gateway"):
        self.address, self.admin_address = mesh.reserve_address(), mesh.reserve_address()
        environment = {key: value for key, value in mesh.environment.items() if has_token_key or key != "TRACKMESH_TOKEN_KEY"}
        command = [BINARY, "gateway", "--relay", ",".join(relay.address for relay in relays),
                   "--listen", self.address, "--admin", self.admin_address, *flags]
        with open(mesh.directory / f"{name}.log", "ab") as log_file:
            self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stderr=log_file, env=environment)
        mesh.processes.append(self.process)
        wait_until(self.is_ready, "the gateway is ready", 60)

    def get_text(self, path):
        with HTTP.open(f"http://{self.admin_address}{path}", timeout=10) as response:
            return response.read().decode()

    def is_ready(self):
        try:
            return bool(self.get_text("/readyz"))
        except OSError:
            return False

    def reload_files(self):
        self.process.send_signal(signal.SIGHUP)
