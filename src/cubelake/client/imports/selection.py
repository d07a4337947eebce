"""Which of an archive's fields are wanted, and which are one worker's. No I/O."""

from collections import Counter, defaultdict
from collections.abc import Mapping
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from cubelake.client.imports.listing import Listing, by_variable, step_starts
from cubelake.errors import BadRequest, NotFound
from cubelake.model.arrays import Flags
from cubelake.model.field import FROM_START, Variable
from cubelake.model.moments import Moments
from cubelake.query import Request, VariableIndex, parse_request


class LeftOut(msgspec.Struct):
    """What the selection left out of one run."""

    fields: int = 0
    params: list[str] = []  # of which it took nothing


class Selection:
    def __init__(self, keys: Mapping[str, Any]) -> None:
        self._request = request = parse_request(keys) if keys else None
        self._left, self._left_params = Counter[str](), defaultdict[str, set[str]](set)
        self._taken_params = defaultdict[str, set[str]](set)
        if request and (request.feature or request.sites or request.streams or request.reduce):
            raise BadRequest("a selection has only fields' keys, such as param, date or levelist")

    def take(self, listing: Listing, rows: NDArray) -> NDArray:
        if not (request := self._request):
            return rows
        index, is_wanted = VariableIndex(), np.zeros(len(rows), bool)
        index.add_all(dict(enumerate(listing.variables)))
        matching, runs = set(index.match(request)), list(listing.runs)
        for number, own, moments in by_variable(rows):
            variable = listing.variables[number]
            if number in matching:
                is_wanted[own] = _asked_of(request, variable, moments)
            for params, flags in (self._taken_params, is_wanted[own]), (self._left_params, ...):
                for run in np.unique(rows["run"][own][flags]):
                    params[runs[run]].add(variable.short_name or variable.key["param"])
        left = np.unique(rows["run"][~is_wanted], return_counts=True)
        self._left.update({runs[run]: int(count) for run, count in zip(*left, strict=True)})
        return rows[is_wanted]

    def require_any(self) -> None:
        if self._left and not any(self._taken_params.values()):
            params = ", ".join(sorted(set().union(*self._left_params.values()))[:40])
            count = self._left.total()
            raise NotFound(
                f"the selection takes none of the {count:,} fields, which are of {params}"
            )

    def left_out(self) -> dict[str, LeftOut]:
        return {
            run: LeftOut(count, sorted(self._left_params[run] - self._taken_params[run]))
            for run, count in sorted(self._left.items())
        }


def _asked_of(request: Request, variable: Variable, moments: Moments) -> Flags:
    asked = np.zeros(len(moments), bool)
    for part in request.parts:
        if not part.timespan or variable.key.get("timespan") in (part.timespan, FROM_START):
            own = replace(request, axes=request.axes_of(part))
            mask = own.mask(request.timing(variable), moments)
            asked |= True if mask is None else mask
    return asked


def share_of(rows: NDArray, worker: int, workers: int) -> NDArray:
    """Returns consecutive whole steps, since a run that is saved in order is stored best."""
    starts, ends = step_starts(rows), np.cumsum(rows["length"], dtype=np.int64)
    stops = np.append(starts, len(rows))[1:]
    middles = (ends[starts] - rows["length"][starts] + ends[stops - 1]) // 2
    limits = [int(ends[-1]) * one // workers if len(rows) else 0 for one in (worker - 1, worker)]
    first, stop = np.append(starts, len(rows))[np.searchsorted(middles, limits)]
    return rows[first:stop]
