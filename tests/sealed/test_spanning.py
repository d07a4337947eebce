"""Each shard's node cuts its own cells, and the tiles join into what one node would give."""

import numpy as np
import pytest

from cubelake import kernel, sealed
from cubelake.kernel import sheets
from cubelake.model.slices import COUNT, rows_of, table_of
from cubelake.node.calls import Read
from tests.kernel.fields import decoded
from tests.properties import ROUNDS
from tests.sealed.test_exact import days
from tests.sealed.volumes import Site

RANGES = np.array([[3, 40], [700, 1650], [3000, 3072]])


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    distinct = list(days(23).values())
    fields = {(c, at): distinct[(at + c) % 23] for c in range(3) for at in range(300)}
    return Site(tmp_path_factory.mktemp("site"), fields, sealed.Code(4, 2))


def tiles_of(site, addresses, shards):
    tiles = []
    for own in shards:
        site.hold(own)
        call = Read("values", b"", shards=(own, *(n for n in shards if n != own)))
        how = sheets.Cutting(skipped_shards=call.skipped_shards())
        parts = site.serve(sealed.values, addresses, RANGES, how).parts
        tiles += [(bytes(part.buffers[0]), part.spans) for part in parts]
    return tiles


@pytest.mark.parametrize("shards", [(0, 1, 2, 3), (1, 3), (2,), (0, 2, 5)])
def test_any_choice_of_shards_makes_the_whole(site, shards):
    addresses = [(c, at) for c in (2, 0, 1) for at in range(7 * c, 300, c + 1)]
    [(pieces, spans)] = kernel.join_tiles(tiles_of(site, addresses, shards))
    tile, rows = b"".join(pieces), rows_of(spans).tolist()
    assert sorted(rows) == list(range(len(addresses)))
    found = dict(zip(rows, decoded(tile, len(rows), int(np.diff(RANGES).sum())), strict=True))
    assert site.wrong_values(addresses, RANGES, found) == []


def test_only_the_chunks_that_a_cut_divides_come_from_other_nodes(site):
    site.asked.clear()
    tiles_of(site, list(site.fields), (0, 1, 2, 3))
    assert sum(map(len, site.asked)) <= 3


def test_tiles_that_make_no_whole_are_refused(site):
    tiles = tiles_of(site, list(site.fields), (0, 1, 2, 3))
    tile, spans = tiles[0]
    moved = (np.frombuffer(spans, np.int64).reshape(-1, 2) + np.array([1, 0])).tobytes()
    wrong = [[], [(tile, moved)], [tiles[0]] * 2, [(tile, spans[:-16])], [(b"", spans)]]
    wrong += [[(tile[:length], spans)] for length in range(1, len(tile), 9973)]
    for first in wrong:
        assert kernel.join_tiles(first + tiles[1:]) is None


def test_one_call_leaves_what_lies_elsewhere_and_reads_nothing_for_it(site):
    site.hold(0)
    cut = site.cut(site.fields, [[3000, 3001]])
    ((left, fields, read_bytes, _),) = cut.disks
    assert table_of(left)[:, COUNT].sum() == len(site.fields)
    assert not (cut.spans or fields or read_bytes)


@pytest.mark.parametrize("steps", [range(300), range(70, 130)], ids=["chunks", "runs"])
def test_one_call_gives_what_a_read_would(site, steps):
    site.hold(1)
    addresses, skipped = [(1, at) for at in steps], 0b1101
    served = site.serve(sealed.values, addresses, RANGES, sheets.Cutting(skipped_shards=skipped))
    cut = site.cut(addresses, RANGES, skipped)
    ((spans, [tile], _),) = served.parts
    assert (bytes(cut.tile), cut.spans) == (bytes(tile), spans)
    assert [own[:3] for own in cut.disks] == [(b"", len(steps), served.read_bytes)]


def test_joined_tiles_end_at_about_the_size_asked_for(site):
    addresses = list(site.fields)
    joined, found = kernel.join_tiles(tiles_of(site, addresses, (0, 1, 2, 3)), 1), {}
    for pieces, spans in joined:
        rows = rows_of(spans).tolist()
        values = decoded(b"".join(pieces), len(rows), int(np.diff(RANGES).sum()))
        found |= zip(rows, values, strict=True)
    assert len(joined) > 1 and sum(len(rows_of(spans)) for _, spans in joined) == len(found) == 900
    assert site.wrong_values(addresses, RANGES, found) == []


def test_a_join_copies_few_bytes(site):
    tiles = tiles_of(site, list(site.fields), (0, 1, 2, 3))
    [(pieces, _)] = kernel.join_tiles(tiles)
    borrowed = [one for one in pieces if isinstance(one, memoryview)]
    assert all(any(one.obj is tile for tile, _ in tiles) for one in borrowed)
    assert sum(map(len, borrowed)) > 0.9 * sum(map(len, pieces))


def test_damaged_tiles_are_refused_or_joined_from_their_own_bytes(site):
    """Run it under the address sanitizer too: see docs/kernel.md."""
    rng, sound = np.random.default_rng(0), tiles_of(site, list(site.fields)[::9], (0, 1, 2, 3))
    for _ in range(ROUNDS * 20):
        tiles = [[bytearray(tile), bytearray(spans)] for tile, spans in sound]
        for _ in range(rng.integers(1, 4)):
            harmed = tiles[rng.integers(len(tiles))][int(rng.random() < 0.2)]
            at = rng.integers(min(len(harmed), rng.choice([16, 600, 1 << 30])) + 1)
            harmed[at : at + rng.choice([1, 1, 1, 99])] = [rng.choice([0, 255, rng.integers(256)])]
        joined = kernel.join_tiles([(bytes(tile), bytes(spans)) for tile, spans in tiles], 50_000)
        for pieces, _ in joined or ():
            assert sum(map(len, pieces)) <= sum(len(tile) for tile, _ in tiles)
