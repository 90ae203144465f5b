"""An encoder and a viewer use the same broadcast name, which is not in Unicode NFC (M1, M10). The viewers must get frames,
or the encoder a refusal.

`control`: both use the NFC spelling.
"""
import time
import unicodedata
from pathlib import Path

from gateway_helpers import Camera, MoqClient, has_argument, poll_until, run_main, start_two_sites


def run_case():
    name = unicodedata.normalize("NFC" if has_argument("control") else "NFD", "liga/m\u00e1laga.hang")
    venue, edge = start_two_sites()
    encoder = MoqClient(venue, "publisher")
    Camera(encoder, broadcast=name)
    time.sleep(1)
    viewers = [MoqClient(gateway) for gateway in (venue, edge)]
    for viewer in viewers:
        viewer.request_track("video", name)
    has_frames = poll_until(lambda: all(viewer.get_payloads(1) for viewer in viewers), 8)
    for client in (encoder, *viewers):
        print(ascii([event for event in client.events if event["event"] not in ("group", "frame", "group_end")]))
    is_refused = "malformed_path" in Path("gateway-venue.log").read_text()
    frame_counts = [len(viewer.get_payloads(1)) for viewer in viewers]
    return has_frames or is_refused and not has_argument("control"), f"frames by viewer: {frame_counts}; refused: {is_refused}"


run_main(run_case)
