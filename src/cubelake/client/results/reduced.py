"""Series of reduced values. The partials of a period's runs meet here, from every site."""

import tempfile
from collections.abc import Iterator
from dataclasses import dataclass, replace
from itertools import product
from typing import NamedTuple

import numpy as np

from cubelake.client.results.ledger import Ledger, Piece
from cubelake.client.results.memory import Budget
from cubelake.client.results.series import Reduced, Region, Series, merge
from cubelake.errors import Unavailable
from cubelake.geometry.sphere import to_degrees, to_vectors
from cubelake.model.answer import Buffer, Cells, Partials
from cubelake.model.arrays import Flags, Floats, Ints
from cubelake.model.field import Identity, Variable
from cubelake.model.moments import Moments
from cubelake.model.pieces import table_of
from cubelake.model.reduction import Reduction, Statistic
from cubelake.reductions.partials import Folder, joined
from cubelake.reductions.periods import period_of, period_variable

IN_MEMORY = 64 << 20  # bytes of partials; more wait in a temporary file
SHARED_BYTES = 32 << 20  # of partials of periods that are still open, before they are merged


class PartialsSpool:
    """Partials as they arrived. Only the answer's End tells which of them count."""

    def __init__(self) -> None:
        self._file = tempfile.SpooledTemporaryFile(IN_MEMORY, prefix="cubelake-")  # noqa: SIM115
        self._frames: list[tuple[Partials, int, int]] = []

    def add(self, frame: Partials, body: Buffer) -> None:
        self._frames.append((frame, self._file.tell(), len(body)))
        self._file.write(body)

    def withdraw(self, site: str) -> None:
        self._frames = [entry for entry in self._frames if entry[0].site != site]

    def read(self, grid: str, width: int) -> Iterator[tuple[str, Ints, Floats]]:
        for frame, offset, length in self._frames:
            if frame.grid == grid:
                self._file.seek(offset)
                spans, body = table_of(frame.spans, 2), self._file.read(length)
                yield frame.site, spans, np.frombuffer(body).reshape(-1, len(spans), width)

    def close(self) -> None:
        self._file.close()


@dataclass(frozen=True)
class _Periods:
    """One series of periods, at rows of its grid's results from `first` on."""

    variable: Variable
    pieces: list[Piece]
    starts: Ints
    first: int


class _Runs(NamedTuple):
    """For each: its period's place in the results, its count of fields, and its partial."""

    places: Ints
    counts: Ints
    partials: Floats

    def where(self, chosen: Flags) -> "_Runs":
        if chosen.all():
            return self
        return _Runs(self.places[chosen], self.counts[chosen], self.partials[:, chosen])


def area_series(ledger: Ledger, reduction: Reduction) -> list[Series]:
    found = []
    regions: dict[str, Region] = {}
    for whole in merge(ledger.pieces()):
        region = _region(regions, whole.pieces[0])
        for column, statistic in enumerate(reduction.area):
            pieces = [_one_column(piece, column, region) for piece in whole.pieces]
            found.append(Series(pieces, reduced=Reduced(reduction, statistic, None, region)))
    return found


def period_series(
    ledger: Ledger, reduction: Reduction, spool: PartialsSpool, budget: Budget
) -> list[Series]:
    assert reduction.period
    by_grid: dict[str, dict[Identity, list[Piece]]] = {}
    for piece in ledger.pieces():
        variable = period_variable(piece.variable, reduction.period)
        own = by_grid.setdefault(variable.key["gridspec"], {})
        own.setdefault(variable.identity, []).append(piece)
    found = [
        series
        for grid, groups in by_grid.items()
        for series in _GridPeriods(ledger, reduction, grid, [*groups.values()]).fill(spool, budget)
    ]
    return sorted(found, key=lambda series: series.rank)


