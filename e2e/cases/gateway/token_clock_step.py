"""S12: a viewer's session closes at its token's `exp`, and not before.

The gateway's wall clock is wrong when the viewer connects, and is then corrected.
`ahead` (the default): 590 s ahead, with a token for 600 s. The session must still be open 20 s later.
`behind`: 600 s behind, with a token for 10 s. It must be closed 20 s later.
`control` has a correct clock. The script needs libfaketime.
"""
import subprocess
import sys
import time

from common import IS_CONTROL, run_case, wait_until
from moq_lite import Session
from secured import Gateway


def run(mesh):
    is_behind = "behind" in sys.argv
    mesh.enable_tls("ab")
    relays = mesh.start_relays("ab")
    clock_path, environment = mesh.directory / "clock", mesh.environment
    clock_path.write_text("+0" if IS_CONTROL else "-600" if is_behind else "+590")
    library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
    mesh.environment = environment | {
        "LD_PRELOAD": library, "FAKETIME_TIMESTAMP_FILE": str(clock_path), "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    gateway = Gateway(mesh, relays)
    mesh.environment = environment
    token = mesh.issue_token("--subscribe", "/", "--lifetime", "10s" if is_behind else "600s")
    viewer = Session(gateway.address, f"/?jwt={token}")
    wait_until(lambda: "subscriber" in gateway.get_text("/v1/sessions"), "the viewer's session")
    clock_path.write_text("+0")
    time.sleep(20)
    return bool(viewer.close_reason) == is_behind, f"the viewer's close reason: {viewer.close_reason}"


run_case(run)
