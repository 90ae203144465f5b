"""B10, B11: on a host that is short of CPU, gaps are allowed, but notices, markers and stops are timely and true.

Replays a match night of 100 relays with a hub in a crash loop, on 6 cores. `control` uses every core.
"""
import json
import os
import subprocess

from common import BINARY, IS_CONTROL, run_case

GENERATOR_ARGUMENTS = """match-night --relays 100 --origins 100 --regions 4 --tracks 15000 --subscribers 1000 --video --video-mbit-s 300
    --publish-rate 100000 --backup-hub-cost 20 --peer-rings --hub-crashes 4 --recorders 2 --seed 1""".split()


def run(mesh):
    generator = mesh.run_command("bench", "generate", *GENERATOR_ARGUMENTS)
    generator.check_returncode()
    with open(mesh.directory / "trace.jsonl", "w") as trace_file:
        for record in map(json.loads, generator.stdout.splitlines()):
            print(json.dumps({key: value for key, value in record.items() if key not in ("keyframe_bytes", "priority")}), file=trace_file)
    if not IS_CONTROL:
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:6])
    subprocess.run([BINARY, "bench", "replay", "--report", "report.json", "trace.jsonl"], cwd=mesh.directory)
    violations = json.loads((mesh.directory / "report.json").read_text())["violations"]
    return violations["P3"] == violations["P4"] == 0, f"violations: {violations}"


run_case(run)
