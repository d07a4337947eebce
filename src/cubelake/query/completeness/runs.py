"""How far each run is live, which is how far all its series are due under `all`.

A run is the variables that differ only in parameter, level and soft keys. Each site tells of the
runs that a request reaches, even if it holds none of the variables asked for.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import lru_cache
from hashlib import blake2b
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from cubelake.model.dating import dating_of
from cubelake.model.field import SOFT_KEYS, Variable
from cubelake.model.moments import DAY, Moment
from cubelake.protocol.answer import SiteResult
from cubelake.query.joins import joined
from cubelake.query.match.table import Column, SeriesTable, encode, stock_of
from cubelake.query.parse.spelling import fold
from cubelake.query.request import Request
from cubelake.query.schedules.declared import MEMBER_KEYS
from cubelake.query.schedules.schedule import Schedule
from cubelake.query.selection import Axis, KeyValues

_NAME_A_VARIABLE = frozenset({"param", "levtype", "levelist"})
WITHIN_A_RUN = _NAME_A_VARIABLE.union(SOFT_KEYS)
_TAG, _ALONE, _STEPS = b"run", b"alone", b"steps"  # the kinds of entry in SiteResult.contexts
# Orography and its roughness, masks, and the types and cover of soil, lakes and vegetation.
_FIXED = frozenset(map(str, [*range(26, 31), 43, 74, 129, *range(160, 164), 172, 228002, 228007]))

# A variable, its packed schedule, and its first and last live step if it has any.
Held = tuple[Variable, bytes, tuple[Moment, Moment] | None]
Ensemble = tuple[bytes, ...]  # the digests of runs that differ only in their members


class LiveSpan(NamedTuple):
    """From the first to the last live step of a run's variables that are dated alike."""

    dating: bytes  # its digest
    first: Moment
    last: Moment


class Lone(NamedTuple):
    """A variable's only step at a site, outside the span that the site tells of its run."""

    run: bytes
    span: LiveSpan
    param: str  # or empty, for any variable of a run that has no series at that site
    variable: bytes  # the digest of its identity


class RunSteps(NamedTuple):
    """The steps that a run's forecasts have at a site, as in a Schedule."""

    packed_leads: bytes
    longest_steps: tuple[tuple[int, int], ...]


class RunExtent(NamedTuple):
    """What all the sites have told of a run."""

    spans: tuple[LiveSpan, ...] = ()
    steps: tuple[RunSteps, ...] = ()


class Reaching(NamedTuple):
    extent: RunExtent
    ensembles: tuple[Ensemble, ...]  # all those of an answer that have it


_decode_steps = msgspec.msgpack.Decoder(tuple[bytes, RunSteps]).decode
_decode_lone = msgspec.msgpack.Decoder(Lone).decode
_decode = msgspec.msgpack.Decoder(tuple[bytes, list[LiveSpan]]).decode


def whole_runs(request: Request, *, listing: bool) -> Request | None:
    """The request for every variable of its runs. None if it spells out all that it wants."""
    is_open = any(axis.every for axis in request.axes_of(request.parts[0]).values())
    is_open |= any(request.keys[name].every for name in request.keys.keys() & _NAME_A_VARIABLE)
    if not (listing or is_open or (request.valid and not request.valid.is_closed)):
        return None
    keys = {name: values for name, values in request.keys.items() if name not in WITHIN_A_RUN}
    return replace(request, keys=keys, parts=Request().parts, exact=False, only=())


def told(request: Request, held: Iterable[Held]) -> list[tuple]:
    """The entries of SiteResult.contexts that say how far the runs of these variables are live.

    A constant may have any date, so it does not count. Only all sites together know what is one.
    """
    found: defaultdict[bytes, set[LiveSpan]] = defaultdict(set)
    lone = []
    for stored, cadence, ends in held:
        variable = joined(request, stored).variable
        spans = found[run := _run_of(variable)]
        if ends:
            span = LiveSpan(digest(dating_of(stored)), *ends)
            has_one_step, is_declared = _shown_by(cadence)
            if has_one_step and (not is_declared or _is_fixed(stored)):
                lone.append((run, span, variable))
            else:
                spans.add(span)
    widest = {run: _widest(found[run]) for run in sorted(found)}
    entries = [(_TAG, msgspec.msgpack.encode(own)) for own in widest.items()]
    steps = {(run, span) for run, span, _ in lone}
    outside = {Lone(run, span, "", b"") for run, span in steps if not widest[run]} | {
        Lone(run, span, own.key["param"], digest(own.identity))
        for run, span, own in lone
        if widest[run] and not _is_within(span, widest[run])
    }
    return entries + [(_ALONE, msgspec.msgpack.encode(one)) for one in sorted(outside)]


