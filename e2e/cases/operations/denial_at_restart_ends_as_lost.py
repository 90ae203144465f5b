"""A track whose origin restarts with a denial, or whose publisher moves to a denying relay, ends as `lost` (S18, G11).

Usage: denial_at_restart_ends_as_lost.py [fallback] [control]. The control first reloads the old origin with the denial.
"""
import sys
import time

from common import IS_CONTROL, Publisher, Subscriber, run_case, wait_until


def check_end_reason(mesh):
    for relay_id in "ab":
        (mesh.directory / f"{relay_id}.deny").write_text("")
        mesh.get_relay(relay_id).extra_config = f'[auth]\ndeny_list = "{relay_id}.deny"'
    origin, fallback, edge = mesh.start_relays("ac", "bc")
    subscriber = Subscriber(mesh, [edge], "/league")
    publisher = Publisher(mesh, [origin, fallback] if "fallback" in sys.argv else [origin])
    track = publisher.start_track("/league/match-17/cam-1").track
    publisher.start_track("/league/match-18/cam-1")
    time.sleep(1)
    for relay_id in "ab":
        (mesh.directory / f"{relay_id}.deny").write_text('prefixes = ["/league/match-17"]\n')
    fallback.reload_config()
    if IS_CONTROL:
        origin.reload_config()
    time.sleep(0.3)
    origin.process.terminate()
    origin.process.wait()
    origin.start_process()
    wait_until(lambda: subscriber.get_notices("track_ended", track=track), "`track_ended`", 25)
    subscriber.print_notices()
    reason = subscriber.get_notices("track_ended", track=track)[0]["reason"]
    return reason == "denied", f"the track ended as {reason}"


run_case(check_end_reason)
