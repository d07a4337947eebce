"""With their aprons, the shards that a stripe's zones name cut any cells by themselves."""

from bisect import bisect_right

import numpy as np
import pytest

from cubelake import kernel, sealed
from cubelake.kernel import layers, sheets
from cubelake.model.slices import rows_of
from cubelake.node.calls import Read
from cubelake.sealed.head import WHOLE_GRID
from cubelake.sealed.write import planning
from cubelake.sealed.zones import zones_of
from tests.kernel.fields import decoded
from tests.sealed.test_cubes import GRIDS, series_on
from tests.sealed.volumes import NUMBER, Site

SHARDS = 5


class Zoned(Site):
    def __init__(self, folder, grid):
        series, self.cells = series_on(grid, 12, np.random.default_rng(0))
        depths = enumerate([300, 40, 290])
        fields = {(c, at): series[0, (at + c) % 12] for c, steps in depths for at in range(steps)}
        super().__init__(folder, fields, sealed.Code(SHARDS, 1))
        self.zones = zones_of(self.head, self.length, SHARDS)
        pairs = zip(self.shards[1:], [*self.zones.aprons, 0], strict=True)
        self.aprons = [bytes(after[:size]) for after, size in pairs]

    def across(self, addresses, start, stop):
        """The values by row, and how many shards were asked. Rows that any left are absent."""
        first, last = (cell * WHOLE_GRID // self.cells for cell in (start, stop - 1))
        shards = range(
            bisect_right(self.zones.ends, first), bisect_right(self.zones.starts, last) + 1
        )
        tiles = []
        for own in shards:
            self.hold(own, self.aprons[own])
            call = Read("values", b"", shards=(own, *(n for n in shards if n != own)))
            cut = self.cut(addresses, [start, stop], call.skipped_shards() * (len(shards) > 1))
            tiles += [(bytes(cut.tile), cut.spans)] * bool(cut.spans)
        if len(shards) > 1 and stop - start > 1:
            joined = kernel.join_tiles(tiles)
            tiles = [(b"".join(pieces), spans) for pieces, spans in joined or ()]
        found = {}
        for tile, spans in tiles:
            rows = rows_of(spans).tolist()
            assert found.keys().isdisjoint(rows)
            found |= zip(rows, decoded(tile, len(rows), stop - start), strict=True)
        assert self.wrong_values(addresses, [start, stop], found) == []
        return found, len(shards)


@pytest.fixture(autouse=True)
def few_bands(monkeypatch):
    """As a large grid's, each has several chunks."""
    monkeypatch.setattr(planning, "BANDS", 12)


@pytest.mark.parametrize("grid", GRIDS)
def test_no_point_needs_another_shards_bytes(tmp_path, grid):
    site = Zoned(tmp_path, grid)
    addresses, asked = list(site.fields), []
    for cell in [*range(0, site.cells, 29), site.cells - 1]:
        found, shards = site.across(addresses, cell, cell + 1)
        assert len(found) == len(addresses), cell
        asked.append(shards)
    assert any(site.aprons) and 1 < np.mean(asked) < 2.2


@pytest.mark.parametrize("grid", GRIDS)
def test_nor_does_an_area_unless_its_tiles_are_of_several_rows(tmp_path, form, grid):
    site, rng, whole = Zoned(tmp_path, grid), np.random.default_rng(1), []
    for _ in range(40):
        steps = range(*np.sort(rng.choice(301, 2, replace=False)))
        addresses = [(column, at) for column, at in site.fields if at in steps]
        start = int(rng.integers(site.cells - 1))
        stop = min(site.cells, start + int(rng.choice([2, 7, 60, 900])))
        whole.append(len(site.across(addresses, start, stop)[0]) == len(addresses))
    in_rows = form == "cubes" and GRIDS[grid][2] == layers.TILES_OF_ROWS
    assert np.mean(whole) >= (0.5 if in_rows else 1)


def test_an_apron_that_is_torn_or_damaged_gives_no_wrong_value(tmp_path):
    site, rng = Zoned(tmp_path, "nested"), np.random.default_rng(2)
    addresses, sound, short = list(site.fields), list(site.aprons), 0
    for _ in range(60):
        for own, apron in enumerate(sound):
            spoilt = np.frombuffer(apron + bytes(5000), np.uint8).copy()
            spoilt[rng.integers(len(apron) + 1, size=rng.choice([0, 1, 40]))] = rng.integers(256)
            site.aprons[own] = spoilt[
                : rng.choice([len(apron), rng.integers(len(spoilt))])
            ].tobytes()
        short += len(site.across(addresses, 0, site.cells)[0]) < len(addresses)
    assert short > 30


def test_any_call_is_refused_or_answered_within_its_buffers(tmp_path):
    """A sanitizer sees the rest."""
    site, rng = Zoned(tmp_path, "reduced"), np.random.default_rng(3)
    site.hold(1, site.aprons[1])
    odd, outcomes = [-1, 0, 1, 2, 299, 1025, 2**31 - 1, 2**31, 2**62, -(2**63)], set()
    for _ in range(1500):
        slices = np.array([[NUMBER, column, 0, 40, 1, 40 * column] for column in range(3)])
        ranges = np.sort(rng.integers(site.cells, size=2 * rng.integers(4)))
        for table in slices.reshape(-1), ranges:
            if len(table) and rng.random() < 0.5:
                table[rng.integers(len(table))] = rng.choice(odd[:6] if table is ranges else odd)
        packed = slices.tobytes()[: rng.choice([None, None, rng.integers(slices.nbytes)])]
        disks = ((site.volumes, packed), ({}, packed), (site.volumes, packed))[: rng.integers(4)]
        skipped = int(rng.choice([0, 1, 2, 2**63 - 1]))
        try:
            cut = sheets.cut_disks(
                disks, ranges.tobytes(), skipped, spares_cache=True, in_turns=True
            )
        except ValueError:
            outcomes.add("refused")
        else:
            outcomes.add("served" if cut.spans else "left")
    assert outcomes == {"refused", "served", "left"}
