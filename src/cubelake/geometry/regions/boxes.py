"""Regions that a grid makes: the boxes of a conservative map, and the bands of a zonal mean."""

from collections.abc import Callable, Iterable, Iterator

import numpy as np

from cubelake.errors import BadRequest
from cubelake.geometry.features import Feature
from cubelake.geometry.grids.base import FoundCells
from cubelake.geometry.grids.cache import needs_coordinates
from cubelake.geometry.grids.rows import RowGrid
from cubelake.geometry.interpolation import places_of
from cubelake.geometry.limits import MAX_PLACED_CELLS, check_limit
from cubelake.geometry.regions import overlaps
from cubelake.geometry.regions.selection import ListedCells, Regions, areas_of
from cubelake.geometry.regions.shapes import Shape, part_regions, share_on_grid
from cubelake.geometry.selection import area_of, grids, nothing_inside
from cubelake.geometry.targets import Interpolation, target_grid
from cubelake.model.arrays import Floats, Ints, aranges, changes, distinct, lengths_from
from cubelake.model.field import GridSpec
from cubelake.model.ranges import Segments, segments_of
from cubelake.scheduling.effort import charge

Entries = tuple[Ints, Ints, Floats]  # regions, cells, and the areas that they have in common
_WHOLE = 1 - 1e-5  # of a box. Headers round their steps, so a global grid may seem to lack a hair.


def select_boxes(
    spec: GridSpec, feature: Feature, places: FoundCells, target: GridSpec
) -> tuple[Regions, Ints]:
    """The boxes that the grid reaches, and which place each is.

    They come in the order in which their ground is stored, so that neighbours share their reads.
    """
    grid, coarse = _with_rows(spec), _with_rows(target)
    order = grid.nearest(places.latitude, places.longitude)[0].index.argsort(kind="stable")
    entries = _entries(spec, target, places, order.argsort().take)
    segments = _segments(entries, grid.size)
    if not len(segments):
        raise nothing_inside(grid, spec.name, feature)
    firsts = changes(segments["region"])
    order = order[segments["region"][firsts]]
    segments["region"] = np.arange(len(order)).repeat(lengths_from(firsts, len(segments)))
    areas, whole = areas_of(segments, len(order)), coarse.areas(places.take(order))
    return Regions(segments, _full_areas(grid, areas, whole), np.ones(len(order))), order


def band_latitudes(spec: GridSpec, feature: Shape, onto: str | None) -> Floats:
    """From south to north: the rows with a centre in the feature, of `onto` or else of `spec`."""
    grid = _with_rows(target_grid(onto, feature) if onto else spec)
    return grid.latitudes[distinct(grid.spans_inside(area_of(feature), part_regions(feature))[1])]


def select_bands(spec: GridSpec, feature: Shape, onto: str | None) -> Regions:
    """One for each of `band_latitudes`."""
    grid, latitudes = _with_rows(spec), band_latitudes(spec, feature, onto)
    if onto:
        places, target = places_of(feature, Interpolation("conservative", onto))
        assert target
        bands = latitudes.searchsorted(places.latitude)
        entries = _entries(spec, target, places, bands.take)
    else:
        entries = _own_rows(grid, feature)
    if not len(segments := _segments(entries, grid.size)):
        raise nothing_inside(grid, spec.name, feature)
    shares = np.full(len(latitudes), share_on_grid(grid, feature))
    areas = areas_of(segments, len(latitudes))
    if onto and target:
        whole = np.bincount(bands, _with_rows(target).areas(places), len(latitudes)).astype(float)
        # A result's `share` is multiplied by the feature's, which each band's own holds already.
        areas = _full_areas(grid, areas, whole) * np.where(shares > 0, shares, 1)
    return Regions(segments, areas, shares)


def list_bands(spec: GridSpec, feature: Shape, onto: str | None) -> ListedCells:
    segments = select_bands(spec, feature, onto).segments
    counts = segments["stop"] - segments["start"]
    cells = grids.get(spec).at(aranges(segments["start"], counts))
    return ListedCells(segments["region"].repeat(counts), cells, segments["weight"].repeat(counts))


