"""The steps of this site that a name or a selector stands for. No I/O."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from functools import cache
from typing import NamedTuple

import numpy as np

from cubelake.catalog.eras import Mark
from cubelake.catalog.runs.numbering import numbers_of
from cubelake.catalog.state.hiding_codes import ranges_of, sequences_in
from cubelake.catalog.state.spans import BURIED, Bound
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.view import View
from cubelake.catalog.views.fields import asked_of, is_asked
from cubelake.errors import BadRequest
from cubelake.gateway.runs.calls import Place, StepCounts, StepQuery
from cubelake.model.arrays import Flags, Ints, distinct, without
from cubelake.model.calendars import Calendar
from cubelake.model.moments import Moments, time_key
from cubelake.model.run_names import run_name, simulation_keys, simulation_name
from cubelake.protocol.api import Changed
from cubelake.query import Request, Timing
from cubelake.query.match.choice import leads_of_part
from cubelake.runs.record import FieldSelection
from cubelake.security.tokens import Projects, is_member

# Variables by their stream's name, their timing and their `timespan`.
_Held = dict[tuple[str, Timing, str | None], list[int]]


class Chosen(NamedTuple):
    """Steps of one stream, for variables that all have them."""

    stream: Stream
    variables: frozenset[int] | None  # None for whole steps
    steps: Ints

    @property
    def sample(self) -> int | None:
        return min(self.variables) if self.variables else None

    @property
    def readable(self) -> Ints:
        return self.stream.readable(self.sample, self.steps)

    @property
    def unexpired(self) -> Ints:
        """The steps that can be read, or are only withdrawn."""
        return self.stream.without_withdrawals().readable(self.sample, self.steps)

    @property
    def unfreed(self) -> Ints:
        return self.stream.unfreed(self.sample, self.steps)

    @property
    def other_steps(self) -> Ints:
        return without(self.stream.all_steps(), self.steps)


def select(view: View, steps: StepQuery, *, hidden: bool = False) -> list[Chosen]:
    """Without `hidden`, it may leave out streams in which nothing can be read."""
    if steps.request:
        return _steps_of(steps.request, *_held_by(view, steps.request, 0 if hidden else BURIED))
    assert steps.name is not None
    if steps.first != 1 or steps.last is not None:
        return _by_sequence(view, steps.name, steps.first, steps.last)
    return _by_name(view, steps.name)


def select_in_turn(
    view: View, steps: StepQuery, is_wanted: Callable[[Stream], bool]
) -> Iterator[list[Chosen]]:
    """Yields each simulation's steps, in the order of their names, and finds them only then."""
    if not (request := steps.request):
        yield [one for one in select(view, steps) if is_wanted(one.stream)]
        return
    (streams, held), by_source = _held_by(view, request, BURIED), defaultdict[str, _Held](dict)
    for kind, numbers in held.items():
        if is_wanted(stream := streams[kind[0]]):
            by_source[stream.source][kind] = numbers
    for name in sorted(by_source):
        yield _steps_of(request, streams, by_source[name])


def count(view: View, chosen: list[Chosen]) -> StepCounts:
    """Counts the chosen steps. One that lies in several streams counts once."""

    def expired(one: Chosen) -> Ints:
        return one.stream.unhidden(one.sample, one.steps[~one.stream.are_live(one.steps)])

    live = _times((one.stream, one.readable) for one in chosen)
    gone = without(_times((one.stream, expired(one)) for one in chosen), live)
    expiries = [one.stream.expiries_of(one.readable) for one in chosen]
    return StepCounts(
        live=len(live),
        expired=len(gone),
        first_expiry=min((float(own.min()) for own in expiries if len(own)), default=None),
        sources=sorted({one.stream.source for one in chosen}),
        keys=run_keys(view, chosen),
        live_at=Moments.of_sortable(live).pack(),
        expired_at=Moments.of_sortable(gone).pack(),
    )


def run_keys(view: View, chosen: list[Chosen]) -> dict[str, dict[str, str]]:
    """Returns the keys of each run that has any of the steps left, by its default name."""
    numbers = {n for one in chosen if len(one.unexpired) for n in one.variables or ()}
    variables = map(view.variable, sorted(numbers))
    return {simulation_name(variable): simulation_keys(variable) for variable in variables}


def is_foreign(view: View, chosen: list[Chosen], projects: Projects) -> bool:
    theirs = {view.project_by_name(one.stream.name) for one in chosen}
    theirs = theirs.union(*(view.projects_placed_by(one.stream.source) for one in chosen))
    return not all(is_member(projects, project) for project in theirs)


def saved_by(chosen: list[Chosen], mark: Mark) -> list[Chosen]:
    """Returns the steps that had been saved by the mark."""
    then = (c._replace(steps=c.steps[c.steps <= c.stream.last_at(mark.entry)]) for c in chosen)
    return [one for one in then if len(one.steps)]


def reinstated(one: Chosen, entry: int = -1) -> Chosen:
    """Keeps the steps in which an entry after that one has reinstated a field."""
    later = one.stream.hidings[one.stream.count_hidings_by(entry) :]
    again = tuple(ends for hiding in later if hiding.kind == "reinstated" for ends in hiding.steps)
    return one._replace(steps=one.steps[np.isin(one.steps, sequences_in(again))])


def shown_since(one: Chosen, entry: int) -> Chosen:
    """Keeps the steps that later entries have saved or reinstated."""
    saved = one.steps[one.steps > one.stream.last_at(entry)]
    return one._replace(steps=np.union1d(saved, reinstated(one, entry).steps))


