"""For how long this site's mirrors keep its steps. No I/O.

A mirror neither copies a version that is here, nor brings it back once it has expired. So it must
keep such a step for as long as one that it copied. An order extends the steps that are here, and
every later commit carries the expiry of the mirrors that fit its steps.
"""

import contextlib
import functools
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from cubelake.catalog.records import KeepMirrored, Lengthen, OrderMirror
from cubelake.catalog.rules.mirroring import MOST_MIRRORS
from cubelake.catalog.state.hiding_codes import ranges_of
from cubelake.catalog.state.rows import MirrorRow
from cubelake.catalog.view import View
from cubelake.errors import BadRequest
from cubelake.gateway.runs import selecting
from cubelake.gateway.runs.calls import StepQuery
from cubelake.gateway.runs.selecting import Chosen
from cubelake.model.field import Variable
from cubelake.model.moments import Moment, Moments
from cubelake.model.run_names import base_in_name, simulation_name
from cubelake.query import Request, parse_request
from cubelake.query.match.index import VariableIndex
from cubelake.query.parse.spelling import CAPITAL_M, parse_expiry
from cubelake.security.tokens import Identity, Projects, is_member

EVERY_ENTRY = 2**62  # as a MirrorRow's `kept`, once it can leave the rest to commits
Step = tuple[str, int]  # stream and sequence


class Arrival(NamedTuple):
    """Fields of one step that are about to be saved or reinstated."""

    step: Step
    simulation: str
    project: str
    moment: Moment
    variables: frozenset[int]


@dataclass
class MirrorExpiries:
    now: Callable[[], float]
    default_expiry: float
    is_revoked: Callable[[Identity], bool]
    as_granted: Callable[[Identity], Identity] = lambda owner: owner

    def narrowed(self, row: MirrorRow) -> MirrorRow:
        """Returns the mirror with only those projects that its owner still has."""
        return replace(row, order=replace(row.order, owner=self.as_granted(row.order.owner)))

    def of_order(self, order: OrderMirror, since: float | None = None) -> float:
        """Returns until when it keeps a step that came then, or now. 0 if it keeps none."""
        if not self.is_revoked(order.owner):
            since, text = self.now() if since is None else since, order.expires
            with contextlib.suppress(BadRequest):  # Its date has passed.
                text = text and CAPITAL_M.sub("m", text)  # An order of format 5 may have one.
                return since + self.default_expiry if text is None else parse_expiry(text, since)
        return 0.0

    def of_steps(self, view: View, arrivals: Iterable[Arrival]) -> dict[Step, float]:
        """Returns the latest expiry that any mirror gives each step, for those that one fits."""
        if not (view.mirrors and (arrivals := list(arrivals))):
            return {}
        fitting, found = _Fitting(view, arrivals), dict[Step, float]()
        for row in view.mirrors.values():
            fitted = fitting.steps(steps_of(self.narrowed(row).order))
            if expires := self.of_order(row.order) if fitted else 0.0:
                found |= {step: max(expires, found.get(step, 0.0)) for step in fitted}
        return found


class _Fitting:
    """As `selecting.select`, for fields that the catalog need not have yet."""

    def __init__(self, view: View, arrivals: list[Arrival]) -> None:
        self._alike = defaultdict[frozenset[int], list[Arrival]](list)
        for one in arrivals:
            self._alike[one.variables].append(one)
        self._variables = {number: view.variable(number) for own in self._alike for number in own}

    def steps(self, query: StepQuery) -> set[Step]:
        found = self._by_keys(query.request) if query.request else self._by_name(query.name or "")
        return {one.step for one in found if is_member(query.projects, one.project)}

    @functools.cached_property
    def _index(self) -> VariableIndex:
        (index := VariableIndex()).add_all(self._variables)
        return index

    @functools.cached_property
    def _runs(self) -> dict[frozenset[int], set[str]]:
        return {own: {simulation_name(self._variables[n]) for n in own} for own in self._alike}

    def _by_name(self, name: str) -> Iterator[Arrival]:
        base = base_in_name(name, forecasts := name.rpartition("_")[0])
        for variables, arrivals in self._alike.items():
            runs = self._runs[variables]
            for one in arrivals:
                is_that_forecast = one.moment[0] == base and forecasts in runs
                if is_that_forecast or name in runs or name in (one.simulation, one.step[0]):
                    yield one

    def _by_keys(self, request: Request) -> Iterator[Arrival]:
        matched, names = frozenset(self._index.match(request)), request.streams
        for variables, arrivals in self._alike.items() if matched else ():
            if names is not None:
                arrivals = [one for one in arrivals if {one.simulation, one.step[0]} & {*names}]
            own = (self._variables[number] for number in variables & matched)
            yield from _asked_for(request, own, arrivals) if arrivals else ()


def _asked_for(
    request: Request, variables: Iterable[Variable], arrivals: list[Arrival]
) -> list[Arrival]:
    moments, asked = Moments.of(one.moment for one in arrivals), np.zeros(len(arrivals), bool)
    for timing, timespan in {(request.timing(one), one.key.get("timespan")) for one in variables}:
        with contextlib.suppress(BadRequest):  # The run's calendar lacks the selector's dates.
            asked |= selecting.are_asked(request, timing, timespan, moments)
    return [arrivals[at] for at in np.flatnonzero(asked).tolist()]


def keeping(view: View, row: MirrorRow, chosen: list[Chosen], expires: float) -> KeepMirrored:
    """`chosen` has what its selector fits, in each stream that has changed since `row.kept`."""
    own = (one for one in chosen if not selecting.is_foreign(view, [one], row.order.owner.sees))
    lengthen = [
        Lengthen(one.stream.name, first, last, expires)
        for one in (*own, *_in_doubt(view, steps_of(row.order)))
        for first, last in ranges_of(selecting.shown_since(one, row.kept).unfreed)
    ]
    return KeepMirrored(row.order.id, row.changed, EVERY_ENTRY, lengthen)


def _in_doubt(view: View, steps: StepQuery) -> Iterator[Chosen]:
    """Such a run may turn out to be open, and nothing would extend it then."""
    if names := {run.name for run in view.runs_in_doubt()}:
        chosen = fitted(view, steps)
        yield from (one for one in chosen if names.intersection(one.stream.default_names))


def fitted(view: View, steps: StepQuery, since: int = -1) -> list[Chosen]:
    """Selects in the streams that have changed since that entry.

    A run whose calendar lacks the selector's dates is left out, and the others are not.
    """
    try:
        found = selecting.select_in_turn(view, steps, lambda stream: stream.changed > since)
        return [one for own in found for one in own]
    except BadRequest:
        if not (request := steps.request) or len(request.streams or ()) == 1:
            return []
    names = request.streams or {name for one in view.match(request) for name in one.streams.sources}
    each = (replace(steps, request=replace(request, streams=[name])) for name in sorted(names))
    return [one for own in each for one in fitted(view, own, since)]


def steps_of(order: OrderMirror) -> StepQuery:
    return _parsed(order.selector, order.owner.sees)


@functools.lru_cache(2 * MOST_MIRRORS)
def _parsed(selector: bytes, projects: Projects) -> StepQuery:
    if isinstance(given := msgspec.json.decode(selector), str):
        return StepQuery(given, projects=projects)
    return StepQuery(request=parse_request(given), projects=projects)