@lru_cache(1024)
def _shown_by(cadence: bytes) -> tuple[bool, bool]:
    """Whether it has only one step, and whether regular output is declared there."""
    schedule = Schedule.unpack(cadence)
    if not schedule.only_step:
        return False, False
    [outputs] = schedule.declared.in_force(np.array([schedule.first // DAY]))
    return True, any(one.gives_bases and not one.irregular for one in outputs)


def asks_for_steps(request: Request) -> bool:
    """Whether it leaves it to the schedule which steps of a forecast it wants."""
    axes = (request.axes_of(part).get("step") for part in request.parts)
    return bool(request.valid) or any(axis and (axis.every or axis.spans) for axis in axes)


def told_steps(request: Request, held: Iterable[tuple[Variable, bytes]]) -> list[tuple]:
    """The entries of SiteResult.contexts that say which steps these variables' forecasts have."""
    cadences: defaultdict[bytes, set[bytes]] = defaultdict(set)
    for variable, cadence in held:
        cadences[_run_of(joined(request, variable).variable)].add(cadence)
    merged = ((run, Schedule.merged(frozenset(cadences[run]))) for run in sorted(cadences))
    return [
        (_STEPS, msgspec.msgpack.encode((run, RunSteps(own.packed_leads, own.longest_steps))))
        for run, own in merged
        if own.longest_steps
    ]


def _is_fixed(variable: Variable) -> bool:
    return variable.key["param"] in _FIXED and "levelist" not in variable.key


def _is_within(step: LiveSpan, spans: list[LiveSpan]) -> bool:
    return bool(spans) and min(s.first for s in spans) <= step.first <= max(s.last for s in spans)


def _widest(spans: set[LiveSpan]) -> list[LiveSpan]:
    """One for each dating."""
    widest: dict[bytes, LiveSpan] = {}
    for span in sorted(spans):
        earlier = widest.setdefault(span.dating, span)
        widest[span.dating] = earlier._replace(last=max(earlier.last, span.last))
    return list(widest.values())


def untold(result: SiteResult) -> SiteResult:
    """Without the spans, which only the judge needs."""
    return replace(
        result, contexts=[entry for entry in result.contexts if entry[0] not in (_TAG, _ALONE)]
    )


def run_extents(table: SeriesTable, results: list[SiteResult]) -> Column[Reaching]:
    """For each row, how far its ensemble reaches."""
    if not (table.size and any(result.contexts for result in results)):
        return Column(np.zeros(table.size, np.int64), [Reaching(RunExtent(), ((),))])
    ensembles = _ensembles_in(table)
    codes, extents = encode(map(extents_of(results), ensembles.values))
    alike = [list[Ensemble]() for _ in extents]
    for code, ensemble in zip(codes.tolist(), ensembles.values, strict=True):
        alike[code].append(ensemble)
    return Column(codes[ensembles.codes], list(map(Reaching, extents, map(tuple, alike))))


def _ensembles_in(table: SeriesTable) -> Column[Ensemble]:
    """For each row, its run and those of the other members asked for."""
    names = set(table.names) - WITHIN_A_RUN
    runs, ensembles = (
        table.alike(own, table.shapes.codes) for own in (names, names.difference(MEMBER_KEYS))
    )
    members: defaultdict[int, list[bytes]] = defaultdict(list)
    for row in np.unique(runs, return_index=True)[1].tolist():
        members[int(ensembles[row])].append(_run_of(table.variables[row]))
    return Column(ensembles, [tuple(members[at]) for at in range(len(members))])


def extents_of(results: list[SiteResult]) -> Callable[[Ensemble], RunExtent]:
    """Gives what all the sites have told of an ensemble's runs."""
    told: dict[tuple[bytes, bytes], tuple] = {}
    for result in results:
        for tag, packed in result.contexts:
            run, facts = _read(tag, packed)
            told[tag, run] = told.get((tag, run), ()) + facts

    def of(ensemble: Ensemble, tag: bytes) -> tuple:
        return tuple(sorted({one for run in ensemble for one in told.get((tag, run), ())}))

    if not told:  # as when the request gives its dates
        return lambda runs: RunExtent((), ())
    return lambda runs: RunExtent(of(runs, _TAG) or of(runs, _ALONE), of(runs, _STEPS))


@lru_cache(1024)
def _read(tag: bytes, packed: bytes) -> tuple[bytes, tuple]:
    """The run that an entry of SiteResult.contexts tells of, and what it tells."""
    if tag == _TAG:
        run, spans = _decode(packed)
        return run, tuple(spans)
    if tag in (_ALONE, _STEPS):
        run, fact = _decode_lone(packed)[:2] if tag == _ALONE else _decode_steps(packed)
        return run, (fact,)
    return b"", ()


def _spans_in(results: Iterable[SiteResult]) -> defaultdict[bytes, list[LiveSpan]]:
    known: defaultdict[bytes, list[LiveSpan]] = defaultdict(list)
    for tag, packed in (entry for result in results for entry in result.contexts):
        if tag == _TAG:
            run, spans = _decode(packed)
            known[run] += spans
    return known


def inquiries(request: Request, results: list[SiteResult]) -> dict[str, Request]:
    """By site, a listing that shows whether a lone field is part of a series at another.

    It needs no fields, since a result tells each variable's schedule whatever the times asked.
    """
    lone, found = _undecided(results), {}
    runs_at = {result.site: _spans_in([result]) for result in results if lone}
    shared = [
        (site, one) for site, one in lone if sum(one.run in own for own in runs_at.values()) > 1
    ]
    for name, runs in runs_at.items():
        asked = {o.param for site, o in shared if o.run in runs and (site != name or not o.param)}
        if asked and (wide := whole_runs(request, listing=True)):
            listed = () if "" in asked else sorted(fold("param", one) for one in asked)
            params = KeyValues(tuple(listed))
            wide = wide.with_times({"date": Axis(((0, 0, 1),))}, None)
            keys = wide.keys | {"param": params}
            found[name] = replace(wide, keys=keys, feature=None, reduce=None)
    return found


def with_lone_steps(results: list[SiteResult], listings: list[SiteResult]) -> list[SiteResult]:
    """With the steps that count for their run's span, as the `inquiries` have shown."""
    only_steps = defaultdict[bytes, set[Moment | None]](set)
    lone = {one for _, one in _undecided(results)}
    for listing in listings:
        schedules = list(map(Schedule.unpack, listing.cadences))
        for series in listing.series:
            variable, own = series.variable, schedules[series.cadence]
            identity, ends = digest(variable.identity), stock_of(listing, series).ends
            if not own.empty:
                only_steps[identity].add(step := own.only_step)
                if step and ends:
                    span = LiveSpan(digest(dating_of(variable)), step, step)
                    lone.add(Lone(_run_of(variable), span, "", identity))
    spans = {(one.run, one.span) for one in lone if only_steps[one.variable] - {one.span.first}}
    more = [(_TAG, msgspec.msgpack.encode((run, [span]))) for run, span in sorted(spans)]
    return [replace(results[0], contexts=results[0].contexts + more), *results[1:]]


def _undecided(results: list[SiteResult]) -> list[tuple[str, Lone]]:
    """The lone steps that would widen their run's span, each with its site."""
    entries = ((result.site, *entry) for result in results for entry in result.contexts)
    lone = [(site, _decode_lone(packed)) for site, tag, packed in entries if tag == _ALONE]
    known = _spans_in(results if lone else ())
    return [(site, one) for site, one in lone if not _is_within(one.span, known[one.run])]


@lru_cache(4096)
def digest(value: object) -> bytes:
    """Runs and datings are only compared, so a few bytes stand for them in every answer."""
    return blake2b(msgspec.msgpack.encode(value), digest_size=8).digest()


def _run_of(variable: Variable) -> bytes:
    keys = [pair for pair in variable.key.items() if pair[0] not in WITHIN_A_RUN]
    return digest((tuple(sorted(keys)), variable.axes))
