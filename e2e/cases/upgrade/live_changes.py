"""Make random documented live changes to a secured mesh under load. None may cause a loss, a notice or an exit (O10, S11, S21).

Usage: live_changes.py [seed=N] [duration=SECONDS] [only=ACTION,...] [proxies=0|1] [mixed=0|1]
`mixed=1` starts each relay from TRACKMESH_OLD_BINARY or TRACKMESH_BINARY at random, and needs the former.
"""

import itertools
import time

import rolling_upgrade
from rolling_upgrade import RANDOM, PublisherSlot, RelaySlot, SubscriberSlot, check_commands, create_credentials, failures

from common import BINARY, OLD_BINARY, run_case
from gateway_helpers import get_option
from secured import write_file

GRANT = ["--publish", "/league", "--subscribe", "/league"]


def select_binary():
    return RANDOM.choice([BINARY, OLD_BINARY]) if get_option("mixed", 0) else BINARY


class Operator:
    def __init__(self, mesh, relays):
        self.mesh, self.relays, self.counter, self.key_path = mesh, relays, itertools.count(), "token.key"

    def reload_relays(self):
        for relay in RANDOM.sample(self.relays, len(self.relays)):
            relay.reload_config()
        time.sleep(0.3)

    def change_cost(self, relay):
        for address in relay.peer_costs:
            relay.peer_costs[address] = RANDOM.choice([1, 10, 10, 50])
        relay.reload_config()

    def change_transit(self, relay):
        relay.transit_cost = RANDOM.choice([0, 5, 1000])
        relay.reload_config()

    def remove_peer(self, relay):
        if relay.peer_costs:
            address = RANDOM.choice(list(relay.peer_costs))
            cost = relay.peer_costs.pop(address)
            relay.reload_config()
            time.sleep(RANDOM.choice([0.3, 1.9, 2.1, 3.5]))
            relay.peer_costs[address] = cost
            relay.reload_config()
            time.sleep(2.5)

    def rotate_certificate(self, relay):
        directory = f"next-{next(self.counter)}"
        assert self.mesh.run_command("cert", "issue", relay.id, "--output-dir", directory).returncode == 0
        for path in (self.mesh.directory / directory).iterdir():
            path.replace(self.mesh.directory / path.name)
        relay.reload_config()

    def renew_token(self, _relay):
        extra_flags = RANDOM.choice([[], ["--publish", "/cup"], ["--subscribe", "/cup"], ["--max-source-priority", "128"]])
        self.mesh.issue_token(*GRANT, *extra_flags, "--key", self.key_path, "--output", "client.jwt")

    def write_refused_token(self, _relay):
        write_file(self.mesh, "client.jwt", self.mesh.issue_token(*GRANT, "--key", "unknown/token.key"))

    def rotate_key(self, relay):
        directory = f"next-{next(self.counter)}"
        self.mesh.run_command("token", "keygen", "--output-dir", directory)
        key = (self.mesh.directory / directory / "token.pub").read_text()
        write_file(self.mesh, "token.pub", (self.mesh.directory / "token.pub").read_text() + key)
        self.reload_relays()
        self.key_path = f"{directory}/token.key"
        self.renew_token(relay)
        time.sleep(2)
        write_file(self.mesh, "token.pub", key)
        self.reload_relays()

    def deny_other(self, _relay):
        prefixes = RANDOM.sample(["/cup", "/league/on", "/league/one/cam", "/league/one/cam-0/x", "/leagu"], 2)
        write_file(self.mesh, "deny.toml", f"prefixes = {prefixes}")
        self.reload_relays()

    def change_setting(self, relay):
        relay.extra_config = RANDOM.choice(["", '[timers]\ncache_duration = "30s"', '[limits]\ncache_bytes = "64 MiB"',
                                            '[timers]\nflush_interval = "20ms"', "[limits]\nmax_sessions = 100"])
        relay.reload_config()

    def restart_relay(self, relay):
        RelaySlot(relay).replace_process(select_binary())
        time.sleep(1)


def run_changes(mesh):
    rolling_upgrade.FIRST_BINARY = BINARY
    create_credentials(mesh)
    mesh.run_command("token", "keygen", "--output-dir", "unknown")
    for name in ("ah", "ai", "bh", "bi", "eh", "ei", "fh", "fi", "hi"):
        mesh.add_link(name, **({"rtt_ms": RANDOM.choice([10, 40, 150])} if get_option("proxies", 0) else {}))
    for relay in mesh.relays.values():
        relay.spawn_options = {"binary": select_binary()}
    a, b, e, f, _, _ = relays = mesh.start_relays()
    subscribers = [SubscriberSlot(mesh, name, pair) for name, pair in (("ef", [e, f]), ("fe", [f, e]), ("ba", [b, a]))]
    publishers = [PublisherSlot(mesh, "one", [a, b]), PublisherSlot(mesh, "two", [b, a])]
    operator = Operator(mesh, relays)
    all_actions = [name for name in vars(Operator) if not name.startswith("_") and name != "reload_relays"]
    actions, end_s, action_count = get_option("only", ",".join(all_actions)).split(","), time.monotonic() + get_option("duration", 120), 0
    while time.monotonic() < end_s:
        action, relay = RANDOM.choice(actions), RANDOM.choice(relays)
        print(f"{time.monotonic() - mesh.start_s:6.1f} s {action} {relay.id}", flush=True)
        getattr(operator, action)(relay)
        action_count += 1
        time.sleep(RANDOM.choice([0.05, 0.3, 0.7, 1.5]))
    time.sleep(2)
    check_commands(mesh, "the changes")
    for slot in publishers:
        slot.is_running = False
    time.sleep(1.5)
    for thread in [thread for slot in publishers for thread in slot.exit_checks]:
        thread.join()
    frame_count = sum(slot.check_histories() for slot in subscribers)
    return not failures, f"{action_count} changes, {frame_count} frames checked, {len(failures)} failures"


run_case(run_changes)
