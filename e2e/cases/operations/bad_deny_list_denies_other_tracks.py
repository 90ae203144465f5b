"""A reload of an invalid deny list denies a prefix that is no entry of it (S19, B8).

Usage: bad_deny_list_denies_other_tracks.py [comment] [control]
"""
import sys
import time

from common import IS_CONTROL, Publisher, Subscriber, check_lossless, run_case


def check_other_track(mesh):
    relay, deny_path = mesh.get_relay("a"), mesh.directory / "deny.toml"
    deny_path.write_text("")
    relay.extra_config = '[auth]\ndeny_list = "deny.toml"'
    _, edge = mesh.start_relays("ba")
    subscriber, publisher = Subscriber(mesh, [edge], "/league"), Publisher(mesh, [relay])
    publisher.start_track("/cup/cam-1")  # `pub` exits once all its tracks are denied.
    publication = publisher.start_track("/league/match-18/cam-1")
    time.sleep(1)
    if "comment" in sys.argv:
        marker = "#" if IS_CONTROL else "//"
        deny_path.write_text(f'prefixes = [\n  "/league/match-17",\n  {marker} "/league/match-18",\n]\n')
    else:
        deny_path.write_text('prefixes = ["/league/match-17"]\n' if IS_CONTROL else 'prefixes = ["/league"/match-17"]\n')
    relay.reload_config()
    time.sleep(3)
    publisher.end_tracks()
    return check_lossless(subscriber, [publication], 1)


run_case(check_other_track)
