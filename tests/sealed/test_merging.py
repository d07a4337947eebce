"""Stripes of cubes merge by copying their layers, and any range of the result is made alone."""

import numpy as np
import pytest

from cubelake import sealed
from cubelake.kernel import blocks
from cubelake.model.slices import SLOT_POSITIONS, slices_at
from cubelake.sealed.errors import BadScratch
from cubelake.sealed.head import Head
from cubelake.sealed.merge import body
from tests.kernel.fields import random_ranges
from tests.sealed.test_cubes import series_on
from tests.sealed.volumes import FORM, Site

pytestmark = pytest.mark.parametrize("form", ["cubes"], indirect=True)
CODE = sealed.Code(3, 1)


class Merge:
    """`members` are pairs of an old stripe and its addresses, one for each new slot."""

    def __init__(self, folder, olds, members):
        self.olds, self.read_bytes, folder = olds, 0, fresh(folder)
        heads = {number: olds[number].head for number, _ in members}
        slices = [slices_at([(number, *one) for one in own]) for number, own in members]
        fields = {
            (column, slot * SLOT_POSITIONS + at % SLOT_POSITIONS): olds[number].fields.get(
                (column, at)
            )
            for slot, (number, own) in enumerate(members)
            for column, at in own
        }
        with open(folder / "notes", "w+b") as scratch:
            task = sealed.merge(heads, slices, scratch.fileno(), packed_notes=FORM["packed_notes"])
            self._merged = merged = self.run(task)
            self.run(sealed.check_merged(merged))
            self.head, self.length, self.layout = merged.head, merged.length, merged.layout
            self.counts, self.scratch_bytes = (merged.fields, merged.grib_bytes), scratch.seek(0, 2)
            self.site = Site(folder, fields, CODE, own=1, built=self)

    def run(self, task):
        def fetch(wants):
            self.read_bytes += wants[:, 2].sum()
            return b"".join(self.olds[want[0]].fetch(want[None]) for want in wants)

        return sealed.run(task, fetch)

    def read(self, start, length):
        edges = [*range(start, start + length, 30_011), start + length]
        windows = zip(edges, np.diff(edges).tolist(), strict=False)
        return b"".join(self.run(self._merged.read(*window)) for window in windows)


def fresh(folder):
    (own := folder / str(len(list(folder.iterdir())))).mkdir()
    return own


def stripes_of(folder, fields, steps, columns=1):
    """One stripe for each count of steps, by number."""
    left, olds = iter(fields.values()), {}
    for number, count in enumerate(steps, 11):
        own = {(column, at): next(left) for column in range(columns) for at in range(count)}
        olds[number] = Site(fresh(folder), own, CODE)
    return olds


def whole(olds):
    return [(number, list(site.fields)) for number, site in olds.items()]


def check(site, cells, rng):
    addresses = list(site.fields)
    site.check_messages(addresses)
    for some in [addresses, addresses[-1:], addresses[3::7]]:
        for ranges in [[0, cells], random_ranges(rng, cells)]:
            site.check_values(some, ranges)


@pytest.mark.parametrize("grid", ["nested", "ring", "reduced", "one row"])
def test_full_and_short_layers_of_two_columns_merge_into_a_sheet_each(tmp_path, grid):
    rng = np.random.default_rng(1)
    fields, cells = series_on(grid, 2 * (32 + 17 + 40), rng, holes=grid == "ring")
    olds = stripes_of(tmp_path, fields, [32, 17, 40], columns=2)
    merge = Merge(tmp_path, olds, whole(olds)[::-1])
    assert merge.counts == (len(fields), sum(len(field.message) for field in fields.values()))
    assert Head.decode(merge.head).sheets["rows"].tolist() == [128, 128]
    assert sealed.depth_of(merge.head) == 89
    assert merge.scratch_bytes < merge.length / 20
    check(merge.site, cells, rng)


def test_full_layers_give_the_very_stripe_that_sealing_them_together_would(tmp_path, monkeypatch):
    monkeypatch.setattr(blocks, "FEWEST_CELLS", 1024)  # so that there are block sums
    monkeypatch.setattr("cubelake.sealed.write.planning._power_of_two", lambda _: 2)
    fields, _ = series_on("nested", 96, np.random.default_rng(2), holes=True)
    olds = stripes_of(tmp_path, fields, [32, 32, 32])
    merged = Merge(tmp_path, olds, whole(olds)).site
    direct = Site(fresh(tmp_path), merged.fields, CODE)
    assert len(Head.decode(merged.head).sheets) == 6
    assert (merged.head, merged.shards) == (direct.head, direct.shards)


