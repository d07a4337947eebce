"""What version 1 wrote stays readable. A new version gets a file of its own."""

from pathlib import Path

import numpy as np
import xxhash

from cubelake import grib, kernel, sealed
from cubelake.kernel.sheets import Cutting
from cubelake.model.slices import rows_of

STORED = np.load(Path(__file__).with_name("sealed-1.npz"))
CODE, LOST = sealed.Code(4, 2), (0, 2)


def served(read, slices, *more):
    left = {n: STORED["shards"][n].tobytes() for n in range(6) if n not in LOST}
    body = b"".join(CODE.rebuild(left, n) for n in range(4))
    volumes = {0: sealed.Sealed(STORED["head"].tobytes())}
    task = read(volumes, volumes[0].slices(0) if slices is None else np.array([slices]), *more)
    return sealed.run(task, lambda wants: b"".join(body[a : a + n] for _, a, n, _ in wants)).parts


def decoded(parts, cells):
    (part,) = parts
    out = np.empty((len(rows_of(part.spans)), cells))
    kernel.decode_tile(part.buffers[0], out, [0, len(out)])
    return out


def test_the_messages_and_their_values_come_back():
    (part,) = served(sealed.messages, None)
    assert b"".join(map(xxhash.xxh3_128_digest, part.buffers)) == STORED["digests"].tobytes()
    addresses = [
        (c, p + i)
        for _, c, p, n, *_ in sealed.Sealed(STORED["head"].data).slices(0)
        for i in range(n)
    ]
    for address, message in zip(addresses, part.buffers, strict=True):
        expected = grib.decode(message)
        parts = served(sealed.values, [0, *address, 1, 1, 0], np.array([[0, len(expected)]]))
        assert decoded(parts, len(expected)).tobytes() == expected.tobytes()


def test_the_block_sums_come_back():
    for plane, expected in enumerate(STORED["sums"], 1):
        parts = served(sealed.values, [0, 9, 0, 1, 1, 0], np.array([[0, 64]]), Cutting(plane))
        assert decoded(parts, 64)[0].tolist() == expected.tolist()


def test_parity_is_worked_out_as_it_was():
    shards = [shard.tobytes() for shard in STORED["shards"]]
    assert CODE.parity(shards[:4]) == shards[4:]
