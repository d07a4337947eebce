"""Each shard's node cuts its own cells, and the tiles join into what one node would give."""

import os

import numpy as np
import pytest

from cubelake import kernel, sealed
from cubelake.kernel import sheets
from cubelake.model.slices import rows_of, slices_at
from cubelake.node.calls import Read
from tests.kernel.fields import decoded
from tests.sealed.test_exact import days
from tests.sealed.volumes import NUMBER, Site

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
    tile, spans = kernel.join_tiles(tiles_of(site, addresses, shards))
    rows = rows_of(spans).tolist()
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


def at_once(site, addresses, ranges, most=1 << 22, skipped=0):
    slices = slices_at([(NUMBER, *address) for address in addresses]).tobytes()
    cut = sheets.cut_at_once(
        site.volumes, slices, np.array(ranges).tobytes(), skipped, sheets.Reach(most, True, True)
    )
    return None if cut.others else cut.tile, cut.spans, cut.read_bytes


def test_a_read_at_once_leaves_to_a_thread_what_is_large_or_elsewhere(site):
    site.hold(0)
    assert at_once(site, site.fields, [[5, 6]], most=1000) == (None, b"", 0)
    assert at_once(site, site.fields, [[3000, 3001]]) == (None, b"", 0)


@pytest.mark.parametrize("steps", [range(300), range(70, 130)], ids=["chunks", "runs"])
def test_a_read_at_once_gives_what_a_thread_would(site, steps):
    site.hold(1)
    addresses, skipped = [(1, at) for at in steps], 0b1101
    how = sheets.Cutting(skipped_shards=skipped)
    served = site.serve(sealed.values, addresses, RANGES, how)
    tile, spans, read_bytes = at_once(site, addresses, RANGES, skipped=skipped)
    if tile is None and not any(map(shows_cache, site.volumes.values())):
        pytest.skip("this file system cannot be asked without waiting")
    ((expected_spans, [expected], _),) = served.parts
    assert (bytes(tile), spans, read_bytes) == (bytes(expected), expected_spans, served.read_bytes)


def test_a_read_at_once_asks_a_disk_no_more_after_its_first_miss(site):
    """Each miss starts a read, which has had no turn."""
    site.hold(0)
    closed = sealed.Sealed(site.head, -1, 0, site.volumes[NUMBER].length)
    slices = slices_at([(NUMBER, 1, 100)]).tobytes()
    asked = [
        sheets.cut_at_once(
            {NUMBER: closed},
            slices,
            np.array([0, stop]).tobytes(),
            0,
            sheets.Reach(1 << 22, True, True),
        )
        for stop in (2000, 3072)
    ]
    assert asked[0][1:] == asked[1][1:] and not asked[0].spans and 0 < asked[0].read_bytes < 100


def shows_cache(volume):
    try:
        return os.preadv(volume.fd, [bytearray(1)], volume.offset, os.RWF_NOWAIT)
    except (OSError, AttributeError):
        return False