def test_a_merged_stripe_is_copied_again_without_some_layers_and_past_64_layers(tmp_path):
    rng = np.random.default_rng(3)
    fields, cells = series_on("one row", 8 * 67, rng)
    olds = stripes_of(tmp_path, fields, [8] * 67)
    deep = Merge(tmp_path, olds, whole(olds))
    assert Head.decode(deep.head).sheets["rows"].tolist() == [2024, 72]
    check(deep.site, cells, rng)
    slots = [(5, [(0, slot * SLOT_POSITIONS + at) for at in range(8)]) for slot in (1, 50, 66)]
    again = Merge(tmp_path, {5: deep.site}, slots)
    assert again.length < deep.length / 8
    check(again.site, cells, rng)


def test_a_sheet_takes_1024_fields_however_many_layers_they_are_in(tmp_path):
    rng = np.random.default_rng(7)
    fields, cells = series_on("nested", 30, rng, holes=True)
    (old,) = stripes_of(tmp_path, fields, [30]).values()
    olds = dict.fromkeys(range(36), old)
    deep = Merge(tmp_path, olds, whole(olds))
    assert Head.decode(deep.head).sheets["rows"].tolist() == [33 * 32 + 30, 32 + 30]
    check(deep.site, cells, rng)


def test_part_of_a_layer_is_not_copied_and_neither_are_records(tmp_path):
    fields, _ = series_on("nested", 23, np.random.default_rng(4))
    olds = stripes_of(tmp_path, fields, [20, 3])
    assert [sealed.depth_of(site.head) for site in olds.values()] == [20, 0]
    for members in [[(11, [(0, at) for at in range(19)])], [(11, [(0, 20)])], whole(olds)]:
        with pytest.raises(sealed.NotWholeLayers):
            Merge(tmp_path, olds, members)


def test_damaged_and_lost_shards_are_rebuilt_but_damage_is_never_copied(tmp_path):
    rng = np.random.default_rng(5)
    fields, cells = series_on("nested", 64, rng)
    olds = stripes_of(tmp_path, fields, [32, 32])
    olds[11].shards[1][5000] ^= 1
    olds[12].lost = {0}
    check(Merge(tmp_path, olds, whole(olds)).site, cells, rng)
    olds[11].shards[3][5000] ^= 2
    with pytest.raises(sealed.LostBytes):
        Merge(tmp_path, olds, whole(olds))


def test_layers_in_the_wrong_order_do_not_pass_the_check(tmp_path, monkeypatch):
    class Swapped(body.Merged):
        def __init__(self, old, arranged, *rest):
            super().__init__(old, arranged, *rest)
            arranged.layers[0].reverse()

    fields, _ = series_on("nested", 64, np.random.default_rng(6))
    olds = stripes_of(tmp_path, fields, [32, 32])
    monkeypatch.setattr(body, "Merged", Swapped)
    with pytest.raises((BadScratch, sealed.LostBytes)):
        Merge(tmp_path, olds, whole(olds))


def test_a_short_volume_leaves_each_variable_in_one_sheet(tmp_path):
    fields, _ = series_on("nested", 90, np.random.default_rng(0))
    olds = stripes_of(tmp_path, fields, [32, 13], columns=2)
    stretches = Head.decode(Merge(tmp_path, olds, whole(olds)).head).stretches
    assert len(set(stretches[["column", "sheet"]].tolist())) == 2


def test_a_window_takes_one_read_of_each_old_stripe(tmp_path, monkeypatch):
    monkeypatch.setattr(blocks, "FEWEST_CELLS", 1024)  # Block sums then lie between the values.
    fields, _ = series_on("nested", 128, np.random.default_rng(7))
    olds = stripes_of(tmp_path, fields, [32, 32], columns=2)
    merge = Merge(tmp_path, olds, whole(olds))
    assert next(merge._merged.read(0, merge.length))[:, 0].tolist() == list(olds)
