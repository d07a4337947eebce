"""Which rows of which Shares make up an answer, and whether all of them arrived."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from cubelake.errors import Conflict, CubelakeError, Unavailable
from cubelake.model.answer import Cells, End, Messages, Partials, Share, Values
from cubelake.model.delivery import deliveries
from cubelake.model.field import Variable
from cubelake.model.moments import Ints, Moments, ramps


@dataclass(frozen=True, slots=True, eq=False)
class Piece:
    """The delivered fields of one variable, from one stream of one site."""

    variable: Variable
    site: str
    moments: Moments
    rows: Ints  # in `matrix`, one for each moment
    matrix: NDArray
    cells: Cells | None


@dataclass(slots=True)
class _Account:
    share: Share
    matrices: dict[str, NDArray]
    spans: dict[str, list[bytes]] = field(default_factory=dict)
    rows_received: int = 0


def rows_of(spans: Ints) -> Ints:
    return np.repeat(spans[:, 0], spans[:, 1]) + ramps(spans[:, 1])


class Ledger:
    """Holds a matrix for each site and grid. `allocate` makes it from the Share and grid name."""

    def __init__(self, allocate: Callable[[Share, str], NDArray]) -> None:
        self._allocate = allocate
        self._accounts: dict[str, _Account] = {}
        self.end = End([])

    def announce(self, share: Share) -> None:
        self._accounts.pop(share.site, None)  # frees a replaced Share's memory first
        matrices = {grid: self._allocate(share, grid) for grid in share.rows}
        self._accounts[share.site] = _Account(share, matrices)

    def receive(self, frame: Values | Partials | Messages) -> tuple[NDArray, Ints]:
        """Note a frame's rows as arrived, and return the matrix and spans that they go to."""
        account = self._accounts.get(frame.site)
        if account is None or frame.grid not in account.matrices:
            raise CubelakeError(f"{frame.site} sent rows of {frame.grid} that it never announced")
        account.spans.setdefault(frame.grid, []).append(frame.spans)
        return account.matrices[frame.grid], np.frombuffer(frame.spans, "<i8").reshape(-1, 2)

    def progress(self, frame: Values | Partials | Messages) -> tuple[int, int]:
        """Count a frame in, and return the fields received and announced so far."""
        self._accounts[frame.site].rows_received += int(
            np.frombuffer(frame.spans, "<i8")[1::2].sum()
        )
        accounts = self._accounts.values()
        total = sum(sum(account.share.rows.values()) for account in accounts)
        return min(total, sum(account.rows_received for account in accounts)), total

    def close(self, end: End, *, expect_rows: bool = True) -> None:
        if unheard := set(end.sites) - set(self._accounts):
            raise Unavailable(f"the answer lacks the share of {', '.join(sorted(unheard))}")
        self._accounts = {site: self._accounts[site] for site in end.sites}
        self.end = end
        self._check_cells_agree()
        if expect_rows and not all(map(_is_covered, self._accounts.values())):
            self._check_row_by_row()

    @property
    def whole_bytes(self) -> int:
        return sum(account.share.whole_bytes for account in self._accounts.values())

    @property
    def streams(self) -> set[tuple[str, str]]:
        """The site and name of each stream that holds a field of the answer."""
        shares = [account.share for account in self._accounts.values()]
        return {
            (s.site, own.stream) for s in shares for own in s.series if s.timelines[own.timeline]
        }

    def pieces(self) -> Iterator[Piece]:
        shares = [account.share for account in self._accounts.values()]
        for own in deliveries(shares, self.end.omitted):
            site, cells = own.share.site, own.share.cells.get(own.grid)
            matrix = self._accounts[site].matrices[own.grid]
            yield Piece(own.series.variable, site, own.moments, own.rows, matrix, cells)

    def _check_cells_agree(self) -> None:
        """Each site has its own grid files, and one series cannot have two sets of cells."""
        first: dict[str, tuple[str, Cells]] = {}
        for site, account in self._accounts.items():
            for grid, cells in account.share.cells.items():
                other, known = first.setdefault(grid, (site, cells))
                exact = grid.startswith("unstructured")  # others may differ in a sine's last bit
                if cells != known and (exact or cells.index != known.index):
                    raise Conflict(
                        f"{other} and {site} place the cells of {grid} differently:"
                        " give both the same grid file, or add `site` to the request"
                    )

    def _check_row_by_row(self) -> None:
        """Rows that are omitted from the answer need not have been sent."""
        arrived = {}
        for site, account in self._accounts.items():
            for grid, count in account.share.rows.items():
                arrived[site, grid] = np.zeros(count, bool)
                arrived[site, grid][rows_of(_spans(account, grid))] = True
        for piece in self.pieces():
            if not arrived[piece.site, piece.variable.key["gridspec"]][piece.rows].all():
                raise Unavailable(f"the answer lacks fields that {piece.site} announced")


def _spans(account: _Account, grid: str) -> Ints:
    return np.frombuffer(b"".join(account.spans.get(grid, [])), "<i8").reshape(-1, 2)


def _is_covered(account: _Account) -> bool:
    """The usual case, at a cost that follows the spans: they tile each matrix exactly."""
    for grid, count in account.share.rows.items():
        spans = _spans(account, grid)
        first, length = spans[np.argsort(spans[:, 0])].T
        if not np.array_equal(np.append(first, count), np.append(0, first + length)):
            return False
    return True
