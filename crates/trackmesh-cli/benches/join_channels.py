#!/usr/bin/env python3
"""Prototype: carries joins outside a link's main stream. Usage: join_channels.py LOSS_PERCENT

A join is a 64 B request and a 3,000 B reply, which is half a group. All designs run together.
"""

import asyncio
import sys
import time

from packet_loss import ADDRESSES, DRAIN_SECONDS, EDIT_RATE, Testbed, summarise_milliseconds

REQUEST_BYTES, REPLY_BYTES, PORT, SECONDS = 64, 3000, 5000, 120
# Connections, and copies of each join. In a pool, as on QUIC streams, no join waits behind another.
DESIGNS = {"second connection": (1, 1), "pool": (16, 1), "two connections, sent on both": (2, 2), "pool, sent twice": (32, 2)}


async def serve_joins():
    async def reply_to_requests(reader, writer):
        while await reader.readexactly(REQUEST_BYTES):
            writer.write(bytes(REPLY_BYTES))

    await (await asyncio.start_server(reply_to_requests, ADDRESSES["origin"], PORT)).serve_forever()


async def measure_design(name, connection_count, copy_count):
    connections = await asyncio.gather(*(asyncio.open_connection(ADDRESSES["origin"], PORT) for _ in range(connection_count)))
    queues, waits = [[] for _ in connections], {}

    async def read_replies(reader, queue):
        while await reader.readexactly(REPLY_BYTES):
            request_time = queue.pop(0)
            waits[request_time] = min(waits[request_time], time.monotonic() - request_time)

    tasks = [asyncio.create_task(read_replies(reader, queue)) for (reader, _), queue in zip(connections, queues)]
    start = time.monotonic()
    for index in range(SECONDS * EDIT_RATE):
        request_time = start + index / EDIT_RATE
        await asyncio.sleep(request_time - time.monotonic())
        waits[request_time] = SECONDS
        for copy_index in range(index * copy_count, (index + 1) * copy_count):
            queues[copy_index % connection_count].append(request_time)
            connections[copy_index % connection_count][1].write(bytes(REQUEST_BYTES))
    await asyncio.wait(tasks, timeout=DRAIN_SECONDS)
    print(name, summarise_milliseconds(waits.values()))


async def measure_designs():
    await asyncio.gather(*(measure_design(name, *design) for name, design in DESIGNS.items()))


if sys.argv[1] in ("server", "client"):
    asyncio.run(serve_joins() if sys.argv[1] == "server" else measure_designs())
else:
    with Testbed("") as testbed:
        testbed.create_link(100, float(sys.argv[1]))
        for host in ADDRESSES:
            testbed.run_command(host, f"ip route replace 192.0.2.0/30 dev {host} congctl lock cubic")
        testbed.spawn_process("origin", f"python3 {__file__} server")
        time.sleep(1)
        print(testbed.run_command("edge", f"python3 {__file__} client"))
