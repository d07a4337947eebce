"""How far each run is live, which is how far all its series are due under `all`.

A run is the variables that differ only in parameter, level and soft keys. Each site tells of the
runs that a request reaches, even if it holds none of the variables asked for.
"""

from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from cubelake.model.dating import Dating, dating_of
from cubelake.model.field import SOFT_KEYS, Variable
from cubelake.model.moments import Moment
from cubelake.protocol.answer import SiteResult
from cubelake.query.joins import joined
from cubelake.query.match.table import Column, SeriesTable, encode
from cubelake.query.request import Request

_WITHIN_A_RUN = frozenset({"param", "levtype", "levelist", *SOFT_KEYS})
_TAG = b"run"  # tells these entries of SiteResult.contexts from those of a site of format 2

Run = tuple[tuple[tuple[str, str], ...], tuple[str, ...]]  # its keys and its time axes


class LiveSpan(NamedTuple):
    """From the first to the last live step of a run's variables that are dated alike."""

    dating: Dating
    first: Moment
    last: Moment


_decode = msgspec.msgpack.Decoder(tuple[Run, list[LiveSpan]]).decode


def whole_runs(request: Request, *, listing: bool) -> Request | None:
    """The request for every variable of its runs. None if it names all its times itself."""
    is_open = any(axis.every for axis in request.axes_of(request.parts[0]).values())
    if not (listing or is_open or (request.valid and not request.valid.is_closed)):
        return None
    keys = {name: values for name, values in request.keys.items() if name not in _WITHIN_A_RUN}
    return replace(request, keys=keys, parts=Request().parts, exact=False)


def told(request: Request, ends: Iterable[tuple[Variable, Moment, Moment]]) -> list[tuple]:
    """The entries of SiteResult.contexts, given each variable's first and last live step.

    A field that is alone in time, as orography is, may have any date. It counts only if all are.
    """
    found: defaultdict[Run, set[LiveSpan]] = defaultdict(set)
    for variable, first, last in ends:
        run = _run_of(joined(request, variable).variable)
        found[run].add(LiveSpan(dating_of(variable), first, last))
    entries = []
    for run, spans in sorted(found.items()):
        lasting = [span for span in spans if span.first < span.last]
        ordered = sorted(lasting or spans, key=msgspec.msgpack.encode)
        entries.append((_TAG, msgspec.msgpack.encode((run, ordered))))
    return entries


def live_spans(table: SeriesTable, results: list[SiteResult]) -> Column[tuple[LiveSpan, ...]]:
    """For each row, what all the sites have told of its run."""
    known: defaultdict[Run, list[LiveSpan]] = defaultdict(list)
    for tag, packed in (entry for result in results for entry in result.contexts):
        if tag == _TAG:
            run, spans = _decode(packed)
            known[run] += spans
    if not (known and table.size):
        return Column(np.zeros(table.size, np.int64), [()])
    runs = table.alike(set(table.names) - _WITHIN_A_RUN, table.shapes.codes)
    some = np.unique(runs, return_index=True)[1].tolist()
    codes, values = encode(tuple(known[_run_of(table.variables[row])]) for row in some)
    return Column(codes[runs], values)


def _run_of(variable: Variable) -> Run:
    keys = [pair for pair in variable.key.items() if pair[0] not in _WITHIN_A_RUN]
    return tuple(sorted(keys)), variable.axes
