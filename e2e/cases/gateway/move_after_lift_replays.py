"""S18: an encoder that moves just after a lift publishes nothing of the denied period.

Both ingest gateways deny the broadcast for 5 s. `delay` seconds after the lift the encoder's gateway drains. A viewer then
fetches the denied groups. `control` has no drain. `deniers` has `i` for those gateways, `r` for the relay and `e` for the
viewers' gateway. `version` is the encoder's.
"""
import signal
import time
from collections import Counter
from pathlib import Path

from gateway_helpers import Camera, Gateway, MoqClient, Proxy, Relay, format_ranges, get_option, get_time_s, has_argument, run_main


def set_deny_list(servers, text):
    Path("deny.new").write_text(text)
    Path("deny.new").replace("deny.toml")
    for server in servers:
        server.process.send_signal(signal.SIGHUP)


def run_case():
    set_deny_list([], "")
    relay = Relay("relay", flags=["--deny-list", "deny.toml"]).wait_until_ready()
    flags = ["--drain-timeout", "2s", "--deny-list", "deny.toml"]
    first, second, egress = (Gateway(name, [relay], flags) for name in ("first", "second", "egress"))
    deniers = [server for name in get_option("deniers", "i") for server in {"i": [first, second], "r": [relay], "e": [egress]}[name]]
    load_balancer = Proxy(first)
    camera = Camera(MoqClient(load_balancer, "publisher", get_option("version", "-")))
    viewer = MoqClient(egress)
    tracks = {viewer.request_track(name, max_age_ms=10000): name for name in ("catalog.json", "video", "audio")}

    def subscribe_again(event):
        if event["event"] in ("track_error", "track_end"):
            time.sleep(0.05)
            tracks[viewer.request_track(tracks[event["id"]], max_age_ms=10000)] = tracks[event["id"]]

    viewer.on_event = subscribe_again
    time.sleep(4)
    set_deny_list(deniers, 'prefixes = ["/match"]')
    start_s = get_time_s()
    time.sleep(get_option("duration", 5.0))
    end_s = get_time_s()
    set_deny_list(deniers, "")
    time.sleep(get_option("delay", 1.0))
    if not has_argument("control"):
        load_balancer.target = second
        first.process.terminate()
    time.sleep(6)
    fetcher = MoqClient(egress)
    for name in ("video", "audio"):
        for group in {int(payload.split()[2]) for payload, time_s in dict(camera.sent_times).items() if name in payload and start_s < time_s < end_s}:
            fetcher.request_track(name, command_type="fetch", group=group)
    time.sleep(2)
    fetched = {event["payload"] for event in fetcher.get_events("frame")}
    counts = Counter(event["payload"] for event in viewer.get_events("frame") if event["payload"] in camera.sent_times)
    assert any(camera.sent_times[payload] > end_s + 3 for payload in counts), "the viewer plays after the lift"
    # The group that is open at the lift is allowed.
    denied = [payload for payload in {*counts, *fetched} if start_s + 0.3 < camera.sent_times[payload] < end_s - 1.1]
    repeated = [payload for payload, count in counts.items() if count > 1]
    audio = format_ranges(sorted(int(payload.split()[2]) for payload in counts if "audio" in payload))
    return not denied and not repeated, f"{len(denied)} frames of the denied period, {len(repeated)} repeated frames; audio groups {audio}"


run_main(run_case)
