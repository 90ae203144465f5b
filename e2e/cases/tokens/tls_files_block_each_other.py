"""S19, S16: at a reload, a bad file keeps its previous content and blocks no other file.

`expired` (the default): relay a's certificate has expired, and the CA of relay b is removed from a's bundle.
The link must close. `bundle`: a's ca.pem is truncated, and its certificate is renewed. The renewal must apply.
`control` has no bad file.
"""
import os
import shutil
import sys
import time

from common import IS_CONTROL, Publisher, Subscriber, run_case


def run(mesh):
    is_bundle_bad, directory = "bundle" in sys.argv, mesh.directory
    mesh.enable_tls("c")
    lifetime = "1day" if IS_CONTROL or is_bundle_bad else "6s"
    for command in ("cert ca --output-dir other", "cert issue b --ca-dir other", f"cert issue a --lifetime {lifetime}",
                    "cert issue a --output-dir next"):
        assert mesh.run_command(*command.split()).returncode == 0
    own_ca = (directory / "ca.pem").read_text()
    (directory / "ca.pem").write_text(own_ca + (directory / "other/ca.pem").read_text())
    a, b = mesh.start_relays("ba")
    if is_bundle_bad:
        for name in ("a.pem", "a.key"):
            shutil.copy(directory / "next" / name, directory)
        if not IS_CONTROL:
            os.truncate(directory / "ca.pem", len(own_ca) + 100)
        a.reload_config()
        time.sleep(2)
        days = (a.get_metrics()["certificate_expiry_timestamp_seconds"] - time.time()) / 86400
        return days > 80, f"after a renewal for 90 days, the certificate in use expires in {days:.1f} days"
    subscriber = Subscriber(mesh, [b], "/league")
    Publisher(mesh, [a]).start_track("/league/cam-1")
    time.sleep(6)
    (directory / "ca.pem").write_text(own_ca)
    a.reload_config()
    time.sleep(5)
    frame_count = sum(event["event"] == "frame" and event["time_s"] > time.monotonic() - 3 for event in subscriber.events)
    return not a.get_sessions(), f"links of a 5 s after the removal: {list(a.get_sessions())}; {frame_count} frames crossed in the last 3 s"


run_case(run)
