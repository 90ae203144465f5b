"""O21, O14: a rolling restart that waits for `/readyz` must not take the last path away.

Publisher - a - hubs b and c - d - subscriber. Hub b restarts with restored files from before a CA rotation, so no
relay accepts it. The procedure of docs/operations.md#live-changes polls `/readyz` for up to 10 s, and restarts
hub c likewise only if b is ready. With `dialled`, the hubs list no peer. `control` restarts with the current files.
"""
import shutil
import sys
import time

from common import IS_CONTROL, Publisher, Subscriber, check_lossless, poll_until, run_case


def run(mesh):
    mesh.enable_tls("abcd")
    assert mesh.run_command("cert", "ca", "--output-dir", "old").returncode == 0
    assert mesh.run_command("cert", "issue", "b", "c", "--ca-dir", "old", "--output-dir", "old").returncode == 0
    links = ("ab", "ac", "db", "dc") if "dialled" in sys.argv else ("ba", "ca", "db", "dc")
    a, b, c, d = mesh.start_relays(*links)
    subscriber, publisher = Subscriber(mesh, [d], "/league"), Publisher(mesh, [a])
    publication = publisher.start_track("/league/cam-1")
    time.sleep(2)
    steps = []
    for hub in (b, c):
        if not IS_CONTROL:
            for suffix in ("pem", "key"):
                shutil.copy(mesh.directory / "old" / f"{hub.id}.{suffix}", mesh.directory)
            hub.spawn_options = {"environment": {"TRACKMESH_TLS_CA": str(mesh.directory / "old/ca.pem")}}
        hub.process.terminate()
        hub.process.wait(20)
        hub.start_process()
        start_s = time.monotonic()
        if not poll_until(hub.is_ready, 10):
            steps.append(f"{hub.id} not ready, restart stopped")
            break
        steps.append(f"{hub.id} ready after {time.monotonic() - start_s:.1f} s with links {sorted(hub.get_sessions())}")
    time.sleep(14)
    publisher.end_tracks()
    is_lossless, summary = check_lossless(subscriber, [publication])
    return is_lossless, f"{'; '.join(steps)}; {summary}"


run_case(run)
