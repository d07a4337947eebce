"""Sees at a glance that an ordinary answer is whole, with nothing in it to leave out.

It works on columns of key values and on the few distinct timelines, so that thousands of
variables cost little. It only ever says yes: all else, and every explanation, is the verdict's.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import repeat
from math import prod
from operator import attrgetter, itemgetter

from cubelake.model.answer import Share
from cubelake.model.field import SOFT_KEYS, Variable
from cubelake.query.completeness.coverage import Coverages, Times
from cubelake.query.request import Part, Request
from cubelake.query.selection import Values
from cubelake.query.spelling import canonical_key, fold

Columns = dict[str, Sequence[str]]  # by key, its value in each series


def is_plainly_whole(request: Request, shares: list[Share], coverages: Coverages) -> bool:
    """For an answer from which no site is missing."""
    variables = [series.variable for share in shares for series in share.series]
    if not variables or request.parts != (Part(),) or request.valid:
        return False
    if not (columns := _columns(variables)):
        return False
    axes = variables[0].axes
    varying = {name: own for name, own in columns.items() if own.count(own[0]) < len(own)}
    if not request.fits(axes) or not _meet_each_term_once(request, variables, columns, varying):
        return False
    times: list[Times] = [
        (share.timelines[s.timeline], share.timelines[s.expired], share.cadences[s.cadence], False)
        for share in shares
        for s in share.series
    ]
    histories = _histories(varying, times)
    return bool(histories) and all(coverages.is_whole_once(axes, own) for own in histories)


def _columns(variables: list[Variable]) -> Columns | None:
    """None unless all have the same axes, and the same keys but for soft ones."""
    keys = list(map(attrgetter("key"), variables))
    names = [name for name in keys[0] if name not in SOFT_KEYS]
    if len(names) < 2 or len(set(map(attrgetter("axes"), variables))) > 1:
        return None
    try:
        hard = zip(*map(itemgetter(*names), keys), strict=True)
    except KeyError:
        return None
    columns: Columns = dict(zip(map(canonical_key, names), hard, strict=True))
    columns |= {name: list(map(dict.get, keys, repeat(name), repeat(""))) for name in SOFT_KEYS}
    lacking = sum(columns[name].count("") for name in SOFT_KEYS)
    return columns if sum(map(len, keys)) + lacking == len(keys) * len(columns) else None


def _meet_each_term_once(
    request: Request, variables: list[Variable], columns: Columns, varying: Columns
) -> bool:
    """Whether every combination of the values asked has a variable, and no rival for it."""
    if any(name not in request.keys and name not in SOFT_KEYS for name in varying):
        return False
    counts = {}
    for name, asked in request.keys.items():
        if asked.every:
            continue
        if not (column := columns.get(name)):
            return False
        if name not in varying and asked.listed == (column[0],) and not asked.spans:
            continue
        stored = set(column)
        spellings: set[tuple[str, ...]] = {(value,) for value in stored}
        if name == "param":
            spellings = set(zip(column, map(attrgetter("short_name"), variables), strict=True))
        if len(spellings) > len(stored) or not _share_out(name, asked, spellings):
            return False
        counts[name] = len(stored)
    return _count_rows(varying[name] for name in counts if name in varying) == prod(counts.values())


def _share_out(name: str, asked: Values, spellings: set[tuple[str, ...]]) -> bool:
    """Whether each stored value is asked for, and each term met: a listed one by only one."""
    met = [
        frozenset(term for word in words if word for term in asked.terms_met(fold(name, word)))
        for words in spellings
    ]
    apart = bool(asked.spans) or len(set(met)) == len(met)
    return apart and all(met) and len(frozenset().union(*met)) == len(asked.terms)


def _histories(varying: Columns, times: list[Times]) -> list[tuple[Times, ...]]:
    """Each distinct way in which streams hold a variable. Empty if one changes a soft key."""
    hard = [column for name, column in varying.items() if name not in SOFT_KEYS]
    variables = _count_rows(hard)
    if variables == len(times):
        return [(own,) for own in dict.fromkeys(times)]
    if len(hard) < len(varying) and variables < _count_rows(varying.values()):
        return []
    held = defaultdict(list)
    for *row, own in zip(*hard, times, strict=True):
        held[tuple(row)].append(own)
    return list(dict.fromkeys(map(tuple, held.values())))


def _count_rows(columns: Iterable[Sequence[str]]) -> int:
    """The distinct ones. Without a column there is one."""
    return len(set(zip(*columns, strict=True))) or 1
