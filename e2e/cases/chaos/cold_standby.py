"""B8, C9, C13, G6: a main encoder dies with its origin, and a standby encoder starts 1.5 s later at another origin.

Usage: cold_standby.py [stop=kill|drain|pause] [max_lag=500ms] [bytes=200] [group=30] [rtt=20] [tracks=1] [delay_s=1.5]
"""

import signal
import time

from common import History, Publisher, Subscriber, run_case
from confirmation_helpers import get_option


def check_standby(mesh):
    for name in ("ah", "bh", "eh"):
        mesh.add_link(name, rtt_ms=get_option("rtt", 20))
    origin, standby_origin, edge, _ = mesh.start_relays()
    max_lag = get_option("max_lag", "")
    subscriber = Subscriber(mesh, [edge], "/match", *["--max-lag", max_lag] * bool(max_lag))

    def start_encoder(relay):
        publisher = Publisher(mesh, [relay])
        return publisher, [publisher.start_track(f"/match/{index}", get_option("group", 30), get_option("bytes", 200))
                           for index in range(get_option("tracks", 1))]

    main, _ = start_encoder(origin)
    time.sleep(3)
    main.kill_process()
    time.sleep(get_option("origin_delay_s", 0.0))
    origin.process.send_signal({"kill": signal.SIGKILL, "drain": signal.SIGTERM, "pause": signal.SIGSTOP}[get_option("stop", "kill")])
    time.sleep(get_option("delay_s", 1.5))
    standby, publications = start_encoder(standby_origin)
    time.sleep(get_option("run_s", 14))
    standby.end_tracks()
    subscriber.wait_until_idle(get_option("idle_s", 3))
    subscriber.print_notices(track="/match/0")
    history = History(subscriber, publications)
    return history.is_lossless() and (not max_lag or history.max_delay_s < 5), history.format_summary()


run_case(check_standby)
