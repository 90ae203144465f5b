"""A viewer watches two `pub` tracks of one broadcast. `replay` ends and starts again; `video` never stops (B8, G1).
`control` does not start it again. With `other`, only another viewer ever requested `replay`."""
import time

from gateway_helpers import Gateway, MoqClient, NativePublisher, Relay, format_ranges, has_argument, run_main, start_thread, wait_until


def run_case():
    relay = Relay("a").wait_until_ready()
    gateway, publisher = Gateway("gateway", [relay]), NativePublisher(relay)
    def write_video():
        for index in range(300):
            publisher.write_frame("/match/cam/video", str(index), index % 30 == 0)
            time.sleep(1 / 30)
    viewer = MoqClient(gateway)
    clip_viewer = MoqClient(gateway) if has_argument("other") else viewer
    video_id = viewer.request_track("video", "match/cam", max_age_ms=10000)
    start_thread(write_video)
    publisher.write_frame("/match/cam/replay", "clip 1", True)
    clip_id = clip_viewer.request_track("replay", "match/cam", max_age_ms=10000)
    wait_until(lambda: clip_viewer.get_payloads(clip_id), "clip 1")
    time.sleep(1.5)
    publisher.send_command("end", track="/match/cam/replay")
    time.sleep(2)
    if not has_argument("control"):
        publisher.write_frame("/match/cam/replay", "clip 2", True)
    time.sleep(8.5)
    viewer.print_notices()
    indexes = list(map(int, viewer.get_payloads(video_id)))
    return indexes == list(range(indexes[0], 300)), f"the video subscription received frames {format_ranges(indexes)} of 0-299"

run_main(run_case)
