"""C9, C11: the main encoder dies with its origin 2 s after a backup has started. All its tracks must switch together.

Usage: young_backup.py [age_s=2] [control]

With `control`, the backup has run for 8 s.
"""

import time

from common import IS_CONTROL, Publisher, Subscriber, run_case
from confirmation_helpers import get_option

CATALOG, VIDEO = "/match/catalog", "/match/video"


def start_encoder(mesh, relay, priority):
    publisher = Publisher(mesh, [relay], flags=["--source-priority", str(priority)])
    with publisher.lock:
        publisher.start_track(CATALOG)
        catalog = publisher.suspend_track(CATALOG)
    return publisher, catalog, publisher.start_track(VIDEO)


def check_switch(mesh):
    origin, backup_origin, edge = mesh.start_relays("ae", "be", "ab")
    subscriber = Subscriber(mesh, [edge], "/match")
    main, *_ = start_encoder(mesh, origin, 200)
    time.sleep(8)
    _, catalog, video = start_encoder(mesh, backup_origin, 100)
    time.sleep(8 if IS_CONTROL else get_option("age_s", 2.0))
    origin.kill_process()
    main.kill_process()
    crash_s = time.monotonic()
    time.sleep(12)
    subscriber.print_notices()
    catalog_s, video_s = (next(event["time_s"] for event in subscriber.events if event.get("publication_id") == publication.id) - crash_s
                          for publication in (catalog, video))
    return catalog_s < video_s + 1, f"the backup's video starts after {video_s:.1f} s, and its catalog after {catalog_s:.1f} s"


run_case(check_switch)
