"""Credentials and gateways for a `common.Mesh`."""

import json
import signal
import subprocess
import time

from common import BINARY, HTTP, start_thread, wait_until
from moq_lite import Session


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


class Encoder(Session):
    """Publishes a catalog and the track `video`, which has one numbered frame in each group."""

    def __init__(self, address, broadcast, target="/", label=b"", fps=20):
        super().__init__(address, target, broadcasts=[broadcast])
        self.served_names, self.frame_count = {"catalog.json", "video"}, 0
        start_thread(self.write_frames, broadcast, label, fps)

    def write_frames(self, broadcast, label, fps):
        catalog, catalog_id = json.dumps({"video": {"renditions": {"video": {}}}}), None
        while not self.close_reason:
            if self.requests.get((broadcast, "catalog.json")) != catalog_id:
                catalog_id = self.requests[broadcast, "catalog.json"]
                self.write_group(broadcast, "catalog.json", 0, [catalog])
            self.frame_count += self.write_group(broadcast, "video", self.frame_count, [label + b"%d" % self.frame_count])
            time.sleep(1 / fps)
