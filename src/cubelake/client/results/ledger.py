"""Which rows of which SiteResults make up an answer, and whether all of them arrived."""

from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from itertools import pairwise

import msgspec
import numpy as np
from numpy.typing import NDArray

from cubelake.errors import Conflict, CubelakeError, Unavailable
from cubelake.model.arrays import Ints, aranges
from cubelake.model.field import Variable
from cubelake.model.moments import Moments
from cubelake.model.slices import rows_of, spans_of, table_of
from cubelake.protocol.answer import Cells, End, Messages, SiteResult, Values
from cubelake.protocol.delivery import Delivery, deliveries, sources_of


class Fragment(msgspec.Struct, frozen=True, eq=False, gc=False):
    """The delivered fields of one variable, from one stream of one site."""

    variable: Variable
    site: str
    moments: Moments
    rows: Ints  # in `matrix`, one for each moment
    matrix: NDArray
    cells: Cells | None
    own_keys: dict[str, str] | None = None  # under `join`, its values of the joined keys


class _Places:
    """Where a site's rows lie in a matrix of all sites."""

    def __init__(self, of_rows: Ints) -> None:
        self.of_rows = of_rows
        self._leaps = np.flatnonzero(np.diff(of_rows) != 1) + 1

    def of_spans(self, spans: Ints) -> Ints:
        first, counts = spans.T
        before, by_the_end = self._leaps.searchsorted([first + 1, first + counts]).tolist()
        if before != by_the_end:
            return table_of(spans_of(self.of_rows[aranges(first, counts)]), 2)
        (moved := spans.copy())[:, 0] = self.of_rows[first]
        return moved


@dataclass(slots=True)
class _Account:
    site_result: SiteResult
    matrices: dict[str, NDArray] = field(default_factory=dict)
    places: dict[str, _Places] = field(default_factory=dict)
    spans: dict[tuple[str, int, int], list[bytes]] = field(default_factory=dict)  # by grid and band
    rows_received: float = 0


