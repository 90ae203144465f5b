"""P4: a main source and its backup are cut off for up to 16 s. Each time must have a delivered frame, or one in a gap.

Usage: random_long_cuts.py [seed=N]

Each path has its own pair of sources. A source writes during its cuts, so only its stalls leave it without frames.
"""

import random
import time

from common import History, Proxy, Publisher, Subscriber, run_case, start_thread
from confirmation_helpers import get_option

SEED, IS_SYMMETRIC = get_option("seed", 1), get_option("symmetric", 0)


def check_cuts(mesh):
    origin, edge = mesh.start_relays("ab")
    subscriber, threads, logs = Subscriber(mesh, [edge], "/match"), [], {}

    def run_source(track, is_main, group_frames, generator):
        uplink = Proxy(mesh, origin.address, generator.choice([0, 0, 60]))
        encoder = Publisher(mesh, [uplink], 10, ["--source-priority", "200" if is_main else "100"])
        time.sleep(0.5)
        publication = encoder.start_track(track, group_frames, 16)
        time.sleep(2 if is_main else generator.uniform(3, 6))
        while time.monotonic() < mesh.start_s + 28:
            action = generator.choice(["freeze", "freeze", "cut"] if is_main or IS_SYMMETRIC else ["cut"])
            duration_s = generator.choice([generator.uniform(1, 8), generator.uniform(*((1, 4) if IS_SYMMETRIC else (11, 16)))])
            logs.setdefault(track, []).append(f"#{publication.id} {action} {time.monotonic() - mesh.start_s:.2f}+{duration_s:.2f}")
            uplink.cut_link() if action == "cut" else encoder.suspend_track(track)
            time.sleep(duration_s)
            uplink.heal_link()
            with encoder.lock:
                encoder.open_publications[track] = publication
            time.sleep(generator.uniform(3, 7))

    for index in range(6):
        for is_main in (True, False):
            threads.append(start_thread(run_source, f"/match/cam{index}", is_main, (1, 5, 20)[index % 3],
                                        random.Random(f"{SEED} {index} {is_main}")))
    for thread in threads:
        thread.join()
    end_s = time.monotonic()
    time.sleep(3)
    history, failures = History(subscriber, mesh.publications), []
    for track, log in sorted(logs.items()):
        publications = [publication for publication in mesh.publications if publication.track == track]
        covered = []
        for publication in publications:
            gaps = subscriber.get_notices("gap", epoch=history.epochs.get(publication.id))
            covered += [sent_s for index, sent_s in enumerate(publication.frame_times) if index in history.delivered[publication.id]
                        or any(gap["first_group"] <= index // publication.group_frames <= gap["last_group"] for gap in gaps)]
        missing = sorted(sent_s - mesh.start_s for publication in publications for sent_s in publication.frame_times
                         if sent_s < end_s and min(abs(sent_s - other) for other in covered) > 0.45)
        if missing:
            failures.append(track)
            print(track, log, f"{len(missing)} missing {missing[0]:.2f}..{missing[-1]:.2f}",
                  [(p.id, history.epochs.get(p.id, "")[-4:], round(p.frame_times[0] - mesh.start_s, 2), p.group_frames) for p in publications])
            for e in subscriber.notices:
                if e.get("track") == track:
                    print(f"  {e['time_s'] - mesh.start_s:.1f}", e["event"], e["epoch"][-4:], *(e[k] for k in ("group", "frame", "first_group", "last_group", "reason") if k in e), end=";")
            print()
    return not failures and not history.errors and subscriber.process.poll() is None, f"{failures} {history.errors[:2]}"


run_case(check_cuts)
