"""A reload of an invalid deny list does not add its valid entries (S19).

Usage: bad_deny_list_drops_valid_entries.py [encoding|size] [control]
"""
import sys
import time

from common import IS_CONTROL, Publisher, Subscriber, run_case, wait_until


def build_deny_list():
    if "encoding" in sys.argv:
        return '# Reported by J\u00fcrgen\ntoken_ids = ["ticket-1"]\n'.encode("utf-8" if IS_CONTROL else "cp1252")
    if "size" in sys.argv:
        entries = b"".join(b'    "%036d",\n' % index for index in range(90_000 if IS_CONTROL else 100_000))
        return b'token_ids = [\n    "ticket-1",\n' + entries + b"]\n"
    appended = b'token_ids = ["ticket-1"]\n' if IS_CONTROL else b'token_ids = [\n    "ticket-1",\n]\n'
    return b"token_ids = []\nsubjects = []\nprefixes = []\n" + appended


def check_revocation(mesh):
    mesh.enable_tls(["a"])
    relay, deny_path = mesh.get_relay("a"), mesh.directory / "deny.toml"
    deny_path.write_text("")
    relay.extra_config = '[auth]\ndeny_list = "deny.toml"'
    mesh.start_relays()
    token_path = mesh.directory / "viewer.jwt"
    token_path.write_text(mesh.issue_token("--subscribe", "/", "--id", "ticket-1"))
    subscriber = Subscriber(mesh, [relay], "--token-file", str(token_path), "/league")
    publication = Publisher(mesh, [relay]).start_track("/league/cam-1")
    wait_until(lambda: subscriber.get_delays([publication]), "first frame")
    deny_path.write_bytes(build_deny_list())
    relay.reload_config()
    reload_s = time.monotonic()
    time.sleep(4)
    frame_count = sum(sent_s > reload_s + 2 for sent_s, _ in subscriber.get_delays([publication]))
    return frame_count == 0, (f"{frame_count} frames over 2 s after the reload, sub status {subscriber.process.poll()}, "
                              f"reload_failed {relay.get_metrics()['reload_failed']}")


run_case(check_revocation)
