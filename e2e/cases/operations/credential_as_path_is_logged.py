"""A credential that is given in place of its file name is written to the log (S8).

Usage: credential_as_path_is_logged.py [token] [control]
"""
import sys
import time

from common import IS_CONTROL, run_case, wait_until


def check_log(mesh):
    mesh.enable_tls(["a"])
    address, admin_address = mesh.reserve_address(), mesh.reserve_address()
    if "token" in sys.argv:
        variable, path = "TRACKMESH_TOKEN_FILE", mesh.directory / "client.jwt"
        arguments = ["sub", "--relay", address, "/league"]
    else:
        variable, path = "TRACKMESH_TLS_KEY", mesh.directory / "a.key"
        arguments = ["relay", "--listen", address, "--admin", admin_address, "--tls-cert", str(mesh.directory / "a.pem")]
    content = path.read_text().strip()
    process = mesh.spawn_process("process", *arguments, environment={variable: str(path) if IS_CONTROL else content})
    wait_until(lambda: process.log_path.stat().st_size, "first log line")
    time.sleep(0.5)
    is_logged = all(line in process.log_path.read_text() for line in content.splitlines())
    return not is_logged, f"the log has the whole content of {path.name}: {is_logged}"


run_case(check_log)
