"""How far each run is live, which is how far all its series are due under `all`.

A run is the variables that differ only in parameter, level and soft keys. Each site tells of the
runs that a request reaches, even if it holds none of the variables asked for.
"""

from collections import defaultdict
from collections.abc import Iterable
from functools import lru_cache
from hashlib import blake2b
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from cubelake.model.dating import dating_of
from cubelake.model.field import SOFT_KEYS, Variable
from cubelake.model.moments import Moment, ends_of
from cubelake.protocol.answer import SiteResult
from cubelake.query.joins import joined
from cubelake.query.match.table import Column, SeriesTable, encode
from cubelake.query.parse.spelling import fold
from cubelake.query.request import Request
from cubelake.query.schedules.declared import MEMBER_KEYS
from cubelake.query.selection import Axis, KeyValues

_NAME_A_VARIABLE = frozenset({"param", "levtype", "levelist"})
WITHIN_A_RUN = _NAME_A_VARIABLE.union(SOFT_KEYS)
_TAG = b"run"  # tells these entries of SiteResult.contexts from those of a site of format 2

_ALONE = b"alone"  # the tag of a Lone


class LiveSpan(NamedTuple):
    """From the first to the last live step of a run's variables that are dated alike."""

    dating: bytes  # its digest
    first: Moment
    last: Moment


class Lone(NamedTuple):
    """A variable's only live step at a site, outside the span that the site tells of its run."""

    run: bytes
    span: LiveSpan
    param: str
    variable: bytes  # the digest of its identity


_decode_lone = msgspec.msgpack.Decoder(Lone).decode
_decode = msgspec.msgpack.Decoder(tuple[bytes, list[LiveSpan]]).decode


def whole_runs(request: Request, *, listing: bool) -> Request | None:
    """The request for every variable of its runs. None if it spells out all that it wants."""
    is_open = any(axis.every for axis in request.axes_of(request.parts[0]).values())
    is_open |= any(request.keys[name].every for name in request.keys.keys() & _NAME_A_VARIABLE)
    if not (listing or is_open or (request.valid and not request.valid.is_closed)):
        return None
    keys = {name: values for name, values in request.keys.items() if name not in WITHIN_A_RUN}
    return replace(request, keys=keys, parts=Request().parts, exact=False)


def told(request: Request, ends: Iterable[tuple[Variable, Moment, Moment]]) -> list[tuple]:
    """The entries of SiteResult.contexts, given each variable's first and last live step.

    A field that is alone in time, as orography is, may have any date. It counts only if all are.
    """
    found: defaultdict[bytes, set[LiveSpan]] = defaultdict(set)
    lone = []
    for stored, first, last in ends:
        variable = joined(request, stored).variable
        run, span = _run_of(variable), LiveSpan(digest(dating_of(stored)), first, last)
        found[run].add(span)
        if first == last:
            lone.append((run, span, variable))
    widest = {run: _widest(found[run]) for run in sorted(found)}
    entries = [(_TAG, msgspec.msgpack.encode(own)) for own in widest.items()]
    return entries + [
        (_ALONE, msgspec.msgpack.encode(Lone(run, span, own.key["param"], digest(own.identity))))
        for run, span, own in lone
        if not _is_within(span, widest[run])
    ]


def _is_within(step: LiveSpan, spans: list[LiveSpan]) -> bool:
    return bool(spans) and min(s.first for s in spans) <= step.first <= max(s.last for s in spans)


def _widest(spans: set[LiveSpan]) -> list[LiveSpan]:
    """One for each dating."""
    widest: dict[bytes, LiveSpan] = {}
    for span in sorted([span for span in spans if span.first < span.last] or spans):
        earlier = widest.setdefault(span.dating, span)
        widest[span.dating] = earlier._replace(last=max(earlier.last, span.last))
    return list(widest.values())


def untold(result: SiteResult) -> SiteResult:
    """Without what only the judge needs."""
    return replace(
        result, contexts=[entry for entry in result.contexts if entry[0] not in (_TAG, _ALONE)]
    )


def live_spans(table: SeriesTable, results: list[SiteResult]) -> Column[tuple[LiveSpan, ...]]:
    """For each row, what all the sites have told of its run, and of the other members asked for."""
    known = _spans_in(results)
    if not (known and table.size):
        return Column(np.zeros(table.size, np.int64), [()])
    names = set(table.names) - WITHIN_A_RUN
    runs, ensembles = (
        table.alike(own, table.shapes.codes) for own in (names, names.difference(MEMBER_KEYS))
    )
    shared: defaultdict[int, set[LiveSpan]] = defaultdict(set)
    for row in np.unique(runs, return_index=True)[1].tolist():
        shared[int(ensembles[row])].update(known[_run_of(table.variables[row])])
    codes, values = encode(tuple(sorted(shared[number])) for number in range(len(shared)))
    return Column(codes[ensembles], values)


def _spans_in(results: Iterable[SiteResult]) -> defaultdict[bytes, list[LiveSpan]]:
    known: defaultdict[bytes, list[LiveSpan]] = defaultdict(list)
    for tag, packed in (entry for result in results for entry in result.contexts):
        if tag == _TAG:
            run, spans = _decode(packed)
            known[run] += spans
    return known


def inquiries(request: Request, results: list[SiteResult]) -> dict[str, Request]:
    """By site, a listing that shows whether another site's lone field is part of a series there.

    It needs no fields, since a result tells each variable's ends whatever the times asked.
    """
    lone, found = _undecided(results), {}
    for result in results if lone else ():
        runs = _spans_in([result])
        asked = {one.param for site, one in lone if site != result.site and one.run in runs}
        if asked and (wide := whole_runs(request, listing=True)):
            params = KeyValues(tuple(sorted(fold("param", one) for one in asked)))
            keys, axes = wide.keys | {"param": params}, {"date": Axis(((0, 0, 1),))}
            found[result.site] = replace(
                wide, keys=keys, axes=axes, valid=None, feature=None, reduce=None
            )
    return found


def with_lone_steps(results: list[SiteResult], listings: list[SiteResult]) -> list[SiteResult]:
    """With the steps that count for their run's span, as the `inquiries` have shown."""
    ends = defaultdict[bytes, set[Moment]](set)
    for listing in listings:
        for series in listing.series:
            if packed := listing.timelines[series.ends] if series.ends else b"":
                ends[digest(series.variable.identity)].update(ends_of(packed))
    more = [
        (_TAG, msgspec.msgpack.encode((one.run, [one.span])))
        for _, one in _undecided(results)
        if ends[one.variable] - {one.span.first}
    ]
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
