"""GRIB for a request with `area` or `grid`, which is what Polytope's clients expect."""

from collections.abc import Callable, Iterator
from functools import cache, partial
from pathlib import Path
from typing import Any

import numpy as np

from cubelake import grib
from cubelake.client.lake import Lake
from cubelake.client.read.download import Download
from cubelake.client.result import Result
from cubelake.client.results.ledger import placed_differently
from cubelake.client.results.series import Series
from cubelake.errors import BadRequest, TooLarge, Unavailable
from cubelake.geometry.areas import Box
from cubelake.geometry.arrays import batches
from cubelake.geometry.blending import Blender
from cubelake.geometry.grids.base import FoundCells
from cubelake.geometry.grids.cache import Coordinates, needs_coordinates
from cubelake.geometry.interpolation import (
    caps_of,
    check_suits,
    stencil_of,
    with_caps,
)
from cubelake.geometry.limits import MAX_TARGETS
from cubelake.geometry.selection import area_of, cells_under, grids
from cubelake.geometry.targets import Interpolation, count_about, target_grid
from cubelake.grib.grids.replacing import BITS, NewGrid
from cubelake.model.field import GridSpec
from cubelake.model.meaning import meaning_of, turns_at_poles
from cubelake.protocol.api import Query
from cubelake.query import parse_request

GRID_KEYS = ("area", "grid", "interpolation")
MOST_POINTS = 60_000_000  # of one message; O2560 has 26 million
_BATCH = 1 << 20


def changes_the_grid(query: Query) -> bool:
    if "feature" in query.request or not any(key in query.request for key in GRID_KEYS):
        return False
    return parse_request(query.request).feature is not None  # `grid=av` changes nothing


def write_regridded(
    lake: Lake, query: Query, path: Path, most_bytes: int
) -> tuple[int, Download | Result]:
    """Returns how many fields were written, and the answer that they were made from."""
    request, lake = parse_request(query.request), lake._in_one_call()
    if request.reduce and not request.reduce.stages[-1].makes_boxes:
        raise BadRequest("GRIB holds no statistics: `reduce` needs a `feature`")
    feature: Any = request.feature
    box, how, most_values = area_of(feature).bounds(), request.interpolation, most_bytes * 8 // BITS
    assert isinstance(query.request, dict)
    selector = {key: own for key, own in query.request.items() if key not in GRID_KEYS}
    target = target_grid(how.grid, feature) if how and how.grid else None
    read: Any
    if (
        how
        and target
        and not request.reduce
        and (count := count_about(target, feature)) > MAX_TARGETS
    ):
        fields = lake.cost(Query(selector, True)).total.fields
        if count > MOST_POINTS or count * fields > most_values:
            raise TooLarge(f"{fields:,} fields of {count:,} points are too many: ask for less")
        cells = None if count == target.size else cells_under(grids.get(target), feature)
        originals = path.with_suffix(".stored")
        read = lake.download(Query(selector, query.partial), originals)
        stored = selector | ({"as_of": read.snapshot} if read.snapshot else {})
        placed = cache(partial(_coordinates, lake, stored))
        messages = _from_whole_fields(originals, placed, target, cells, box, how)
    else:
        read = lake.extract(query, most_values=most_values)
        messages = _from_cells(lake, query, selector, box, read)
    with path.open("wb") as file:
        return sum(bool(file.write(message)) for message in messages), read


def _from_cells(
    lake: Lake, query: Query, selector: dict, box: Box, result: Result
) -> Iterator[bytes]:
    """Only the cells that are needed leave the nodes, and each message's header."""
    again = (
        selector | {"format": "headers"} | ({"as_of": result.snapshot} if result.snapshot else {})
    )
    headers: Any = lake.download(Query(again, query.partial))
    if len(headers.lengths) != len(result) or headers.missing != result.missing:
        raise BadRequest("some of these fields lie off the `area`, or have just changed")
    originals = iter(headers.messages())
    derived = parse_request(query.request).interpolation is not None
    new_grids: dict[str, NewGrid] = {}
    for series in result.series():
        assert series.cells and series.cells.grid
        if (spec := series.cells.grid).name not in new_grids:
            cells = FoundCells(series.index, series.latitude, series.longitude)
            new_grids[spec.name] = NewGrid(spec, cells, box)
        for _, block in series.blocks():
            for row in block:
                yield new_grids[spec.name].message(next(originals), row, derived=derived)


def _coordinates(lake: Lake, selector: dict[str, Any], grid: str) -> Coordinates:
    """Of an unstructured grid's cells, by the grid file of each site that holds these fields."""
    found: dict[str, Coordinates] = {}
    snapshot = {"as_of": selector["as_of"]} if "as_of" in selector else {}
    for own in lake.keys(Query(selector | {"gridspec": grid}, True)).ledger.fragments():
        if own.site not in found:
            one = next(Series([own]).keys()) | {"match": "exact", "site": own.site} | snapshot
            [series] = lake.extract(Query(one | {"area": "global"}, False)).series()
            found[own.site] = series.latitude, series.longitude
    if not found:
        raise Unavailable(f"no site that holds the fields of {grid} answers")
    (first, coordinates), *others = found.items()
    for site, other in others:
        if not np.array_equal(coordinates, other):
            raise placed_differently(grid, first, site)
    return coordinates


def _from_whole_fields(
    originals: Path,
    placed: Callable[[str], Coordinates],
    target: GridSpec,
    cells: FoundCells | None,
    box: Box,
    how: Interpolation,
) -> Iterator[bytes]:
    """For so many points that their weights would be larger than the fields."""
    new_grid = NewGrid(target, cells, box)
    index = np.arange(target.size) if cells is None else cells.index
    for original in grib.scan(originals):
        header = grib.describe_stored(original)
        check_suits(header.variable, how)
        coordinates = placed(header.grid.name) if needs_coordinates(header.grid) else None
        source, stored = grids.get(header.grid, coordinates), grib.decode(original)[None]
        values, quantity = np.empty(len(index)), meaning_of(header.variable).quantity
        for some in batches(len(index), _BATCH):
            places = grids.get(target).at(index[some])
            stencil = stencil_of(source, places, how.method)
            if not turns_at_poles(header.variable):
                stencil = with_caps(stencil, *caps_of(source, places, stencil))
            values[some] = Blender(*stencil, quantity)(stored)[0]
        yield new_grid.message(original, values, derived=True)
    originals.unlink()