class Ledger:
    """Holds the matrices that rows go to. `allocate` makes one of so many rows and columns.

    `width` gives the columns for a result's grid. Large results that are announced together get
    one matrix, in which each series is end to end.
    """

    def __init__(
        self, width: Callable[[SiteResult, str], int], allocate: Callable[[int, int], NDArray]
    ) -> None:
        self._width, self._allocate = width, allocate
        self._waiting: dict[str, _Account] = {}  # for their matrices
        self._accounts: dict[str, _Account] = {}
        self.end = End([])

    def announce(self, site_result: SiteResult) -> None:
        self._accounts[site_result.site] = self._waiting[site_result.site] = _Account(site_result)

    def receive(self, frame: Values | Messages) -> tuple[NDArray, Ints]:
        """Note a frame's rows as arrived, and return the matrix and spans that they go to."""
        self._make_matrices()
        account = self._accounts.get(frame.site)
        if account is None or frame.grid not in account.matrices:
            raise CubelakeError(f"{frame.site} sent rows of {frame.grid} that it never announced")
        start, stop = getattr(frame, "columns", None) or (0, account.matrices[frame.grid].shape[1])
        account.spans.setdefault((frame.grid, start, stop), []).append(frame.spans)
        places, spans = account.places.get(frame.grid), table_of(frame.spans, 2)
        return account.matrices[frame.grid], places.of_spans(spans) if places else spans

    def progress(self, frame: Values | Messages) -> tuple[int, int]:
        """Count a frame in, and return the fields received and announced so far."""
        own, share = self._accounts[frame.site], 1.0
        if isinstance(frame, Values) and frame.columns:
            share = (frame.columns[1] - frame.columns[0]) / own.matrices[frame.grid].shape[1]
        own.rows_received += share * int(np.frombuffer(frame.spans, "<i8")[1::2].sum())
        accounts = self._accounts.values()
        total = sum(sum(account.site_result.rows.values()) for account in accounts)
        return min(total, round(sum(account.rows_received for account in accounts))), total

    def close(self, end: End, *, expect_rows: bool = True) -> None:
        if unheard := set(end.sites) - set(self._accounts):
            raise Unavailable(f"the answer lacks the share of {', '.join(sorted(unheard))}")
        self._make_matrices()
        self._accounts = {site: self._accounts[site] for site in end.sites}
        self.end = end
        self._check_cells_agree()
        if expect_rows and not all(map(_is_covered, self._accounts.values())):
            self._check_row_by_row()

    @property
    def whole_bytes(self) -> int:
        """A site's estimate covers all that it announced, of which copies are left out."""
        results = [account.site_result for account in self._accounts.values()]
        if not self.end.omitted:
            return sum(own.whole_bytes for own in results)
        kept = Counter[str]()
        for delivery in self._deliveries():
            kept[delivery.site_result.site] += len(delivery.rows)
        return sum(r.whole_bytes * kept[r.site] // max(1, sum(r.rows.values())) for r in results)

    @property
    def streams(self) -> set[tuple[str, str]]:
        """The site and name of each stream that holds a field of the answer."""
        site_results = [account.site_result for account in self._accounts.values()]
        held = {
            (s.site, own.stream, s.timelines[own.timeline])
            for s in site_results
            for own in s.series
        }
        return {(site, name) for site, own, times in held for name in sources_of(own, times)}

    def cells(self) -> dict[str, Cells]:
        """By grid."""
        return {
            grid: own for a in self._accounts.values() for grid, own in a.site_result.cells.items()
        }

    def fragments(self) -> Iterator[Fragment]:
        homes = {
            (site, grid): (own.places.get(grid), matrix, own.site_result.cells.get(grid))
            for site, own in self._accounts.items()
            for grid, matrix in own.matrices.items()
        }
        for own in self._deliveries():
            site, variable = own.site_result.site, own.series.variable
            places, matrix, cells = homes[site, variable.key["gridspec"]]
            rows = places.of_rows[own.rows] if places else own.rows
            yield Fragment(variable, site, own.moments, rows, matrix, cells, own.series.own_keys)

    def _deliveries(self) -> Iterator[Delivery]:
        return deliveries(
            [account.site_result for account in self._accounts.values()], self.end.omitted
        )

    def _make_matrices(self) -> None:
        alike: dict[tuple[str, int], list[_Account]] = {}
        while self._waiting:
            account = self._waiting.popitem()[1]
            for grid in account.site_result.rows:
                alike.setdefault((grid, self._width(account.site_result, grid)), []).append(account)
        for (grid, width), accounts in alike.items():
            matrix = self._allocate(sum(one.site_result.rows[grid] for one in accounts), width)
            if len(accounts) == 1:
                accounts[0].matrices[grid] = matrix
                continue
            places = _series_order([account.site_result for account in accounts], grid)
            for account in accounts:
                account.matrices[grid] = matrix
                account.places[grid] = _Places(places[account.site_result.site])

    def _check_cells_agree(self) -> None:
        """Each site has its own grid files, and one series cannot have two sets of cells."""
        first: dict[str, tuple[str, Cells]] = {}
        files: dict[str, tuple[str, str]] = {}
        for site, account in self._accounts.items():
            for grid, cells in account.site_result.cells.items():
                other, known = first.setdefault(grid, (site, cells))
                exact = grid.startswith("unstructured")  # others may differ in a sine's last bit
                if cells != known and (exact or cells.index != known.index):
                    raise placed_differently(grid, other, site)
            for grid, reach in account.site_result.reach.items():
                if reach.grid_file:
                    other, digest = files.setdefault(grid, (site, reach.grid_file[1]))
                    if digest != reach.grid_file[1]:
                        raise placed_differently(grid, other, site)

    def _check_row_by_row(self) -> None:
        """Rows that are omitted from the answer need not have been sent."""
        arrived = {}
        for site, account in self._accounts.items():
            for grid, count in account.site_result.rows.items():
                rows = (rows_of(spans.tobytes()) for spans in _spans(account, grid))
                arrived[site, grid] = np.all([np.isin(np.arange(count), own) for own in rows], 0)
        for own in self._deliveries():
            if not arrived[own.site_result.site, own.grid][own.rows].all():
                raise Unavailable(f"the answer lacks fields that {own.site_result.site} announced")


def _series_order(site_results: list[SiteResult], grid: str) -> dict[str, Ints]:
    """By site, each row's place once all are sorted by variable and by their first time."""
    places = {
        site_result.site: np.zeros(site_result.rows[grid], np.int64) for site_result in site_results
    }
    parts = [own for own in deliveries(site_results) if own.grid == grid]
    parts.sort(key=lambda own: (own.series.variable.identity, own.moments.base[0]))
    taken = 0
    for own in parts:
        places[own.site_result.site][own.rows] = taken + np.arange(len(own.rows))
        taken += len(own.rows)
    return places


def _spans(account: _Account, grid: str) -> list[Ints]:
    """For each band of its columns. A band that nothing came for has none."""
    edges = {0, account.matrices[grid].shape[1]}
    edges.update(edge for own, *band in account.spans if own == grid for edge in band)
    bands = list(pairwise(sorted(edges))) or [(0, 0)]
    return [table_of(b"".join(account.spans.get((grid, *band), [])), 2) for band in bands]


def _is_covered(account: _Account) -> bool:
    """The usual case, at a cost that follows the spans: they tile each matrix exactly."""
    for grid, count in account.site_result.rows.items():
        for starts, lengths in (spans.T for spans in _spans(account, grid)):
            order = starts.argsort()
            first, length = starts[order], lengths[order]
            if [*first.tolist(), count] != [0, *(first + length).tolist()]:
                return False
    return True


def placed_differently(grid: str, one: str, other: str) -> Conflict:
    return Conflict(
        f"{one} and {other} place the cells of {grid} differently:"
        " give both the same grid file, or add `site` to the request"
    )
