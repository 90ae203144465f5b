"""A reload of a large deny list must not stall the tracks that it does not concern.

Usage: large_deny_list_stall.py [control]

A relay adds 700,000 prefixes, reloads the same list, and removes them again. `control` has one prefix.

Exit status 1: a frame is lost, or none arrives for over 500 ms.
"""

import time

from common import IS_CONTROL, History, Publisher, Subscriber, run_case, wait_until


def check_reloads(mesh):
    path = mesh.directory / "deny.toml"
    path.write_text("")
    entries = "".join(f'"/archive/season-2026/match-{index}",\n' for index in range(1 if IS_CONTROL else 700_000))
    mesh.get_relay("a").extra_config = '[auth]\ndeny_list = "deny.toml"\n'
    (relay,) = mesh.start_relays()
    subscriber, publisher = Subscriber(mesh, [relay], "/league"), Publisher(mesh, [relay])
    publication = publisher.start_track("/league/cam")
    time.sleep(2)
    stalls_s = []
    for count, text in enumerate([entries, entries, ""], 1):
        path.write_text(f"prefixes = [\n{text}]")
        first_index = len(subscriber.events) - 1
        relay.reload_config()
        wait_until(lambda count=count: relay.process.log_path.read_text().count("configuration reloaded") == count, "the reload")
        time.sleep(2)
        times = [event["time_s"] for event in subscriber.events[first_index:] if event["event"] == "frame"] + [time.monotonic()]
        stalls_s.append(round(max(later - earlier for earlier, later in zip(times, times[1:])), 2))
    publisher.end_tracks()
    time.sleep(1)
    history = History(subscriber, [publication])
    return history.is_lossless() and max(stalls_s) <= 0.5, f"longest pause at each reload: {stalls_s} s; {history.format_summary()}"


run_case(check_reloads)
