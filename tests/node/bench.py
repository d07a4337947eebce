"""One node's disk, driven without a process or a clock."""

import contextvars
from types import SimpleNamespace

import numpy as np
import pytest

from cubelake import kernel
from cubelake.config import Settings
from cubelake.model.slices import rows_of, table_of
from cubelake.node import table
from cubelake.node.calls import Read
from cubelake.node.reads.cutting import Cutter
from cubelake.node.reads.reading import Reading
from cubelake.node.storage.disk import Disk
from cubelake.node.storage.removal import Remover
from cubelake.scheduling.disk_queue import DiskQueue, disk_user
from tests.kernel.fields import cut, decode_by_both, encode, patchwork, with_holes

VOLUME = 7
CELLS = 1003  # the last strip is not whole


def read_alone(disk, call):
    """A read that needs no other node."""
    with pytest.raises(StopIteration) as stop:
        next(Reading(disk, call).steps())
    return stop.value.value


def varied_fields(rng, count, cells=CELLS):
    """Every width, both packings and editions, bitmaps and constant fields."""
    fields = []
    for _ in range(count):
        bits = int(rng.choice([rng.integers(1, 33), 16, 24, 32]))
        decimal = int(rng.choice([0, 0, -2, 2])) if bits < 32 else 0
        values = (patchwork(rng, cells, bits) + rng.integers(-300, 300)) / 10.0**decimal
        if rng.random() < 0.1:
            values[:] = values[0]
        if rng.random() < 0.3:
            values = with_holes(rng, values)
        options = rng.choice([{"edition": 1}, {}, {"ccsds": (14, 32, 128)}])
        fields.append(encode(values, bits=bits, decimal=decimal, **options))
    return fields


class Bench:
    def __init__(self, folder, capacity=None, memory=None):
        self.disk = Disk(folder, capacity, field_memory=memory)
        self.held = {}

    def append(self, fields, first=0, column=0):
        rows, body = [], []
        for position, field in enumerate(fields, first):
            index = kernel.build_index(field.message, field.packing)
            checks = table.checks(table.digest(field.message), index)
            sizes = len(field.message), len(index)
            rows.append((column, position, 0, *sizes, kernel.seal(index), *checks))
            body += [field.message, index]
            self.held[column, position] = field
        self.disk.append(VOLUME, np.array(rows), memoryview(b"".join(body)))

    def release(self, first, count):
        volume = self.disk.volume(VOLUME)
        entries = volume.look_up(np.array([[VOLUME, 0, first, count, 1, 0]]))
        Remover(self.disk, Settings()).release_fields(volume, entries, unused_too=True)
        for position in range(first, first + count):
            self.held.pop((0, position), None)

    def check(self, ranges, first, count, stride=1, column=0, request=""):
        """Asserts ecCodes' bytes for all held fields."""
        ranges = np.array(ranges)
        piece = np.array([VOLUME, column, first, count, stride, 0])
        call = Read("values", piece.tobytes(), ranges.tobytes(), request=request)
        reply, queue = read_alone(self.disk, call), DiskQueue()
        if user := disk_user.get():
            queue = user.queue
        part = SimpleNamespace(disk=self.disk, queue=queue)
        short, left, _ = contextvars.copy_context().run(
            Cutter(in_turns=True).cut, call, [part], [call.slices]
        )
        assert short.value.tiles == reply.value.tiles and short.buffers == reply.buffers
        assert left == [reply.value.lacking]
        values = np.full((count, int(np.diff(ranges).sum())), -1.0)
        expected = values.copy()
        for tile, body in zip(reply.value.tiles, reply.buffers, strict=True):
            decode_by_both(body, values, table_of(tile.spans, 2))
        rows = [r for r in range(count) if (column, first + r * stride) in self.held]
        for row in rows:
            expected[row] = cut(self.held[column, first + row * stride].values, ranges)
        assert sorted(rows_of(b"".join(tile.spans for tile in reply.value.tiles))) == rows
        assert table_of(reply.value.lacking)[:, 3].sum() == count - len(rows)
        assert values.tobytes() == expected.tobytes()
