"""A lane takes a reply's pieces, however they are cut on their way, and all of them or none."""

import asyncio
import random
import socket
import time

import pytest
import uvloop

from cubelake.local import LocalCluster
from cubelake.protocol.messages import PREFIX, MessageKind
from cubelake.security.sessions import TlsSocket
from cubelake.transport import Credentials, encrypted, lanes

SIZES = [0, 1, 5000, 16_367, 270_000, 600_000]


def answer(secured, replies, rng):
    secured.shake_hands()
    for messages, cut in replies:
        secured.recv_into(memoryview(bytearray(PREFIX.size)))
        wire = b"".join(PREFIX.pack(k, 0, len(h), len(b)) + h + b for k, h, b in messages)[:cut]
        while wire:
            secured.sendall(wire[: (size := rng.choice([3, PREFIX.size, 40_000, 1 << 20]))])
            time.sleep(rng.choice([0, 0, 0.002]))
            wire = wire[size:]


@pytest.mark.parametrize(("seed", "shift"), [(0, 0.0), (1, 0.001), (2, 0.1)])
def test_pieces_arrive_with_their_reply_or_the_call_fails(tmp_path, monkeypatch, seed, shift):
    monkeypatch.setattr(encrypted, "SHIFT", shift)
    tls = Credentials.of(LocalCluster(tmp_path).configure(tls=True).config, "orca-node-1").tls
    rng = random.Random(seed)

    def messages(count):
        kinds = [*[MessageKind.PIECE] * count, MessageKind.REPLY]
        return [
            (k, rng.randbytes(rng.randrange(40)), rng.randbytes(rng.choice(SIZES))) for k in kinds
        ]

    replies = [*[(messages(n % 7), None) for n in range(20)], (messages(5), -1)]

    def serve(listener):
        with listener.accept()[0] as sock:
            answer(TlsSocket(tls.answering(), sock), replies, random.Random(seed))

    async def scene(listener):
        loop, outcomes = asyncio.get_running_loop(), asyncio.Queue()
        serving = loop.run_in_executor(None, serve, listener)
        lane = lanes.CallingLane(lanes.Lanes(None))
        secured = encrypted.Encrypted(tls.calling("127.0.0.1"), lane)
        await loop.create_connection(lambda: secured, *listener.getsockname())
        await secured.shaken()
        for sent, cut in replies:
            expected = rng.choice([1, 300_000, 4 << 20])
            lane.call(b"", lambda got, pieces=(): outcomes.put_nowait((got, pieces)), expected)
            outcome, pieces = await outcomes.get()
            got = [*[(MessageKind.PIECE, *piece) for piece in pieces], outcome]
            assert got == ([None] if cut else sent)
        await serving

    with socket.create_server(("127.0.0.1", 0)) as listener:
        uvloop.run(asyncio.wait_for(scene(listener), 120))
