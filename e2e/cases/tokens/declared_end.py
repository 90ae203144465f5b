"""S12, S11: a publisher that announces a distant end must not write new frames after its token has expired or narrowed.

Usage: declared_end.py [expiry|narrow|both] [control]. `control` announces no end.
"""
import base64
import json
import sys
import time

import wire
from common import run_case, start_thread

PATH, END_SEQ = "/league/cam", 100_000


def check_declared_end(mesh):
    mesh.enable_tls("a")
    mesh.get_relay("a")
    relay, = mesh.start_relays()
    subscriber, events = mesh.spawn_process("sub", "sub", "--relay", relay.address, "--json", "/league"), []
    start_thread(lambda: events.extend(map(json.loads, subscriber.stdout)))
    time.sleep(1)
    token = mesh.issue_token("--publish", "/league", "--lifetime", "600s" if "narrow" in sys.argv else "4s")
    cutoff_s = time.monotonic() + 4
    client = wire.Client(relay.address, wire.encode_hello(wire.PUBLISHER, "encoder", token=token), mesh.directory / "ca.pem")
    assert client.has_interest.wait(5)
    client.send_bytes(wire.encode_announce(0, PATH, 5, source=(0, 1, 1)))
    renewal_s = cutoff_s if "narrow" in sys.argv else cutoff_s + 13 if "both" in sys.argv else None
    for group in range(450):
        if group == 15 and "control" not in sys.argv:
            client.send_bytes(wire.encode_announce(0, PATH, 5, source=(0, 1, 1), is_ended=True, join=(END_SEQ, END_SEQ), next_seq=group, end_seq=END_SEQ + 1))
        if renewal_s and time.monotonic() > renewal_s:
            client.send_bytes(wire.encode_message(wire.TOKEN, wire.encode_text(mesh.issue_token("--publish", "/cup"))))
            renewal_s = None
        if not client.send_bytes(wire.encode_chunk(0, [wire.encode_record(str(time.monotonic() - cutoff_s).encode(), wire.GROUP_START, group)])):
            break
        time.sleep(0.1)
    time.sleep(1)
    times = [float(base64.b64decode(event["payload"])) for event in events if event["event"] == "frame"]
    late_count = sum(time_s > 1.5 for time_s in times)
    return late_count == 0, f"{late_count} of {len(times)} delivered frames were created after the cutoff, the last at {max(times):.1f} s; close: {client.close_reason} {client.close_detail}"


run_case(check_declared_end)
