"""M8, M11: groups that were published after a lifted denial can be fetched, and a drain skips none of them.

Usage: lift_blocks_later_groups.py [control] [fetch] [delay=SECONDS]

Two gateways share a deny list, which covers the match for 1 s. The encoder starts only after the lift. `delay` seconds later,
a viewer's gateway drains to the other one, over a link of 200 ms. With `fetch`, a viewer fetches a group that is 3 s old from
the other gateway instead. `control` denies another match.
"""

import signal
import time
from pathlib import Path

from gateway_helpers import Camera, Gateway, MoqClient, Proxy, Relay, format_ranges, get_option, has_argument, run_main


def set_deny_list(servers, text):
    Path("deny.new").write_text(text)
    Path("deny.new").replace("deny.toml")
    for server in servers:
        server.process.send_signal(signal.SIGHUP)


def run_case():
    set_deny_list([], "")
    relay = Relay("relay").wait_until_ready()
    ingest = Gateway("ingest", [relay])
    first, second = (Gateway(name, [relay], ["--deny-list=deny.toml", "--drain-timeout=3s"]) for name in ("first", "second"))
    set_deny_list([first, second], f'prefixes = ["/{"other" if has_argument("control") else "match"}"]')
    time.sleep(1)
    set_deny_list([first, second], "")
    time.sleep(1)
    camera = Camera(MoqClient(ingest, "publisher"), tracks={"video": 30, "audio": 1})
    proxy = Proxy(first, udp_rtt_s=0.2)
    viewer = MoqClient(proxy)
    request_ids = {track: viewer.request_track(track, max_age_ms=5000) for track in ("video", "audio")}
    time.sleep(get_option("delay", 8.0))
    if has_argument("fetch"):
        fetcher, group = MoqClient(second), camera.tick_count // 30 - 3
        request_id = fetcher.request_track("video", command_type="fetch", group=group)
        time.sleep(3)
        count = len(fetcher.get_payloads(request_id))
        return count == 30, f"{count} of 30 frames of group {group}, errors {[event['error'] for event in fetcher.get_events('track_error')]}"
    proxy.target = second
    first.process.terminate()
    time.sleep(7)
    viewer.print_notices()
    missing = {}
    for track, group_frames in (("video", 30), ("audio", 1)):
        fields = [payload.split() for payload in viewer.get_payloads(request_ids[track])]
        indexes = {int(group) * group_frames + int(index) for _, _, group, index in fields}
        assert max(indexes) > camera.tick_count - 30, f"{track} has stopped"
        missing[track] = sorted(set(range(90, max(indexes) - 30)) - indexes)
    return not any(missing.values()), f"missing frames: { {track: format_ranges(indexes) for track, indexes in missing.items()} }"


run_main(run_case)
