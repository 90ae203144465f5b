"""Compares the exit status of `pub` with what a subscriber received. Usage: confirmation.py case=NAME [control].

It is broken if the status is 0 with a loss, or not 0 without one. `control` leaves the fault out.
"""
import signal
import time

from common import Proxy, Publisher, Subscriber, run_case
from confirmation_helpers import IS_CONTROL, get_option, restart_relay, schedule_call, wait_for_history

CASE = get_option("case", "pair_failover")

def inject_fault(function, delay_s=0):
    if not IS_CONTROL:
        schedule_call(delay_s, function)

def check_status(mesh):
    flags, fps, frame_bytes, _subscriber_flags = [], 30, 200, []
    if CASE == "token":
        mesh.enable_tls("abc")
    if CASE.startswith("pair") or CASE == "former_peer":
        a, b = mesh.start_relays("ba")
        publisher_relays, subscriber_relays = ([a], [a]) if CASE == "former_peer" else ([a, b], [b])
    elif CASE in ("hub_outage", "hub_outage_at_end"):
        a, b, c, *_ = mesh.start_relays("ab", "bc", *["ad"] * (CASE == "hub_outage_at_end"))
        publisher_relays, subscriber_relays = [a], [c]
    elif CASE in ("large_frame", "lagging_transit"):
        mesh.add_link("cb", mbit_s=4)
        a, b, c = mesh.start_relays("ab")
        publisher_relays, subscriber_relays = [a], [c]
    else:
        a, b, c = mesh.start_relays("ab", "bc", "ac")
        publisher_relays, subscriber_relays = [a] if CASE.startswith("restart") else [a, b], [c]
    if CASE == "large_frame_local":
        subscriber_relays = [Proxy(mesh, relay.address, mbit_s=4) for relay in (a, b)]
    if CASE == "blocked_reader":
        subscriber_relays = [a, b]
    subscriber = Subscriber(mesh, subscriber_relays, "/match")
    if CASE == "former_peer":
        inject_fault(b.process.terminate)
        time.sleep(12)
    if CASE == "token":
        (mesh.directory / "short.jwt").write_text(mesh.issue_token("--publish", "/", "--lifetime", "1h" if IS_CONTROL else "9s"))
        flags = ["--token-file", str(mesh.directory / "short.jwt")]
    if CASE.startswith("large_frame"):
        fps, frame_bytes = 0.01, get_option("bytes", 7_000_000)
    frame_bytes = {"lagging_transit": 50_000, "blocked_reader": 150_000}.get(CASE, frame_bytes)
    subscriber.is_reading = CASE != "blocked_reader"
    publisher = Publisher(mesh, publisher_relays, fps=fps, flags=flags)
    publication = publisher.start_track("/match/cam", frame_bytes=frame_bytes)
    time.sleep(0.2 if fps < 1 else get_option("duration", 3.0))
    if CASE.startswith("pair"):
        inject_fault(a.kill_process if CASE == "pair_failover" else a.process.terminate)
        time.sleep(4)
    elif CASE == "hub_outage":
        inject_fault(lambda: restart_relay(b, 14))
        time.sleep(17)
    elif CASE == "hub_outage_at_end":
        inject_fault(lambda: restart_relay(b, 14))
        time.sleep(2)
    elif CASE == "lagging_transit":
        inject_fault(lambda: restart_relay(b, get_option("down", 5.0)), 0.5)
    elif CASE == "restart":
        inject_fault(lambda: restart_relay(a, get_option("down", 2.0)), get_option("at", 8.0))
    elif CASE == "freeze":
        inject_fault(a.pause_process, get_option("at", 8.0))
    elif CASE == "kill":
        inject_fault(a.kill_process, get_option("at", 9.7))
    elif CASE == "pause_pub":
        inject_fault(lambda: publisher.process.send_signal(signal.SIGSTOP), 6)
        inject_fault(lambda: publisher.process.send_signal(signal.SIGCONT), 9.5)
    start_s = time.monotonic()
    publisher.close_input()
    status = publisher.process.wait(40)
    exit_s = time.monotonic() - start_s
    if CASE.startswith("large_frame") or CASE == "blocked_reader":
        inject_fault(lambda: restart_relay(b if CASE == "large_frame" else a), 0.5)
        time.sleep(1.5)
    subscriber.is_reading = True
    history = wait_for_history(subscriber, [publication], 24 if CASE.startswith("large") else 7)
    print(publisher.process.log_path.read_text()[-300:])
    return (status == 0) == history.is_lossless(), f"status {status} after {exit_s:.1f} s; {history.format_summary()}"

run_case(check_status)
