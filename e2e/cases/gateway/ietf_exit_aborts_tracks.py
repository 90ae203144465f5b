"""B11: the viewers of an encoder that has reached the end of its input get a clean end.

`count` (60) runs of `ffmpeg | moq import ts` on moq-transport each play 2 s to their own `moq export ts`, 10 at a time.
`control` uses moq-lite for the encoders.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from gateway_helpers import (
    Exporter,
    Gateway,
    Relay,
    encode_source,
    get_option,
    has_argument,
    poll_until,
    run_main,
    start_encoder,
)


def run_case():
    encode_source("source.ts", duration_s=2)
    gateway = Gateway("gateway", [Relay("relay").wait_until_ready()])
    flags = f"--connect-version {'moq-lite-06' if has_argument('control') else 'moq-transport-22'}"

    def play_broadcast(index):
        exporter = Exporter(gateway, "--max-age 5s", f"cam-{index}.hang")
        time.sleep(0.5)
        start_encoder(gateway, "source.ts", broadcast=f"cam-{index}.hang", flags=flags)
        poll_until(lambda: exporter.process.poll() is not None, 20)
        return exporter.process.poll()

    with ThreadPoolExecutor(10) as executor:
        statuses = list(executor.map(play_broadcast, range(get_option("count", 60))))
    return set(statuses) == {0}, f"{len(statuses) - statuses.count(0)} of {len(statuses)} exporters have no clean end"


run_main(run_case)
