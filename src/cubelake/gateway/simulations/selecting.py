"""The steps of this site that a name or a selector stands for. No I/O."""

from collections import defaultdict
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from cubelake.catalog.simulations.numbering import numbers_of
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.view import View, is_asked
from cubelake.errors import BadRequest
from cubelake.gateway.simulations.calls import StepCounts, StepQuery
from cubelake.grib.naming.streams import run_name, simulation_keys, simulation_name
from cubelake.model.arrays import Ints, distinct, without
from cubelake.query import Request, Timing
from cubelake.security.tokens import Projects, is_member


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


def select(view: View, steps: StepQuery) -> list[Chosen]:
    if steps.request:
        return _by_keys(view, steps.request)
    assert steps.name is not None
    if steps.first != 1 or steps.last is not None:
        return _by_sequence(view, steps.name, steps.first, steps.last)
    return _by_name(view, steps.name)


def count(view: View, chosen: list[Chosen]) -> StepCounts:
    """Counts the chosen steps. One that lies in several streams counts once."""

    def moments(steps: Callable[[Chosen], Ints]) -> np.ndarray:
        own = (one.stream.moments(steps(one)).sortable() for one in chosen)
        return distinct(np.concatenate([np.zeros(0, complex), *own]))

    def unexpired(one: Chosen) -> Ints:
        return one.stream.without_withdrawals().readable(one.sample, one.steps)

    def expired(one: Chosen) -> Ints:
        return one.stream.unhidden(one.sample, one.steps[~one.stream.are_live(one.steps)])

    live = moments(lambda one: one.readable)
    expiries = [one.stream.expiry_array()[one.readable - one.stream.first_kept] for one in chosen]
    numbers = {n for one in chosen if len(unexpired(one)) for n in one.variables or ()}
    variables = map(view.variable, sorted(numbers))
    return StepCounts(
        live=len(live),
        expired=len(without(moments(expired), live)),
        withdrawn=len(moments(lambda one: without(unexpired(one), one.readable))),
        first_expiry=min((float(own.min()) for own in expiries if len(own)), default=None),
        sources=sorted({one.stream.source for one in chosen}),
        keys={simulation_name(variable): simulation_keys(variable) for variable in variables},
    )


def is_foreign(view: View, chosen: list[Chosen], projects: Projects) -> bool:
    owners = (view.owner_by_name(one.stream.name) for one in chosen)
    theirs = {owner.project for owner in owners if owner}
    theirs = theirs.union(*(view.projects_placed_by(one.stream.source) for one in chosen))
    return not all(is_member(projects, project) for project in theirs)


def is_whole(view: View, chosen: list[Chosen]) -> bool:
    """Whether the chosen steps hold every readable field of their simulations."""
    covered: defaultdict[str, set[int]] = defaultdict(set)
    for one in chosen:
        if len(one.readable) == len(one.stream.readable(one.sample, one.stream.all_steps())):
            covered[one.stream.name].update(one.variables or one.stream.roster.variables.tolist())
    simulations = filter(None, map(view.simulation, sorted({one.stream.source for one in chosen})))
    streams = (stream for simulation in simulations for stream in view.streams_in(simulation))
    return all(len(covered[s.name]) == len(s.roster.variables) or not s.expiries for s in streams)


def _by_name(view: View, name: str) -> list[Chosen]:
    """The steps that were saved under the name, or that have it as their default name."""
    simulation = view.simulation(name)
    own = view.streams_in(simulation) if simulation else []
    whole = {stream.name: stream for stream in [*own, *view.streams_by_default_name(name)]}
    chosen = [Chosen(stream, None, stream.all_steps()) for stream in whole.values()]
    without_run = name.rpartition("_")[0]
    for stream in view.streams_by_default_name(without_run):
        ends = (run_name(without_run, base) for base, _ in (stream.begins, stream.ends))
        if stream.name not in whole and next(ends) <= name <= next(ends):
            bases = stream.moments(steps := stream.all_steps()).base
            runs = [b for b in distinct(bases).tolist() if run_name(without_run, b) == name]
            chosen += [Chosen(stream, None, steps[bases == base]) for base in runs]
    return chosen


def _by_sequence(view: View, name: str, first: int, last: int | None) -> list[Chosen]:
    if not (simulation := view.simulation(name)):
        return []
    last = simulation.last if last is None else last
    if not 1 <= first <= last <= simulation.last:
        raise BadRequest(f"the stream has steps 1 to {simulation.last}, not {first} to {last}")
    chosen = []
    for stream in view.streams_in(simulation):
        numbers = numbers_of(simulation, stream.name, steps := stream.all_steps())
        chosen.append(Chosen(stream, None, steps[(first <= numbers) & (numbers <= last)]))
    return chosen


def _by_keys(view: View, request: Request) -> list[Chosen]:
    streams: dict[str, Stream] = {}
    held: defaultdict[tuple[str, Timing], list[int]] = defaultdict(list)
    low, high = request.base_bounds()
    for number, known, own in view.match(request):
        timing = request.timing(known.variable)
        for stream in own:
            if stream.begins[0] <= high and low <= stream.ends[0] and is_asked(request, stream):
                streams[stream.name] = stream
                held[stream.name, timing].append(number)
    chosen = []
    for (name, timing), numbers in held.items():
        stream = streams[name]
        steps = stream.all_steps()
        if (asked := request.mask(timing, stream.moments(steps))) is not None:
            steps = steps[asked]
        for alike in stream.alike(numbers):
            if len(own_steps := stream.steps_of(alike[0], steps)):
                chosen.append(Chosen(stream, frozenset(alike), own_steps))
    return chosen
