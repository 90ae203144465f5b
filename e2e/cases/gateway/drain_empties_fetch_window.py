"""M11, M8, M17: viewers can fetch the last 30 s, also after the encoder's gateway has drained.

The "HLS out" recipe runs on a gateway with no other viewer. The encoder's gateway drains, and `wait` seconds later a player requests
each video segment of the playlist. `control` has no drain.
"""

import time
import urllib.error
import urllib.parse

from gateway_helpers import (
    BROADCAST,
    HTTP,
    Gateway,
    Proxy,
    Relay,
    allocate_address,
    encode_source,
    format_moq_command,
    get_option,
    get_url_text,
    has_argument,
    run_main,
    start_encoder,
    start_process,
)


def get_status(url):
    try:
        with HTTP.open(url, timeout=8) as response:
            return response.status if response.read() else "empty"
    except OSError as error:
        return getattr(error, "code", "timeout")


def list_urls(playlist_url):
    lines = (get_url_text(playlist_url) or "").splitlines()
    return [urllib.parse.urljoin(playlist_url, line) for line in lines if line and not line.startswith("#")]


def run_case():
    encode_source("in.ts")
    venue = Relay("venue")
    edge = Relay("edge", [venue]).wait_until_ready()
    old_gateway, new_gateway = (Gateway(name, [venue], ["--drain-timeout", "10s"]) for name in ("old", "new"))
    load_balancer, hls_address = Proxy(old_gateway), allocate_address()
    start_process("hls", format_moq_command(Gateway("egress", [edge]), f"export hls --listen {hls_address}"))
    start_encoder(load_balancer, "in.ts")
    time.sleep(22)

    if not has_argument("control"):
        load_balancer.target = new_gateway
        old_gateway.process.terminate()
    time.sleep(get_option("wait", 3))
    playlist_urls = list_urls(f"http://{hls_address}/{BROADCAST}/master.m3u8")
    assert playlist_urls, "the master playlist has no variant"
    statuses = [get_status(url) for url in list_urls(playlist_urls[0])]
    print("segment statuses:", statuses)
    assert statuses, "the playlist has no segment"
    return set(statuses) == {200}, f"{len(statuses) - statuses.count(200)} of {len(statuses)} listed segments failed"


run_main(run_case)
