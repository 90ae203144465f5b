"""M8, M6, G7, C8: a drain of the gateway of an encoder that is off air must not change what viewers get.

Two `moq import ts` encoders have the default priority, so the later one is on air. The gateway of the earlier one drains,
and that encoder moves to another gateway. `control` has no drain.
"""

import time

from gateway_helpers import Exporter, Gateway, Proxy, Relay, encode_source, has_argument, run_main, start_encoder


def run_case():
    earlier_source, later_source = encode_source("earlier.ts", 1, 40), encode_source("later.ts", 2, 40)
    relay = Relay("a").wait_until_ready()
    old_gateway, new_gateway, other_gateway = (Gateway(name, [relay], ["--drain-timeout", "10s"]) for name in ("old", "new", "other"))
    load_balancer = Proxy(old_gateway)
    start_encoder(load_balancer, "earlier.ts")
    time.sleep(3)
    start_encoder(other_gateway, "later.ts")
    time.sleep(4)
    viewer = Exporter(other_gateway)
    time.sleep(3)
    assert viewer.get_indexes(later_source) and viewer.process.poll() is None, "the later encoder is not on air"

    if not has_argument("control"):
        load_balancer.target = new_gateway
        old_gateway.process.terminate()
    time.sleep(13)
    new_viewer = Exporter(other_gateway)
    time.sleep(3)
    earlier_count, later_count = (len(new_viewer.get_indexes(source)) for source in (earlier_source, later_source))
    exit_code = viewer.process.poll()
    figure = f"the viewer's exit code is {exit_code}; a new viewer got {later_count} frames of the later encoder and {earlier_count} of the earlier"
    return exit_code is None and later_count > 0 and earlier_count == 0, figure


run_main(run_case)