def selections_of(places: Iterable[Place]) -> tuple[FieldSelection, ...]:
    steps: defaultdict[tuple[str, int], list[int]] = defaultdict(list)
    for stream, sequence, variable in places:
        steps[stream, variable].append(sequence)
    alike = defaultdict(list)
    for (stream, variable), own in steps.items():
        alike[stream, ranges_of(np.sort(own))].append(variable)
    return tuple(FieldSelection(*where, frozenset(own)) for where, own in alike.items())


def summarize(view: View, site: str, selections: list[FieldSelection]) -> list[Changed]:
    """Says what the fields are, for each simulation. Every selection must name its variables."""
    by_source: defaultdict[str, list[Chosen]] = defaultdict(list)
    for one in selections:
        stream = view.stream_of(one)
        by_source[stream.source].append(Chosen(stream, one.variables, sequences_in(one.steps)))
    summaries = []
    for source, own in sorted(by_source.items()):
        ends = [one.stream.moment(int(at)) for one in own for at in one.steps[[0, -1]]]
        first, last = (time_key(own[0].stream.axes, *at) for at in (min(ends), max(ends)))
        steps = len(_times((one.stream, one.steps) for one in own))
        summaries.append(Changed(site, source, steps, _count_fields(own), first, last))
    return summaries


def _count_fields(chosen: list[Chosen]) -> int:
    """Counts a field once, though both an attempt and an order may name it."""
    naming = defaultdict[tuple[str, int], list[int]](list)
    for at, one in enumerate(chosen):
        for variable in one.variables or ():
            naming[one.stream.name, variable].append(at)
    return sum(
        variables * len(distinct(np.concatenate([chosen[at].steps for at in named])))
        for named, variables in Counter(map(tuple, naming.values())).items()
    )


def _times(steps: Iterable[tuple[Stream, Ints]]) -> np.ndarray:
    moments = (stream.moments(own).sortable() for stream, own in steps)
    return distinct(np.concatenate([np.zeros(0, complex), *moments]))


def _by_name(view: View, name: str) -> list[Chosen]:
    """The fields that were saved under the name, or that have it as their default name."""
    named = {
        stream.name: stream for own in view.continuations(name) for stream in view.streams_in(own)
    }
    chosen = [Chosen(stream, None, stream.all_steps()) for stream in named.values()]
    for stream in view.streams_by_default_name(name):
        if stream.name not in named:
            chosen += _of_run(view, stream, name, stream.all_steps())
    without_run = name.rpartition("_")[0]
    for stream in view.streams_by_default_name(without_run):
        ends = (run_name(without_run, base) for base, _ in (stream.begins, stream.ends))
        if stream.name not in named and next(ends) <= name <= next(ends):
            bases = stream.moments(steps := stream.all_steps()).base
            for base in distinct(bases).tolist():
                if run_name(without_run, base) == name:
                    chosen += _of_run(view, stream, without_run, steps[bases == base])
    return chosen


def _of_run(view: View, stream: Stream, default_name: str, steps: Ints) -> list[Chosen]:
    """Leaves out the fields of other runs that were saved under the same name."""
    if len(stream.default_names) == 1:
        return [Chosen(stream, None, steps)]
    numbers = stream.schema.variables.tolist()
    own = (n for n in numbers if simulation_name(view.variable(n)) == default_name)
    return held_in(stream, own, steps)


def held_in(stream: Stream, variables: Iterable[int], steps: Ints) -> list[Chosen]:
    return [
        Chosen(stream, frozenset(alike), own)
        for alike in stream.alike(variables)
        if len(own := stream.steps_of(alike[0], steps))
    ]


def _by_sequence(view: View, name: str, first: int, last: int | None) -> list[Chosen]:
    if not (simulation := view.simulation(name)):
        return []
    last = simulation.last if last is None else last
    if not 1 <= first <= last <= simulation.last:
        raise BadRequest(f"the stream has steps 1 to {simulation.last}, not {first} to {last}")
    chosen = []
    for stream in view.streams_in(name):
        numbers = numbers_of(simulation, stream.name, steps := stream.all_steps())
        chosen.append(Chosen(stream, None, steps[(first <= numbers) & (numbers <= last)]))
    return chosen


def _bounds_of(request: Request) -> Callable[[Calendar], tuple[Bound, Bound]]:
    @cache
    def bounds(calendar: Calendar) -> tuple[Bound, Bound]:
        low, high = request.in_calendar(calendar).base_bounds()
        return (low, -math.inf), (high, math.inf)

    return bounds


def _held_by(view: View, request: Request, left_out: int) -> tuple[dict[str, Stream], _Held]:
    streams, held, bounds = {}, defaultdict(list), _bounds_of(request)
    for number, known, own in view.match(request):
        timing = request.timing(known.variable)
        if timing.calendar != request.calendar and not asked_of(request, own):
            continue  # Only a run that is asked for may refuse a date that its calendar lacks.
        for stream in own.reaching(*bounds(timing.calendar), left_out):
            if is_asked(request, stream):
                streams[stream.name] = stream
                held[stream.name, timing, known.variable.key.get("timespan")].append(number)
    return streams, held


def _steps_of(request: Request, streams: dict[str, Stream], held: _Held) -> list[Chosen]:
    chosen, bounds = [], _bounds_of(request)
    for (name, timing, timespan), numbers in held.items():
        stream = streams[name]
        steps = stream.steps_between(*bounds(timing.calendar))
        steps = steps[are_asked(request, timing, timespan, stream.moments(steps))]
        chosen += held_in(stream, numbers, steps)
    return chosen


def are_asked(request: Request, timing: Timing, timespan: str | None, moments: Moments) -> Flags:
    """Whether the request asks for such a variable's field at each of the moments."""
    in_parts = [leads_of_part(timespan, part, moments.lead) for part in request.parts]
    asked: Flags = np.any(in_parts, axis=0)
    return asked if (mask := request.mask(timing, moments)) is None else asked & mask
