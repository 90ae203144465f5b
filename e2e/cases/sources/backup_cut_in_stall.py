"""P4, C10: each frame that a cut-off backup wrote during the main source's stall must arrive, or be in a gap.

Usage: backup_cut_in_stall.py [case=on_air|held] [control]

on_air: the main source stalls for 8 s. The backup is cut off 1.5 s into that, until 1 s after its end. A second stall
returns it to the air. held: the backup has been on air, and is cut off from 5.5 s before a stall of 6.5 s until its end.
With `control` the backup's link heals 2 s before the end of the stall.
"""

import time

from common import IS_CONTROL, History, Proxy, Publisher, Subscriber, run_case
from confirmation_helpers import get_option, schedule_call

TRACK, GROUP_FRAMES, IS_HELD = "/match/video", 5, get_option("case", "on_air") == "held"


def check_backup(mesh):
    origin, edge = mesh.start_relays("ab")
    subscriber, uplink = Subscriber(mesh, [edge], "/match"), Proxy(mesh, origin.address)
    encoder = Publisher(mesh, [origin], 10, ["--source-priority", "200"])
    main = encoder.start_track(TRACK, GROUP_FRAMES, 16)
    time.sleep(0.5)
    backup = Publisher(mesh, [uplink], 10, ["--source-priority", "100"]).start_track(TRACK, GROUP_FRAMES, 16)
    time.sleep(2)

    def stall_main(duration_s):
        encoder.suspend_track(TRACK)
        first_index = len(backup.frame_times)
        time.sleep(duration_s)
        with encoder.lock:
            encoder.open_publications[TRACK] = main
        return set(range(first_index + 2, len(backup.frame_times) - 2))

    stall_s = 6.5 if IS_HELD else 8
    if IS_HELD:
        stall_main(1.5)
        time.sleep(3)
        uplink.cut_link()
        time.sleep(get_option("before_s", 5.5))
    else:
        schedule_call(1.5, uplink.cut_link)
    schedule_call(stall_s + (-2 if IS_CONTROL else 0 if IS_HELD else 1), uplink.heal_link)
    expected = stall_main(stall_s)
    time.sleep(4)
    stall_main(2)
    time.sleep(3)
    subscriber.print_notices()
    history = History(subscriber, [backup])
    gaps = subscriber.get_notices("gap", epoch=history.epochs[backup.id])
    silent = sorted(index for index in expected - history.delivered[backup.id]
                    if not any(gap["first_group"] <= index // GROUP_FRAMES <= gap["last_group"] for gap in gaps))
    groups = sorted({index // GROUP_FRAMES for index in silent})
    return not silent, f"{len(silent)} of the backup's {len(expected)} frames in the stall have no delivery and no gap, in groups {groups}"


run_case(check_backup)
