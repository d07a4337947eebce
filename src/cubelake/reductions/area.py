"""Folds the cells of rows into the aggregator's states, with a column for each region."""

import numpy as np

from cubelake.kernel.sums import Entries, region_sums
from cubelake.model.arrays import Floats, Ints, aranges
from cubelake.model.ranges import Segments
from cubelake.reductions.aggregator import Aggregator, States, component
from cubelake.reductions.exact import sum_terms

_EXTREMES = {"min": (np.minimum, np.fmin), "max": (np.maximum, np.fmax)}


def within(segments: Segments, start: int, stop: int) -> Segments:
    """Their parts from `start` up to `stop`."""
    if segments["start"].min(initial=start) >= start and segments["stop"].max(initial=0) <= stop:
        return segments
    segments = segments.compress((segments["start"] < stop) & (segments["stop"] > start))
    segments["start"], segments["stop"] = (
        segments["start"].clip(start),
        segments["stop"].clip(None, stop),
    )
    return segments


def entries_of(segments: Segments, regions: int, start: int, stop: int) -> Entries:
    """For a matrix of the columns from `start` up to `stop`."""
    segments = within(segments, start, stop)
    counts = segments["stop"] - segments["start"]
    columns = aranges(segments["start"] - start, counts)
    bounds = np.append(0, counts.cumsum())[segments["region"].searchsorted(np.arange(regions + 1))]
    plain = np.array_equal(columns, np.arange(stop - start))
    return Entries(None if plain else columns, segments["weight"].repeat(counts), bounds)


def fold_cells(aggregator: Aggregator, values: Floats, entries: Entries) -> States:
    """From values[row, branch, column]. Missing cells are left out."""
    flat, wanted = values.reshape(-1, values.shape[2]), aggregator.ingredients
    found: States = {}
    if extremes := sorted(wanted & _EXTREMES.keys()):
        taken = _taken(flat, entries)
        for name in extremes:  # NaN spreads here, which shows at no cost whether a cell is missing.
            found[name] = _by_region(_EXTREMES[name][0], taken, entries.bounds)[None]
        if np.isnan(found[extremes[0]]).any():
            for name in extremes:
                found[name] = _by_region(_EXTREMES[name][1], taken, entries.bounds)[None]
        else:
            whole = _sums(np.ones((1, flat.shape[1])), entries)[1]
            found["weight"] = whole.repeat(len(flat), axis=1)
    for name in wanted & {"sine", "cosine"}:
        found[name], found["weight"] = _sums(component(name, flat), entries)
    if wanted - found.keys():
        found["weighted"], found["weight"] = _sums(flat, entries)
    regions = len(entries.bounds) - 1
    return {name: found[name].reshape(-1, *values.shape[:2], regions) for name in wanted}


def _sums(values: Floats, entries: Entries) -> tuple[Floats, Floats]:
    totals, areas, hard = region_sums(values, entries)
    if hard.any():
        present = ~np.isnan(rest := _taken(values[hard], entries))
        totals = _with_rows(totals, hard, np.where(present, rest * entries.weights, 0.0), entries)
        areas = _with_rows(areas, hard, entries.weights * present, entries)
    return totals, areas if areas[1:].any() else areas[:1]


def _with_rows(sums: Floats, which: np.ndarray, terms: Floats, entries: Entries) -> Floats:
    exact = sum_terms(terms, terms.shape[1], lambda part: _by_region(np.add, part, entries.bounds))
    sums[:, which] = 0
    sums = np.pad(sums, [(0, max(0, len(exact) - len(sums))), (0, 0), (0, 0)])
    sums[: len(exact), which] = exact
    return sums


def _taken(values: Floats, entries: Entries) -> Floats:
    return values if entries.columns is None else values.take(entries.columns, axis=1)


def _by_region(operation: np.ufunc, values: Floats, bounds: Ints) -> Floats:
    out = np.full((len(values), len(bounds) - 1), 0.0 if operation is np.add else np.nan)
    if len(filled := np.flatnonzero(np.diff(bounds))):
        out[:, filled] = operation.reduceat(values, bounds[filled], axis=1)
    return out
