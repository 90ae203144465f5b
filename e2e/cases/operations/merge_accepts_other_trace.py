"""`bench merge` judges partial reports against a trace that the hosts did not run (O31, O29).

Usage: merge_accepts_other_trace.py [control]. The control also changes an event's time, which `merge` detects.
"""
import json
import time

from common import IS_CONTROL, run_case


def check_merge(mesh):
    mesh.run_command("cert", "ca")
    mesh.run_command("token", "keygen")
    records = [
        {"type": "relay", "id": "venue"}, {"type": "relay", "id": "edge"},
        {"type": "link", "from": "edge", "to": "venue"},
        {"type": "publisher", "id": "encoder", "relays": ["venue"]},
        {"type": "subscriber", "id": "viewer", "relays": ["edge"]},
        {"at_ms": 0, "type": "publish", "publisher": "encoder", "track": "/cup/cam-1", "fps": 25, "group_frames": 25,
         "frame_bytes": 200},
        {"at_ms": 500, "type": "interest", "subscriber": "viewer", "prefixes": ["/league"]},
        {"at_ms": 4000, "type": "end"},
    ]

    def write_trace():
        (mesh.directory / "trace.jsonl").write_text("".join(json.dumps(record) + "\n" for record in records))

    write_trace()
    (mesh.directory / "hosts.txt").write_text("127.0.0.1\n")
    start_time = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 8))
    inputs = ["trace.jsonl", "--hosts", "hosts.txt"]
    result = mesh.run_command("bench", "replay-host", *inputs, "--host-index", "0", "--credentials", ".", "--start-at",
                              start_time, "--base-port", mesh.reserve_address().split(":")[1], "--report", "part.json")
    assert result.returncode == 0, result.stderr.strip()
    records[5]["frame_bytes"], records[6]["prefixes"] = 200_000, ["/cup"]
    records[6]["at_ms"] += IS_CONTROL
    write_trace()
    result = mesh.run_command("bench", "merge", *inputs, "part.json", "--report", "report.json")
    if result.returncode:
        return "another trace" in result.stderr, f"status {result.returncode}: {result.stderr.strip()}"
    report = json.loads((mesh.directory / "report.json").read_text())
    return False, f"status 0, {report['frames_delivered']} frames delivered, violations {report['violations']}"


run_case(check_merge)
