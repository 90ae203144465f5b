"""B8: an encoder's link is cut for `cut` seconds, within retention. Its track has `rate` groups a second, like Opus in 5 ms frames.

`control` has the same cut at 50 groups a second. `stock` uses `moq --listen` as the server.
"""
import base64
import time
from types import SimpleNamespace

from gateway_helpers import (
    BINARY,
    BROADCAST,
    MOQ_BINARY,
    Camera,
    Gateway,
    JsonProcess,
    MoqClient,
    Proxy,
    Relay,
    allocate_address,
    format_ranges,
    get_option,
    has_argument,
    run_main,
    start_process,
)


def run_case():
    relay = Relay("relay").wait_until_ready()
    if has_argument("stock"):
        endpoint = SimpleNamespace(address=allocate_address())
        flags = f"--listen {endpoint.address} --listen-tls-generate localhost --auth-public ** --broadcast other"
        start_process("server", [MOQ_BINARY, *flags.split(), "export", "ts", "--", "import", "srt", "--listen", allocate_address()])
        time.sleep(1)
    else:
        endpoint = Gateway("gateway", [relay])
    subscriber = JsonProcess("sub", [BINARY, "sub", "--relay", relay.address, "--json", f"/{BROADCAST}/sound"])
    link = Proxy(endpoint)
    camera = Camera(MoqClient(link, "publisher", scheme=get_option("scheme", "http")), tracks={"video": 30},
                    catalog_extension={"audio": {"renditions": {"sound": {}}}})
    camera.send_command("track", track="sound")
    viewer = MoqClient(endpoint)
    request_id = viewer.request_track("sound", max_age_ms=30000, start=0)
    rate, start_s = 50 if has_argument("control") else get_option("rate", 200), time.monotonic()
    for group in range(rate * 20):
        camera.write_group("sound", group, str(group))
        link.is_cut = 4 < group / rate < 4 + get_option("cut", 7.0)
        time.sleep(max(0, start_s + group / rate - time.monotonic()))
    time.sleep(3)
    messages = [base64.b64decode(event["payload"]) for event in subscriber.get_events("frame")]
    expected = set(range(rate * 3, rate * 20))
    mesh_missing = expected - {int(message[9:]) for message in messages if message[0] == 2}
    missing = sorted(expected - set(map(int, viewer.get_payloads(request_id))))
    return not missing, f"{len(missing)} groups missing at the viewer ({format_ranges(missing)[:80]}), {len(mesh_missing)} in the mesh"


run_main(run_case)