def _full_areas(grid: RowGrid, covered: Floats, whole: Floats) -> Floats:
    """With what lies off a regional grid, so that a result's `share` says how much the grid has."""
    return covered if grid.is_global else np.where(covered < _WHOLE * whole, whole, covered)


def _with_rows(spec: GridSpec) -> RowGrid:
    if needs_coordinates(spec) or not isinstance(grid := grids.get(spec), RowGrid):
        raise BadRequest(
            f"the cells of grid {spec.name} do not lie along parallels, so it has no exact box or"
            " zonal means. Ask for interpolation=linear, or for area means `by` polygons"
        )
    return grid


def _own_rows(grid: RowGrid, feature: Shape) -> Iterator[Entries]:
    _, rows, first, stop = grid.spans_inside(area_of(feature), part_regions(feature))
    for band, row, *columns in zip(
        distinct(rows).searchsorted(rows), rows, first, stop, strict=True
    ):
        cells = grid.index_in_row(row, np.arange(*columns))
        yield np.full(len(cells), band), cells, np.full(len(cells), grid.row(row).area)


def _entries(
    spec: GridSpec, target: GridSpec, places: FoundCells, region_of: Callable[[Ints], Ints]
) -> Iterator[Entries]:
    for cells, boxes, areas in _overlaps(spec, target, places):
        at = places.index.searchsorted(boxes).clip(None, len(places.index) - 1)
        asked = places.index[at] == boxes
        yield region_of(at[asked]), cells[asked], areas[asked]


def _overlaps(spec: GridSpec, target: GridSpec, places: FoundCells) -> Iterator[overlaps.Overlaps]:
    """Of the stored cells with the target's, in the latitudes of the places."""
    grid, coarse = _with_rows(spec), _with_rows(target)
    nside, coarse_nside = (own.parameters.get("nside", 0) for own in (spec, target))
    if (row := coarse.row(0)).count * row.step > 360 + 1e-6:
        raise BadRequest(f"boxes of {row.step:g}° would overlap: take a step that divides 360")
    ends = places.take(np.array([places.latitude.argmin(), places.latitude.argmax()]))
    reach = coarse.corners(ends)[0]

    def rows_of(own: RowGrid) -> range:
        souths, norths = overlaps.row_bounds(own)
        return range(norths.searchsorted(reach.min()), souths.searchsorted(reach.max()))

    if not coarse_nside:
        return overlaps.with_rectangles(grid, nside, coarse, rows_of(grid))
    if not nside:
        found = overlaps.with_rectangles(coarse, coarse_nside, grid, rows_of(coarse))
        return (overlaps.Overlaps(cells, boxes, areas) for boxes, cells, areas in found)
    if nside % coarse_nside:
        raise BadRequest(
            f"box means on HEALPix need an Nside that divides the stored {nside},"
            f" and {coarse_nside} does not"
        )
    return overlaps.with_parents(grid, coarse, coarse_nside, rows_of(grid))


def _segments(entries: Iterable[Entries], size: int) -> Segments:
    """`size` is the grid's. The parts that a cell has in one region are added up."""
    all_keys, all_areas, count = [], [], 0
    for regions, cells, areas in entries:
        all_keys.append(regions * (size + 1) + cells)
        all_areas.append(areas)
        count += len(cells)
        check_limit(count, MAX_PLACED_CELLS, "or more cells in all its boxes or bands")
        charge(len(cells))
    if not count:
        return segments_of(0, np.zeros(0, np.int64), np.zeros(0, np.int64), 0)
    keys, weights = np.concatenate(all_keys), np.concatenate(all_areas)
    del all_keys, all_areas
    order = keys.argsort(kind="stable")
    keys, weights = keys[order], weights[order]
    del order
    if len(firsts := changes(keys)) < len(keys):
        keys, weights = keys[firsts], np.add.reduceat(weights, firsts)
    weights = weights.astype(np.float32)  # as all weights are rounded
    goes_on = (np.diff(keys) == 1) & (weights[1:] == weights[:-1])
    firsts = np.flatnonzero(np.append(True, ~goes_on))
    regions, starts = np.divmod(keys[firsts], size + 1)
    return segments_of(regions, starts, starts + lengths_from(firsts, len(keys)), weights[firsts])
