"""An encoder that connects leaves a `pub` track of its broadcast running, if it does not have that track (B8, M12).

Usage: encoder_displaces_listed_track.py [control]

`pub` writes the track `scores` in a camera's broadcast. Then the camera's encoder connects. It accepts a subscription to `scores`,
as an encoder that serves any name does, and sends nothing on it. `control` puts `scores` in another broadcast.
"""

import time

from gateway_helpers import BINARY, BROADCAST, Gateway, JsonProcess, NativePublisher, Relay, has_argument, run_main, start_thread
from secured import Encoder


def run_case():
    relay = Relay("relay").wait_until_ready()
    gateway, publisher = Gateway("gateway", [relay]), NativePublisher(relay)
    track, sent = "/match/other/scores" if has_argument("control") else f"/{BROADCAST}/scores", []
    subscriber = JsonProcess("sub", [BINARY, "sub", "--relay", relay.address, "--json", track])
    time.sleep(1)

    def write_frames():
        for index in range(70):
            publisher.write_frame(track, str(index), True)
            sent.append(index)
            time.sleep(0.1)

    start_thread(write_frames)
    time.sleep(2)
    Encoder(gateway.address, BROADCAST).served_names.add("scores")
    time.sleep(6.5)
    epoch = subscriber.get_events("track_started")[0]["epoch"]
    count, reasons = len(subscriber.get_events("frame", epoch=epoch)), [event["reason"] for event in subscriber.get_events("track_ended")]
    return count == len(sent) and not reasons, f"{count} of {len(sent)} frames of `pub`; ends: {reasons}"


run_main(run_case)
