"""B8, G1, G3, M6: a short break on the viewer's side must lose no frame and cause no switch, even if there is a backup.

The main and the backup encoder are healthy throughout, on one gateway of relay `venue`. The viewer's gateway is on `edge`.
`fault=restart` kills `edge` and starts it again after `outage` seconds, `fault=drain` does so with SIGTERM, `fault=link`
cuts the link between the relays, and `fault=gateway_link` that between the viewer's gateway and `edge`.
`redundant` adds a second path and a fallback relay. `control` has the same fault and no backup.
"""

import re
import signal
import time

from gateway_helpers import (
    BINARY,
    BROADCAST,
    Exporter,
    Gateway,
    JsonProcess,
    MoqClient,
    Proxy,
    Relay,
    encode_source,
    format_ranges,
    get_option,
    get_url_text,
    has_argument,
    run_main,
    start_encoder,
    wait_until,
)


def run_case():
    main_source, backup_source = encode_source("main.ts", 1, 50), encode_source("backup.ts", 2, 50)
    venue = Relay("venue")
    relay_link = Proxy(venue)
    spare_relays = [Relay("spare", [venue], ["--transit-cost=10"])] if has_argument("redundant") else []
    edge = Relay("edge", [relay_link, *spare_relays]).wait_until_ready()
    gateway_link = Proxy(edge)
    ingest, egress = Gateway("ingest", [venue]), Gateway("egress", [gateway_link, *spare_relays])
    start_encoder(ingest, "main.ts", "?source_priority=200")
    time.sleep(1)
    if not has_argument("control"):
        start_encoder(ingest, "backup.ts", "?source_priority=100")
    time.sleep(2)

    fault, outage_s, round_count, failure_count = get_option("fault", "link"), get_option("outage", 2.5), 3, 0
    relay_list = ",".join(relay.address for relay in (gateway_link, *spare_relays))
    native_viewer = JsonProcess("sub", [BINARY, "sub", "--json", "--relay", relay_list, f"/{BROADCAST}/0.avc3"])
    for _ in range(round_count):
        viewer, observer = Exporter(egress, "--max-age 10s"), MoqClient(egress)
        wait_until(lambda: viewer.get_indexes(main_source), "a frame of the main encoder")
        time.sleep(2)
        if fault in ("restart", "drain"):
            edge.stop_server(signal.SIGKILL if fault == "restart" else signal.SIGTERM)
            time.sleep(outage_s)
            edge.start_server()
        else:
            link = relay_link if fault == "link" else gateway_link
            link.is_cut = True
            time.sleep(outage_s)
            link.is_cut = False
        time.sleep(6)
        exit_code, retraction_count = viewer.process.poll(), len(observer.get_events("retracted"))
        print(f"`moq export` exit code {exit_code}, {retraction_count} retractions, main frames "
              f"{format_ranges(viewer.get_indexes(main_source))}, backup frames {format_ranges(viewer.get_indexes(backup_source))}")
        failure_count += exit_code is not None or retraction_count > 0
        viewer.process.kill()
    native_count = len(native_viewer.get_events("track_ended") + native_viewer.get_events("gap"))
    metrics = get_url_text(f"http://{egress.admin_address}/metrics")
    print(re.findall(r"^trackmesh_gateway_source_switches_total.*", metrics, re.MULTILINE))
    return failure_count == 0, f"{failure_count} of {round_count} breaks of {outage_s} s retracted the broadcast; `sub` had {native_count} ends or gaps"


run_main(run_case)