class _GridPeriods:
    def __init__(
        self, ledger: Ledger, reduction: Reduction, grid: str, groups: list[list[Piece]]
    ) -> None:
        assert reduction.period
        self._reduction, self._grid, self._folder = reduction, grid, Folder(reduction.time)
        self._short = {each.variable.identity: each.starts for each in ledger.end.short}
        self._series: list[_Periods] = []
        self._targets: dict[str, Ints] = {}  # by site: each row's place in the results, or -1
        count = 0
        for pieces in groups:
            periods = [period_of(p.variable, p.moments, reduction.period) for p in pieces]
            starts = np.unique(np.concatenate(periods))
            for piece, own in zip(pieces, periods, strict=True):
                if piece.site not in self._targets:
                    self._targets[piece.site] = np.full(len(piece.matrix), -1)
                self._targets[piece.site][piece.rows] = count + starts.searchsorted(own)
            variable = period_variable(pieces[0].variable, reduction.period)
            self._series.append(_Periods(variable, pieces, starts, count))
            count += len(starts)
        kept = np.concatenate([own[own >= 0] for own in self._targets.values()])
        self._steps = np.bincount(kept, minlength=count)

    def fill(self, spool: PartialsSpool, budget: Budget) -> Iterator[Series]:
        reduction, cells = self._reduction, self._series[0].pieces[0].cells
        assert cells
        width, count = reduction.width(cells.count), len(self._steps)
        results = budget.matrix(len(reduction.time) * count, width).reshape(-1, count, width)
        waiting: list[_Runs] = []
        held, allowed = 0, SHARED_BYTES
        for site, spans, partials in spool.read(self._grid, width):
            if site in self._targets:
                waiting.append(self._settle(results, self._place(site, spans, partials)))
                held += waiting[-1].partials.nbytes
            if held > allowed:
                waiting = [self._settle(results, self._merge(waiting))]
                held = waiting[0].partials.nbytes
                allowed = SHARED_BYTES + 2 * held
        if len(self._settle(results, self._merge(waiting)).places):
            raise Unavailable("the answer lacks part of a period")
        regions: dict[str, Region] = {}
        for periods in self._series:
            region = _region(regions, periods.pieces[0]) if reduction.area else None
            yield from self._labelled(periods, results, region)

    def _place(self, site: str, spans: Ints, partials: Floats) -> _Runs:
        """The runs that are not omitted."""
        low, high = spans[:, 0].min(), spans.sum(axis=1).max()
        targets, first, counts = self._targets[site][low:high], spans[:, 0] - low, spans[:, 1]
        changes = np.cumsum(np.diff(targets, prepend=0) != 0)
        if (changes[first] != changes[first + counts - 1]).any():
            raise Unavailable(f"a site was lost after {site} had left its fields out of a period")
        return _Runs(targets[first], counts, partials).where(targets[first] >= 0)

    def _merge(self, waiting: list[_Runs]) -> _Runs:
        places = np.concatenate([each.places for each in waiting])
        counts = np.concatenate([each.counts for each in waiting])
        partials, order = joined([each.partials for each in waiting]), places.argsort()
        distinct, starts = np.unique(places[order], return_index=True)
        if not len(distinct):
            return _Runs(places, counts, partials)
        merged = self._folder.merge(partials[:, order], starts)
        return _Runs(distinct, np.add.reduceat(counts[order], starts), merged)

    def _settle(self, results: Floats, runs: _Runs) -> _Runs:
        """Writes the periods that have all their fields, and returns the others."""
        full = runs.counts == self._steps[runs.places]
        done = runs.where(full)
        results[:, done.places] = self._folder.finish(done.partials, done.counts)
        return runs.where(~full)

    def _labelled(
        self, periods: _Periods, results: Floats, region: Region | None
    ) -> Iterator[Series]:
        reduction, starts = self._reduction, periods.starts
        rows = periods.first + np.arange(len(starts))
        short = np.frombuffer(self._short.get(periods.variable.identity, b""), "<i8")
        moments, whole = Moments(starts, np.zeros_like(starts)), ~np.isin(starts, short)
        columns: list[tuple[int, Statistic | None]] = [*enumerate(reduction.area)] or [(0, None)]
        for (column, area), (layer, time) in product(columns, enumerate(reduction.time)):
            cells = periods.pieces[0].cells
            piece = Piece(periods.variable, "", moments, rows, results[layer], cells)
            reduced = Reduced(reduction, area, time, region, self._steps[rows], whole)
            series = Series(
                [_one_column(piece, column, region) if region else piece], None, reduced
            )
            series.sites = sorted({piece.site for piece in periods.pieces})
            yield series


def _region(known: dict[str, Region], piece: Piece) -> Region:
    cells, grid = piece.cells, piece.variable.key["gridspec"]
    assert cells
    if grid not in known:
        latitude, longitude = np.frombuffer(cells.latitude), np.frombuffer(cells.longitude)
        weights = np.frombuffer(cells.weights) if cells.weights else None
        middle = np.average(to_vectors(latitude, longitude), axis=0, weights=weights)
        north, east = to_degrees(middle[None])
        centre = Cells(1, np.array([-1]).tobytes(), north.tobytes(), (east % 360).tobytes())
        known[grid] = Region(
            np.frombuffer(cells.index, "<i8"), latitude, longitude, weights, centre
        )
    return known[grid]


def _one_column(piece: Piece, column: int, region: Region) -> Piece:
    return replace(piece, matrix=piece.matrix[:, column : column + 1], cells=region.centre)
