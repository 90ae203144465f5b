"""A WebSocket encoder with a fixed hop id crashes, and its supervisor starts it again after `delay` seconds (M6, M7, B11).

No subscription may have frames of both runs, and the viewer must get the second run's catalog and video.
`first_group` is the second run's first group number. `backup`: a backup takes over instead. `control`: another hop id.
"""
import time

from gateway_helpers import Camera, Gateway, MoqClient, Relay, format_ranges, get_option, has_argument, run_main


class NumberedCamera(Camera):
    def add_track(self, name, group_frames, first_group=0):
        super().add_track(name, group_frames, get_option("first_group", 100) * 30 // group_frames)


def run_case():
    relay = Relay("relay").wait_until_ready()
    ingest, egress = Gateway("ingest", [relay]), Gateway("egress", [relay])
    client = MoqClient(ingest, "publisher", hop=7, scheme=get_option("scheme", "ws"), target="?source_priority=200")
    first = Camera(client, "first")
    if has_argument("backup"):
        second = Camera(MoqClient(ingest, "publisher", target="?source_priority=100"), "second")
    viewer = MoqClient(egress)
    names = ["video"] if has_argument("no_catalog") else ["catalog.json", "video"]
    viewer.on_event = lambda event: event["event"] == "announced" and [viewer.request_track(name, max_age_ms=5000) for name in names]
    time.sleep(get_option("at", 6.5))
    client.process.kill()
    if not has_argument("backup"):
        time.sleep(get_option("delay", 0.5))
        hop = 8 if has_argument("control") else 7
        second = NumberedCamera(MoqClient(ingest, "publisher", hop=hop, scheme=get_option("scheme", "ws"), target="?source_priority=200"), "second")
    time.sleep(9)
    viewer.print_notices()
    rows, is_mixed = [], False
    for request_id in range(1, viewer.request_count + 1):
        payloads = viewer.get_payloads(request_id)
        indexes = {label: sorted(int(p.split()[2]) * 30 + int(p.split()[3]) for p in payloads if p.startswith(label)) for label in (first.label, second.label)}
        is_mixed |= all(indexes.values())
        rows.append([label for p in payloads for label in indexes if f'"{label}"' in p] or {k: format_ranges(v) for k, v in indexes.items() if v})
    has_second = "'second':" in str(rows) and (has_argument("no_catalog") or "'second']" in str(rows))
    return has_second and not is_mixed, f"subscriptions: {rows}"


run_main(run_case)
