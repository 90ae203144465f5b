"""S21: a rotation of the CA causes no gap.

The four steps of docs/security.md#rotation run on the diamond a - b/c - d, one relay at a time. The links of a have
a round trip of 300 ms. The main encoder is at a; its backup and the subscriber are at d.
The subscriber must get every frame of the main encoder. `control` stops before step 4.
"""
import shutil
import time

from common import IS_CONTROL, History, Publisher, Subscriber, run_case


def run(mesh):
    directory = mesh.directory
    mesh.enable_tls("abcd")
    for name in ("ab", "ac"):
        mesh.add_link(name, rtt_ms=300)
    relays = a, b, c, d = mesh.start_relays("db", "dc")

    def reload_relays():
        for relay in relays:
            relay.reload_config()
            time.sleep(2)

    assert mesh.run_command("cert", "ca", "--output-dir", "next-ca").returncode == 0
    with open(directory / "ca.pem", "a") as bundle:
        bundle.write((directory / "next-ca/ca.pem").read_text())
    reload_relays()
    subscriber, main = Subscriber(mesh, [d], "/league"), Publisher(mesh, [a], flags=["--source-priority", "200"])
    publication = main.start_track("/league/cam-1", group_frames=15)
    time.sleep(2)
    backup_publication = Publisher(mesh, [d]).start_track("/league/cam-1", group_frames=15)
    assert mesh.run_command("cert", "issue", *"abcd", "--ca-dir", "next-ca", "--output-dir", "next-ca").returncode == 0
    for name in (f"{relay.id}.{suffix}" for relay in relays for suffix in ("pem", "key")):
        shutil.copy(directory / "next-ca" / name, directory)
    reload_relays()
    if not IS_CONTROL:
        shutil.copy(directory / "next-ca/ca.pem", directory)
    reload_relays()
    notices = subscriber.count_notices()
    backup_count = len(subscriber.get_delays([backup_publication]))
    subscriber.print_notices()
    main.end_tracks()
    time.sleep(2)
    history = History(subscriber, [publication])
    return history.is_lossless() and not backup_count, (
        f"closes at a {a.get_close_counts()}, notices {dict(notices)}, {backup_count} backup frames, {history.format_summary()}")


run_case(run)
