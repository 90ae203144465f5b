"""The producer writes 200 lines, closes the pipe and sends SIGTERM to `pub --json` (C7). `control` sends no signal."""
import json
import signal
import time

from gateway_helpers import BINARY, JsonProcess, NativePublisher, Relay, has_argument, run_main, wait_until


def run_case():
    relay = Relay("a").wait_until_ready()
    subscriber = JsonProcess("sub", [BINARY, "sub", "--relay", relay.address, "--json", "/"])
    wait_until(lambda: subscriber.get_events("synced"), "synced")
    results, publishers = [], {}
    for index in range(10):
        publisher, track = NativePublisher(relay), f"/match/{index}"
        publisher.write_frame(track, "first", True)
        wait_until(lambda: subscriber.get_events("frame", track=track), "first frame")
        line = json.dumps({"type": "frame", "track": track, "group_start": True, "payload": "AAAA"}) + "\n"
        publisher.process.stdin.write(line.encode() * 5000)
        publisher.process.stdin.close()
        if not has_argument("control"):
            publisher.process.send_signal(signal.SIGTERM)
        publishers[track] = publisher
        time.sleep(0.7)
    for track, publisher in publishers.items():
        status = publisher.process.wait()
        results.append((status, 5001 - len(subscriber.get_events("frame", track=track)), [event["reason"] for event in subscriber.get_events("track_ended", track=track)]))
    return not any(status == 0 and lost for status, lost, _ in results), f"(status, lost frames, end reasons): {results}"

run_main(run_case)
