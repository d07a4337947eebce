"""One node's read over more volumes than it keeps open, or extracts from at once."""

import numpy as np

from cubelake import kernel
from cubelake.model.slices import expand, table_of
from cubelake.node import table
from cubelake.node.calls import Read
from cubelake.node.copies.volume import volume_files
from cubelake.node.storage import recent
from cubelake.node.storage.disk import Disk
from cubelake.node.storage.recent import Recent
from tests.kernel.fields import cut
from tests.node.bench import read_alone, varied_fields

RANGES = np.array([[3, 40], [500, 501]])


def test_values_are_exact_and_what_is_absent_or_damaged_is_handed_back(tmp_path, monkeypatch):
    monkeypatch.setattr(recent, "FEWEST", 4)
    monkeypatch.setattr(recent, "MOST", 4)
    rng, disk, absent, damaged = np.random.default_rng(0), Disk(tmp_path, None), 70, 100
    fields = dict(enumerate(varied_fields(rng, 140), 1))
    for number in fields.keys() - {absent}:
        message = fields[number].message
        index = kernel.build_index(message, fields[number].packing)
        checks = table.checks(table.digest(message), index)
        entry = (0, 0, 0, len(message), len(index), kernel.seal(index), *checks)
        disk.append(number, np.array([entry]), memoryview(message + index))
    volume_files(disk.folder, damaged)[0].write_bytes(b"")

    order = rng.permutation(list(fields)).tolist()
    slices = np.array([(number, 0, 0, 1, 1, row) for row, number in enumerate(order)])
    reply = read_alone(disk, Read("values", slices.tobytes(), RANGES.tobytes()))
    values = np.full((len(order), 38), -1.0)
    expected = np.array([cut(fields[number].values, RANGES) for number in order])
    lacking = [order.index(absent), order.index(damaged)]
    expected[lacking] = -1
    for tile, body in zip(reply.value.tiles, reply.buffers, strict=True):
        kernel.decode_tile(body, values, table_of(tile.spans, 2))
    assert values.tobytes() == expected.tobytes()
    handed_back = expand(table_of(reply.value.lacking))
    assert (handed_back.volume.tolist(), handed_back.row.tolist()) == ([absent, damaged], lacking)
    assert list(disk.damage) == [damaged]


def test_large_things_stay_open_in_smaller_numbers_and_use_renews_them(monkeypatch):
    monkeypatch.setattr(recent, "FEWEST", 2)
    monkeypatch.setattr(recent, "BUDGET", 10)
    kept = Recent()
    for key in range(12):
        kept.put(key, "small", 1)
        kept.use(0)
    assert [key for key in range(12) if key not in kept] == [1, 2]
    kept.put("large", "large", 100)
    assert [key for key in (*range(12), "large") if key in kept] == [0, "large"]
