"""The steps of this site that a name or a selector stands for. No I/O."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import NamedTuple

import numpy as np

from cubelake.catalog.eras import Mark
from cubelake.catalog.records import OPEN
from cubelake.catalog.simulations.numbering import numbers_of
from cubelake.catalog.state.spans import ALL_TIME, BURIED
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.state.veils import ranges_of, sequences_in
from cubelake.catalog.view import View, is_asked
from cubelake.errors import BadRequest
from cubelake.gateway.simulations.calls import Place, Purpose, StepCounts, StepQuery
from cubelake.grib.naming.streams import run_name, simulation_keys, simulation_name
from cubelake.model.arrays import Ints, distinct, without
from cubelake.model.moments import Moments, time_key
from cubelake.protocol.api import Changed
from cubelake.query import Request, Timing
from cubelake.query.match.choice import leads_of_part
from cubelake.security.tokens import Projects, is_member
from cubelake.simulations import doubt
from cubelake.simulations.copies import Keys
from cubelake.simulations.record import FieldSelection, RunName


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
    def other_steps(self) -> Ints:
        return without(self.stream.all_steps(), self.steps)


def select(view: View, steps: StepQuery, *, hidden: bool = False) -> list[Chosen]:
    """Without `hidden`, it may leave out streams in which nothing can be read."""
    if steps.request:
        return _by_keys(view, steps.request, 0 if hidden else BURIED)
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
    gone = without(moments(expired), live)
    expiries = [one.stream.expiry_array()[one.readable - one.stream.first_kept] for one in chosen]
    numbers = {n for one in chosen if len(unexpired(one)) for n in one.variables or ()}
    variables = map(view.variable, sorted(numbers))
    return StepCounts(
        live=len(live),
        expired=len(gone),
        withdrawn=len(moments(lambda one: without(unexpired(one), one.readable))),
        first_expiry=min((float(own.min()) for own in expiries if len(own)), default=None),
        sources=sorted({one.stream.source for one in chosen}),
        keys={simulation_name(variable): simulation_keys(variable) for variable in variables},
        format=view.format,
        live_at=_packed(live),
        expired_at=_packed(gone),
    )


def _packed(times: np.ndarray) -> bytes:
    return Moments(times.real.astype(np.int64), times.imag.astype(np.int64)).pack()


def is_foreign(view: View, chosen: list[Chosen], projects: Projects) -> bool:
    owners = (view.owner_by_name(one.stream.name) for one in chosen)
    theirs = {owner.project for owner in owners if owner}
    theirs = theirs.union(*(view.projects_placed_by(one.stream.source) for one in chosen))
    return not all(is_member(projects, project) for project in theirs)


def is_whole(view: View, chosen: list[Chosen]) -> bool:
    """Whether the chosen steps hold every field of their simulations, withdrawn ones too."""
    covered: defaultdict[str, set[int]] = defaultdict(set)
    for one in chosen:
        if not len(one.stream.without_withdrawals().readable(one.sample, one.other_steps)):
            covered[one.stream.name].update(one.variables or one.stream.schema.variables.tolist())
    sources = sorted({one.stream.source for one in chosen})
    streams = (stream for name in sources for stream in view.streams_in(name).reaching(*ALL_TIME))
    return all(len(covered[s.name]) == len(s.schema.variables) or not s.expiries for s in streams)


def saved_by(chosen: list[Chosen], mark: Mark) -> list[Chosen]:
    """Returns the steps that had been saved by the mark."""
    then = (c._replace(steps=c.steps[c.steps <= c.stream.last_at(mark.entry)]) for c in chosen)
    return [one for one in then if len(one.steps)]


def fields_for(
    view: View, chosen: list[Chosen], purpose: Purpose, mark: Mark
) -> list[FieldSelection]:
    """Returns the fields that an order names."""
    fields = [FieldSelection(c.stream.name, ranges_of(c.steps), c.variables) for c in chosen]
    if purpose == "reinstate":
        return _last_withdrawn(
            view, [own for one in fields for own in view.reinstatable(one, mark.entry)]
        )
    return view.readable_among(fields) if purpose == "withdraw" else fields


def _last_withdrawn(view: View, fields: list[FieldSelection]) -> list[FieldSelection]:
    """Keeps one version of each key. Only fields that were saved before format 4 can have more."""
    versions: defaultdict[int, list[int]] = defaultdict(list)
    for place, one in enumerate(fields):
        for variable in one.variables or ():
            versions[variable].append(place)
    alike: defaultdict[tuple[int, ...], list[int]] = defaultdict(list)
    for variable, places in versions.items():
        alike[*places].append(variable)
    kept = []
    for group, variables in alike.items():
        parts = [(view.stream_of(fields[at]), sequences_in(fields[at].steps)) for at in group]
        times = np.concatenate([stream.moments(steps).sortable() for stream, steps in parts])
        hidings = (stream.hidings_of(variables[0], steps) for stream, steps in parts)
        entries = np.concatenate([np.take([h.entry for h in own], at) for own, at in hidings])
        order, is_last = np.argsort(-entries, kind="stable"), np.zeros(len(times), bool)
        is_last[order[np.unique(times[order], return_index=True)[1]]] = True
        flags = np.split(is_last, np.cumsum([len(steps) for _, steps in parts])[:-1])
        kept += [
            FieldSelection(stream.name, ranges_of(steps[own]), frozenset(variables))
            for (stream, steps), own in zip(parts, flags, strict=True)
            if own.any()
        ]
    return kept


def describe(
    view: View,
    chosen: list[Chosen],
    fields: list[FieldSelection],
    purpose: Purpose,
    mark: Mark,
    site: str,
) -> StepCounts:
    """Tells what an order that names these fields would change."""
    found = then = count(view, chosen)
    if mark.entry < view.index:  # The order may be a repeat, whose fields have been saved again.
        then = count(view, [one._replace(stream=one.stream.as_of(mark.entry)) for one in chosen])
    found.mark, found.meant = str(mark), then.live + then.withdrawn
    if purpose == "publish":
        found.whole = is_whole(view, chosen)
        streams = {(name, one.stream.source) for one in chosen for name in one.stream.default_names}
        owners = ((name, source, view.owner_by_name(source)) for name, source in sorted(streams))
        found.private = [
            (RunName(n, own.project), s) for n, s, own in owners if own and own.project
        ]
        return found
    unexpired = ((one.stream, one.steps[one.stream.are_live(one.steps)]) for one in chosen)
    found.unexpired = _count_moments(unexpired)
    if purpose == "free":
        found.meant = found.unexpired
    by_record = defaultdict(list)
    for selection in fields:
        by_record[record_for(view, view.stream_of(selection))].append(selection)
    found.fields = [(run, tuple(own)) for run, own in by_record.items()]
    # A later copy with the key of a hidden field is of another version.
    shown = (view.readable_among(own) if purpose == "free" else own for own in by_record.values())
    found.keys_meant = [tuple(_keys_of(view, one) for one in own) for own in shown]
    changed = view.readable_among(fields) if purpose == "free" else fields
    found.changes = summarize(view, site, changed)
    return found


def _keys_of(view: View, fields: FieldSelection) -> Keys:
    stream = view.stream_of(fields)
    numbers = fields.variables or stream.schema.variables.tolist()
    return Keys.of(map(view.variable, numbers), stream.moments(sequences_in(fields.steps)))


def selections_of(places: Iterable[Place]) -> tuple[FieldSelection, ...]:
    steps: defaultdict[tuple[str, int], list[int]] = defaultdict(list)
    for stream, sequence, variable in places:
        steps[stream, variable].append(sequence)
    alike = defaultdict(list)
    for (stream, variable), own in steps.items():
        alike[stream, ranges_of(np.sort(own))].append(variable)
    return tuple(FieldSelection(*where, frozenset(own)) for where, own in alike.items())


def record_for(view: View, stream: Stream) -> RunName:
    """Returns the record that keeps orders about the stream. It must be one that sites share."""
    project = (view.owner_by_name(stream.name) or OPEN).project
    name = min(stream.default_names, default=stream.source)
    return RunName(name, "" if doubt.is_stand_in(project) else project)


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
        steps = _count_moments((one.stream, one.steps) for one in own)
        fields = sum(len(one.steps) * len(one.variables or ()) for one in own)
        summaries.append(Changed(site, source, steps, fields, first, last))
    return summaries


def _count_moments(steps: Iterable[tuple[Stream, Ints]]) -> int:
    moments = (stream.moments(own).sortable() for stream, own in steps)
    return len(distinct(np.concatenate([np.zeros(0, complex), *moments])))


def _by_name(view: View, name: str) -> list[Chosen]:
    """The fields that were saved under the name, or that have it as their default name."""
    named = {stream.name: stream for stream in view.streams_in(name)}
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
    return _held_in(stream, own, steps)


def _held_in(stream: Stream, variables: Iterable[int], steps: Ints) -> list[Chosen]:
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


def _by_keys(view: View, request: Request, left_out: int) -> list[Chosen]:
    streams: dict[str, Stream] = {}
    held: defaultdict[tuple[str, Timing, str | None], list[int]] = defaultdict(list)
    low, high = request.base_bounds()
    bounds = (low, -math.inf), (high, math.inf)
    for number, known, own in view.match(request):
        timing = request.timing(known.variable)
        for stream in own.reaching(*bounds, left_out):
            if is_asked(request, stream):
                streams[stream.name] = stream
                held[stream.name, timing, known.variable.key.get("timespan")].append(number)
    chosen = []
    for (name, timing, timespan), numbers in held.items():
        stream = streams[name]
        steps = stream.steps_between(*bounds)
        if (asked := request.mask(timing, stream.moments(steps))) is not None:
            steps = steps[asked]
        leads = stream.moments(steps).lead
        in_parts = [leads_of_part(timespan, part, leads) for part in request.parts]
        chosen += _held_in(stream, numbers, steps[np.any(in_parts, axis=0)])
    return chosen
