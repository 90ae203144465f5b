"""S17, S18: after a denial is lifted, "earlier groups and ended tracks stay withheld", and later ones are delivered.

Usage: lifted_denial_variants.py [denier=a|e] [steps=STEP,...] [wait=SECONDS] [cache=RELAYS] [old=RELAYS] [control]

The origins a and b and the edge e link to the hub h. `denier` denies the match for 5 s. A viewer at e then rewinds, and
fetches each group by its number. The relays in `cache` have `cache_duration = "60s"`. `control` omits the steps.

Steps, after the lift: move (the link from `pub` to a is cut, so it moves to b), kill_pub, end, restart_RELAY, sleep_SECONDS.
"""

import time

from common import BINARY, IS_CONTROL, OLD_BINARY, Proxy, Publisher, Subscriber, poll_until, run_case, wait_until
from gateway_helpers import format_ranges, get_option
from secured import write_file

TRACK, GROUP_FRAMES = "/league/match-17/cam", 30


def check_denial(mesh):
    for name in ("ah", "bh", "eh"):
        mesh.add_link(name, rtt_ms=20)
    for relay in mesh.relays.values():
        relay.extra_config = f'[auth]\ndeny_list = "{write_file(mesh, f"deny-{relay.id}.toml", "")}"\n'
        relay.extra_config += '[timers]\ncache_duration = "60s"' * (relay.id in get_option("cache", "ab"))
        relay.spawn_options = {"binary": OLD_BINARY if relay.id in get_option("old", "") else BINARY}
    origin, second_origin, edge, hub = mesh.start_relays()
    denier, access = mesh.relays[get_option("denier", "e")], Proxy(mesh, origin.address, rtt_ms=get_option("rtt", 0))
    Subscriber(mesh, [hub], "/league")
    publisher = Publisher(mesh, [access, second_origin])
    time.sleep(1)
    publication = publisher.start_track(TRACK, GROUP_FRAMES)
    time.sleep(2)
    write_file(mesh, f"deny-{denier.id}.toml", 'prefixes = ["/league/match-17"]')
    denier.reload_config()
    first_group = len(publication.frame_times) // GROUP_FRAMES + 1
    time.sleep(5.5)
    end_group = len(publication.frame_times) // GROUP_FRAMES
    write_file(mesh, f"deny-{denier.id}.toml", "")
    denier.reload_config()
    time.sleep(1)
    for step in [] if IS_CONTROL else filter(None, get_option("steps", "").split(",")):
        action, _, argument = step.partition("_")
        if action == "move":
            access.cut_link()
            time.sleep(2)
        elif action == "kill":
            publisher.kill_process()
        elif action == "end":
            publisher.end_tracks()
        elif action == "sleep":
            time.sleep(float(argument))
        elif action == "restart":
            mesh.relays[argument].kill_process()
            mesh.relays[argument].start_process()
            wait_until(mesh.is_agreed, "every link is established")
    time.sleep(get_option("wait", 17.0))
    viewer = Subscriber(mesh, [edge], "--rewind", "50s", "/league")
    poll_until(lambda: viewer.get_notices("track_started"), 3)
    if get_option("late_kill", 0):
        publisher.kill_process()
        time.sleep(2)
    time.sleep(get_option("fetch_delay", 0.0))
    epochs = {event["epoch"] for event in list(viewer.notices) if "epoch" in event}
    for epoch in epochs:
        for group in range(end_group + 3):
            viewer.send_command(type="fetch", track=TRACK, epoch=epoch, group=group)
    time.sleep(6)
    fetched = sorted({event["fetch_id"] - 1 for event in viewer.get_notices("fetched")})
    played = sorted({event["group"] for event in list(viewer.events) if event["event"] == "frame"})
    leaked = [group for group in fetched + played if first_group <= group < end_group]
    return not leaked, (f"denied groups {first_group}-{end_group - 1}, played {format_ranges(played)}, "
                        f"fetched {format_ranges(fetched)}")


run_case(check_denial)
