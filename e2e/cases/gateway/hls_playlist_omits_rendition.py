"""The first `master.m3u8` of `moq export hls` must list every rendition. Many audio tracks and players widen the race.

For `duration` seconds, each new export gets simultaneous requests. `control` checks a further one, 1 s later.
"""
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from gateway_helpers import (
    BROADCAST,
    Gateway,
    Relay,
    allocate_address,
    encode_source,
    format_moq_command,
    get_option,
    get_url_text,
    has_argument,
    poll_until,
    run_main,
    split_address,
    start_process,
)

AUDIO_COUNT = 24
PLAYER_COUNT = 8


def count_audio_renditions(address):
    """Return None if the request fails."""
    playlist = get_url_text(f"http://{address}/{BROADCAST}/master.m3u8")
    return playlist.count("TYPE=AUDIO") if playlist and "EXT-X-STREAM-INF" in playlist else None


def is_listening(address):
    with socket.socket() as client:
        return client.connect_ex(split_address(address)) == 0


def count_first_renditions(gateway, address):
    """Return the number of audio renditions in each answer to a new export's first requests."""
    export = start_process("export", format_moq_command(gateway, f"export hls --listen {address}"))
    poll_until(lambda: is_listening(address), 15)
    with ThreadPoolExecutor(PLAYER_COUNT) as executor:
        counts = list(executor.map(count_audio_renditions, [address] * PLAYER_COUNT))
    if has_argument("control"):
        time.sleep(1)
        counts = [count_audio_renditions(address)]
    export.kill()
    export.wait()
    return [count for count in counts if count is not None]


def run_case():
    encode_source("in.ts", duration_s=10)
    gateway = Gateway("gateway", [Relay("relay").wait_until_ready()])
    maps = "-map 0:v" + " -map 0:a" * AUDIO_COUNT
    command = f"ffmpeg -nostdin -v error -re -stream_loop -1 -i in.ts {maps} -c copy -flush_packets 1 -f mpegts -pes_payload_size 0 -"
    playback = start_process("ffmpeg", command.split(), stdout=subprocess.PIPE)
    start_process("import", format_moq_command(gateway, "import ts"), playback.stdout)
    time.sleep(4)
    address, counts, deadline_s = allocate_address(), [], time.monotonic() + get_option("duration", 30)
    while not counts or time.monotonic() < deadline_s and min(counts) == AUDIO_COUNT:
        counts += count_first_renditions(gateway, address)
    return min(counts) == AUDIO_COUNT, f"each of {len(counts)} playlists has at least {min(counts)} of {AUDIO_COUNT} audio renditions"


run_main(run_case)
