"""P1, P4: a main source stalls during a 6 s outage of its relay, and its backup reconnects at about the same time.

The backup's frames of the stall must be delivered, or named in a notice. One relay serves the sources and the subscriber.
Each of 12 paths has its own pair of sources, and another round trip to the backup, because the loss needs a race.
Usage: stall_in_relay_outage.py [fault=pause|restart|cut] [stall=idle|pause] [main_rtt_ms=100] [lead_s=0.3] [control]
`cut` cuts the sources' links instead of stopping the relay. The stall begins 1 s into the outage, and ends `lead_s` before its end. `control` has the stall, but no outage.
"""

import signal
import time

from common import IS_CONTROL, Proxy, Publisher, Subscriber, run_case
from confirmation_helpers import get_option

OUTAGE_S, FPS, GROUP_FRAMES = 6, 20, 10
MAX_SWITCH_S = 1.3


def stall_publishers(publishers, duration_s):
    """Write no frame to `publishers` for `duration_s`. With stall=pause, also stop their processes."""
    publications = [publisher.open_publications for publisher in publishers]
    paused_publishers = publishers if get_option("stall", "idle") == "pause" else []
    for publisher in publishers:
        publisher.open_publications = {}
    time.sleep(0.01)
    for publisher in paused_publishers:
        publisher.process.send_signal(signal.SIGSTOP)
    time.sleep(duration_s)
    for publisher in paused_publishers:
        publisher.process.send_signal(signal.SIGCONT)
    for publisher, open_publications in zip(publishers, publications):
        publisher.open_publications = open_publications


def check_stall_coverage(mesh):
    lead_s, fault, main_rtt_ms = get_option("lead_s", 0.3), get_option("fault", "pause"), get_option("main_rtt_ms", 100)
    relay = mesh.start_relays("ab")[0]
    subscriber = Subscriber(mesh, [Proxy(mesh, relay.address)], "/match")
    uplinks = []

    def start_source(rtt_ms, priority):
        uplinks.append(Proxy(mesh, relay.address, rtt_ms))
        return Publisher(mesh, uplinks[-1:], FPS, ["--source-priority", str(priority)])

    sources = {f"/match/backup-rtt-{rtt_ms}": (start_source(main_rtt_ms, 200), start_source(rtt_ms, 100)) for rtt_ms in range(30, 150, 10)}
    time.sleep(1.5)
    publications = {track: [source.start_track(track, GROUP_FRAMES) for source in pair] for track, pair in sources.items()}
    time.sleep(4)
    has_outage = not IS_CONTROL
    start_actions, end_actions = {
        "pause": ([relay.pause_process], [relay.resume_process]),
        "restart": ([relay.kill_process], [relay.start_process]),
        "cut": ([uplink.cut_link for uplink in uplinks], [uplink.heal_link for uplink in uplinks]),
    }[fault] if has_outage else ([], [])
    for action in start_actions:
        action()
    time.sleep(1)
    stall_publishers([pair[0] for pair in sources.values()], OUTAGE_S - 1 - lead_s)
    time.sleep(lead_s)
    for action in end_actions:
        action()
    time.sleep(15)
    silent_losses = {}
    for track in sources:
        send_times = sorted(send_s for send_s, _ in subscriber.get_delays(publications[track]))
        missing_s = max(later - earlier for earlier, later in zip(send_times, send_times[1:]))
        events = [event for event in subscriber.notices if event.get("track") == track]
        has_notice = any(event["event"] in ("gap", "track_skipped") or event.get("reason") == "lost" for event in events)
        if missing_s > MAX_SWITCH_S and not has_notice:
            silent_losses[track] = round(missing_s, 1)
            subscriber.print_notices(track=track)
    return not silent_losses, f"{len(silent_losses)} of {len(sources)} paths lack both sources with no notice; seconds: {silent_losses}"


run_case(check_stall_coverage)
