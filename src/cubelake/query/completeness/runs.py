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
from cubelake.query.request import Request
from cubelake.query.schedules.declared import MEMBER_KEYS

_NAME_A_VARIABLE = frozenset({"param", "levtype", "levelist"})
WITHIN_A_RUN = _NAME_A_VARIABLE.union(SOFT_KEYS)
_TAG = b"run"  # tells these entries of SiteResult.contexts from those of a site of format 2


class LiveSpan(NamedTuple):
    """From the first to the last live step of a run's variables that are dated alike."""

    dating: bytes  # its digest
    first: Moment
    last: Moment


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
    for variable, first, last in ends:
        run = _run_of(joined(request, variable).variable)
        found[run].add(LiveSpan(digest(dating_of(variable)), first, last))
    return [(_TAG, msgspec.msgpack.encode((run, _widest(found[run])))) for run in sorted(found)]


def _widest(spans: set[LiveSpan]) -> list[LiveSpan]:
    """One for each dating."""
    widest: dict[bytes, LiveSpan] = {}
    for span in sorted([span for span in spans if span.first < span.last] or spans):
        earlier = widest.setdefault(span.dating, span)
        widest[span.dating] = earlier._replace(last=max(earlier.last, span.last))
    return list(widest.values())


def untold(result: SiteResult) -> SiteResult:
    """Without what only the judge needs."""
    return replace(result, contexts=[entry for entry in result.contexts if entry[0] != _TAG])


def live_spans(table: SeriesTable, results: list[SiteResult]) -> Column[tuple[LiveSpan, ...]]:
    """For each row, what all the sites have told of its run, and of the other members asked for."""
    known: defaultdict[bytes, list[LiveSpan]] = defaultdict(list)
    for tag, packed in (entry for result in results for entry in result.contexts):
        if tag == _TAG:
            run, spans = _decode(packed)
            known[run] += spans
    if not (known and table.size):
        return Column(np.zeros(table.size, np.int64), [()])
    names = set(table.names) - WITHIN_A_RUN
    runs, ensembles = (
        table.alike(own, table.shapes.codes) for own in (names, names.difference(MEMBER_KEYS))
    )
    shared: defaultdict[int, set[LiveSpan]] = defaultdict(set)
    for row in np.unique(runs, return_index=True)[1].tolist():
        shared[int(ensembles[row])].update(known[_run_of(table.variables[row])])
    for row, step in _alone_only_at_a_site(table):
        shared[int(ensembles[row])].add(
            LiveSpan(digest(dating_of(table.variables[row])), step, step)
        )
    codes, values = encode(tuple(sorted(shared[number])) for number in range(len(shared)))
    return Column(codes[ensembles], values)


def _alone_only_at_a_site(table: SeriesTable) -> list[tuple[int, Moment]]:
    """Rows with one live step, which their site took for a constant, though others have more."""
    codes, stocks = table.stocks
    ends = encode(ends_of(stock.ends) if stock.ends else None for stock in stocks)
    of_row, spans = ends.codes[codes], ends.values
    is_alone = np.array([bool(own and own[0] == own[1]) for own in spans])[of_row]
    if len(spans) < 2 or not is_alone.any():
        return []
    variables, is_live = table.alike(table.names), np.array(list(map(bool, spans)))[of_row]
    kinds = np.unique(np.stack([variables, of_row])[:, is_live], axis=1)[0]
    rows = np.flatnonzero(is_alone & (np.bincount(kinds, minlength=table.size)[variables] > 1))
    return [(row, span[0]) for row in rows.tolist() if (span := spans[of_row[row]])]


@lru_cache(4096)
def digest(value: object) -> bytes:
    """Runs and datings are only compared, so a few bytes stand for them in every answer."""
    return blake2b(msgspec.msgpack.encode(value), digest_size=8).digest()


def _run_of(variable: Variable) -> bytes:
    keys = [pair for pair in variable.key.items() if pair[0] not in WITHIN_A_RUN]
    return digest((tuple(sorted(keys)), variable.axes))
