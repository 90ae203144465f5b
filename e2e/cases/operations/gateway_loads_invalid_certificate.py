"""A gateway must keep its working certificate if the new one is expired or not valid yet, as a relay does (S19, M3).

Usage: gateway_loads_invalid_certificate.py [expired|future|control]

`expired` installs a certificate whose lifetime is over. `future` installs one from an issuing host whose clock is two days ahead,
and needs `faketime`. `control` installs a valid one.

Exit status 1: a new TLS client of the gateway fails.
"""

import socket
import ssl
import subprocess
import time

from common import BINARY, get_argument, run_case, split_address
from secured import Gateway


def check_certificate(mesh):
    mode = get_argument(1, "expired")
    mesh.enable_tls("a")
    mesh.get_relay("a")
    (relay,) = mesh.start_relays()
    command = [BINARY, "cert", "gateway", "--host", "localhost"]
    subprocess.run(command, cwd=mesh.directory, check=True, capture_output=True)
    command = ["faketime", "-f", "+2d"] * (mode == "future") + command + ["--lifetime", "1s"] * (mode == "expired")
    subprocess.run([*command, "--output-dir", "next"], cwd=mesh.directory, check=True, capture_output=True)
    flags = ["--listen-cert", str(mesh.directory / "gateway.pem"), "--listen-key", str(mesh.directory / "gateway.key")]
    gateway = Gateway(mesh, [relay], *flags)

    def get_handshake_error():
        context = ssl.create_default_context(cafile=mesh.directory / "ca.pem")
        try:
            context.wrap_socket(socket.create_connection(split_address(gateway.address)), server_hostname="localhost").close()
        except ssl.SSLError as error:
            return error

    assert not get_handshake_error(), "the first certificate works"
    time.sleep(2)
    for path in (mesh.directory / "next").iterdir():
        path.replace(mesh.directory / path.name)
    gateway.reload_files()
    time.sleep(2)
    error, has_failed = get_handshake_error(), "\ntrackmesh_reload_failed 1" in gateway.get_text("/metrics")
    return not error, f"handshake error {error}; ready {gateway.is_ready()}, reload_failed {has_failed}"


run_case(check_certificate)
