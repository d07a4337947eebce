"""Batches alone over the wire, without TLS or disks.

In site2: serve PORT [once]. In site1: small PORT, or full PORT MIB_OF_WINDOW.
"""

import asyncio
import sys
import time

import numpy as np
import uvloop

from cubelake.transport import Call, Credentials, Peer, Reply, Server, server

ROLE, PORT, OPTIONS = sys.argv[1], int(sys.argv[2]), sys.argv[3:]
KEY, BODY = Credentials(b"secret"), memoryview(bytes(4 << 20))


class Batch(Call[None]):
    size: int


async def serve():
    async def batch(call, _):
        return Reply(None, [BODY[: call.size]])

    if OPTIONS:
        server.LATER_TRAILERS = 0
    await Server("a", KEY, {Batch: batch}).start("10.9.0.2", PORT, distant=True)
    await asyncio.sleep(70)


async def ask(lines, size, window, times):
    peer = Peer("a", "10.9.0.2", PORT, KEY, lines=lines, distant=True, window=window)
    peer.warm()
    await asyncio.sleep(6)
    waits, filler = [], peer.received
    for _ in range(times):
        began = time.monotonic()
        await asyncio.gather(*(peer.call(Batch(size)) for _ in range(lines)))
        waits.append(time.monotonic() - began)
        await asyncio.sleep(0.1)
    peer.close()
    return waits, filler


async def small():
    runs = await asyncio.gather(*(ask(4, 1_500_000, 2 << 20, 150) for _ in range(24)))
    waits = np.concatenate([waits for waits, _ in runs])
    print(PORT, np.percentile(waits, [50, 99, 99.9]).round(3), (waits > 0.33).sum(), "over 0.33 s")


async def full():
    for _ in range(5):
        waits, filler = await ask(14, 3_100_000, int(float(OPTIONS[0]) * 2**20), 4)
        print(OPTIONS, np.round(waits, 2), filler // 10**6, "MB of filler")


uvloop.run(globals()[ROLE]())
