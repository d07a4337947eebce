"""Whole fields and maps of large layers, which are decoded a window at a time."""

from types import SimpleNamespace

import numpy as np
import pytest

from cubelake import kernel, sealed
from cubelake.model.ranges import cells_in
from cubelake.model.slices import COUNT, rows_of, slices_at
from cubelake.node.calls import Read
from cubelake.node.shards.reading import PlainRows, WantedLayer, read_sealed
from cubelake.sealed.read import layers
from tests import gribs
from tests.kernel.fields import random_ranges
from tests.node.bench import varied_fields
from tests.sealed.test_cubes import GRIDS, series_on
from tests.sealed.volumes import NUMBER, Site, field_of

pytestmark = pytest.mark.parametrize("form", ["cubes"], indirect=True)
SOME = [(0, 40), (0, 3), (0, 33), (0, 3), (0, 4)]


@pytest.fixture(autouse=True)
def small_windows(monkeypatch):
    monkeypatch.setattr(layers, "WINDOW_TILES", 16)
    monkeypatch.setattr(layers, "LARGE_AREA_TILES", 4)
    monkeypatch.setattr(layers, "LARGE_LAYER_BYTES", 1)


def plain_rows(site, wanted):
    volume, layer = site.volumes[NUMBER], wanted.layer
    rows = {layer.first_field + step: [] for step in wanted.steps}
    for windows in layers.windows_of(volume, layer, site.cuts):
        for window in windows:
            task = layers.decode_window(volume, layer, window, sealed.Served())
            if not (decoded := sealed.run(task, site.fetch)):
                return PlainRows({}, 0)
            for step in wanted.steps:
                rows[layer.first_field + step].append((window, decoded[step]))
    return PlainRows(rows, 0)


def read(site, addresses, call):
    """As a node would, but every window is decoded here."""

    def fetch(wanted):
        is_layer = isinstance(wanted, WantedLayer)
        return plain_rows(site, wanted) if is_layer else site.fetch(wanted.ranges)

    shards = {NUMBER: SimpleNamespace(sealed=site.volumes[NUMBER], info=None)}
    slices = slices_at([(NUMBER, *address) for address in addresses])
    return sealed.run(read_sealed(shards, slices, call), fetch)


def messages(site, addresses):
    served = read(site, addresses, Read("messages", b""))
    pairs = [zip(rows_of(part.spans), part.buffers, strict=True) for part in served.parts]
    return {row: bytes(message) for own in pairs for row, message in own}, served


def check_map(site, addresses, ranges):
    ranges = np.reshape(ranges, (-1, 2))
    served = read(site, addresses, Read("values", b"", ranges.tobytes()))
    found = np.full((len(addresses), len(cells_in(ranges))), -1.0)
    for part in served.parts:
        found[rows_of(part.spans)] = kernel.values_of(part.buffers[0])
    expected = np.array([site.fields[address].values[cells_in(ranges)] for address in addresses])
    assert found.tobytes() == expected.tobytes()


@pytest.mark.parametrize("holes", [False, True])
@pytest.mark.parametrize("grid", GRIDS)
def test_fields_and_maps_are_exact_and_never_hold_a_layer(tmp_path, grid, holes):
    rng = np.random.default_rng(len(grid))
    fields, cells = series_on(grid, 41, rng, holes)
    site = Site(tmp_path, fields, sealed.Code(3, 1), own=3)
    assert messages(site, SOME)[0] == {row: fields[at].message for row, at in enumerate(SOME)}
    for ranges in [[0, cells], *(random_ranges(rng, cells) for _ in "abc")]:
        check_map(site, SOME, ranges)
    if grid == "nested":
        assert max(wants[:, 2].sum() for wants in site.asked) < site.length


def test_a_layer_may_mix_widths_packings_and_columns(tmp_path):
    varied = varied_fields(np.random.default_rng(3), 40, cells=2003)
    fields = {divmod(at, 10): field for at, field in enumerate(varied)}
    site = Site(tmp_path, fields, sealed.Code(2, 1))
    assert site.volumes[NUMBER].head.sheets["tile_order"].any()
    assert messages(site, list(fields))[0] == dict(enumerate(one.message for one in varied))
    check_map(site, list(fields), [3, 2001])


@pytest.mark.parametrize("packing", ["grid_complex", "grid_jpeg", "grid_ieee"])
def test_other_packings_are_cubes_too(tmp_path, packing):
    gaps = 0.2 * (packing != "grid_ieee")
    made = [
        gribs.message(packing=packing, bits=10, seed=n, missing=n % 2 * gaps) for n in range(41)
    ]
    fields = {(0, at): field_of(message) for at, message in enumerate(made)}
    site = Site(tmp_path, fields, sealed.Code(2, 1))
    assert site.volumes[NUMBER].head.sheets["tile_order"].all()
    assert messages(site, SOME)[0] == {row: fields[at].message for row, at in enumerate(SOME)}
    check_map(site, SOME, [1, len(fields[0, 0].values)])


def test_a_window_that_is_lost_takes_its_layer_with_it(tmp_path):
    fields, cells = series_on("nested", 32, np.random.default_rng(1))
    site = Site(tmp_path, fields, sealed.Code(3, 0))
    site.shards[1][site.length // 2] ^= 1
    found, served = messages(site, SOME[3:])
    assert not found
    assert served.damaged[:, COUNT].sum() == 2
    served = read(site, SOME[3:], Read("values", b"", np.array([0, cells]).tobytes()))
    assert not served.parts
    assert served.damaged[:, COUNT].sum() == 2


def test_small_layers_are_gathered_a_few_at_a_time(tmp_path, monkeypatch):
    monkeypatch.setattr(layers, "LARGE_LAYER_BYTES", 1 << 30)
    monkeypatch.setattr(layers, "GATHERED_BYTES", 400_000)
    fields, _ = series_on("nested", 130, np.random.default_rng(1))
    site, wanted = Site(tmp_path, fields, sealed.Code(2, 1), own=2), list(fields)[::24]
    assert messages(site, wanted)[0] == {row: fields[at].message for row, at in enumerate(wanted)}
    assert max(wants[:, 2].sum() for wants in site.asked) < 2 * site.length * 0.8
