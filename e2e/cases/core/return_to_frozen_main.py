"""While the main source is frozen, a pause of the backup switches subscribers back to the main, and loses the backup's next frames.

Usage: return_to_frozen_main.py [control] [bursts | break]
With `control`, the main source is killed instead of frozen. With `bursts`, the backup is an event feed that alternates bursts and pauses.
With `break`, the backup never pauses, and its access link is cut for 3 s.
"""
import sys
import time

from common import History, Proxy, Publisher, Subscriber, run_case


def check_backup_delivery(mesh):
    main_origin, backup_origin, edge = mesh.start_relays("ca", "cb")
    subscriber = Subscriber(mesh, [edge], "/league")
    track = "/league/match-1/cam-1/720p"
    has_bursts = "bursts" in sys.argv
    # This thread writes every frame.
    main = Publisher(mesh, [main_origin], fps=0.001, flags=["--source-priority", "200"])
    access_link = Proxy(mesh, backup_origin.address)
    backup = Publisher(mesh, [access_link], fps=0.001, flags=["--source-priority", "100"])
    sources = [(publisher, publisher.start_track(track, 1 if has_bursts else 30)) for publisher in (main, backup)]
    publication = sources[1][1]

    def write_frames(active_sources, frame_count):
        for _ in range(frame_count):
            time.sleep(1 / 30)
            for publisher, active_publication in active_sources:
                publisher.write_frame(active_publication)

    write_frames(sources, 90)
    if "control" in sys.argv:
        main.kill_process()
    write_frames(sources[1:], 120)
    first_index = len(publication.frame_times)
    assert History(subscriber, [publication]).delivered[publication.id], "the backup is not on air"
    for _ in range(10 if has_bursts else 3):
        if "break" in sys.argv:
            access_link.cut_link()
            write_frames(sources[1:], 90)
            access_link.heal_link()
        else:
            time.sleep(1.2)
        write_frames(sources[1:], 15 if has_bursts else 100)
    time.sleep(0.3)
    last_index = len(publication.frame_times)
    write_frames(sources[1:], 90)
    backup.close_input()
    status = backup.process.wait(20)
    subscriber.wait_until_idle(1)
    subscriber.print_notices()
    missing = set(range(first_index, last_index)) - History(subscriber, [publication]).delivered[publication.id]
    return not missing, (f"{len(missing)} of {last_index - first_index} frames of the only sending source lost, "
                         f"pub status {status}, {dict(subscriber.count_notices())}")


run_case(check_backup_delivery)
