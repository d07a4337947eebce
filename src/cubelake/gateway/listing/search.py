"""Finds simulations, and variables in them, by what people type: words, or key=value. No I/O."""

import functools
import re
from collections.abc import Collection

from cubelake.gateway.listing.parts import GroupSteps, VariableGroup
from cubelake.model.calendars import BY_NAME, CALENDAR_KEY
from cubelake.model.field import Variable
from cubelake.model.moments import iso_time
from cubelake.query.parse.spelling import canonical_key

Term = tuple[str, str]  # a key, which a plain word lacks, and the text

_TERM = re.compile(r"(?:([^\s,=()·]+)\s*=\s*)?([^\s,=()·]+)")
_METRES = re.compile(r"(\d)\s*(?:m|metres?|meters?)\b")
# Keys as people say them, and as the web page writes them.
_PHRASES = [
    (re.compile(r"\bmember\s+(?=\d)"), "number="),
    (re.compile(r"\b(level|number|realization|generation|expver|date|time)\s+(?=\d)"), r"\1="),
    (re.compile(r"(?:level\w*=)?([\d.]+)\s*hpa\b"), r"levtype=pl levelist=\1"),
    (re.compile(r"\b(?:over|period)\s+(?=\d)"), "timespan="),
    (re.compile(r"\bsince the start\b"), "timespan=fs"),
    (_METRES, r"\1m"),
]


@functools.lru_cache(64)
def terms_of(search: str) -> tuple[Term, ...]:
    search = search.lower()
    for phrase, meaning in _PHRASES:
        search = phrase.sub(meaning, search)
    return tuple(_TERM.findall(search))


def matches(parts: list[GroupSteps], search: str) -> bool:
    """Every term must be met. A word may be part of a value; key=value is a whole one."""
    groups = dict.fromkeys(part.group for part in parts)
    return not search or all(
        any(_group_has(group, term) for group in groups) for term in _about_variables(parts, search)
    )


def variables_found(parts: list[GroupSteps], search: str) -> dict[str, list[str]]:
    """The keys of the variables that meet every term, unless all of them do."""
    if not (search and (terms := _about_variables(parts, search))):
        return {}
    groups = dict.fromkeys(part.group for part in parts)
    found = [variable for group in groups for variable in _meeting(group, terms)]
    if len(found) == sum(len(group.variables) for group in groups):
        return {}
    named = [variable for variable in found if ("", variable.short_name.lower()) in terms]
    keys = [variable.key for variable in named or found]
    names = dict.fromkeys(name for key in keys for name in key)
    return {name: list(dict.fromkeys(key[name] for key in keys if name in key)) for name in names}


def _about_variables(parts: list[GroupSteps], search: str) -> tuple[Term, ...]:
    """The terms that the simulation's run, sites and names do not meet."""
    own = {("name", parts[0].simulation), *parts[0].run.items()}
    own |= {pair for part in parts for pair in (("site", part.site), ("source", part.stream))}
    unmet = (term for term in terms_of(search) if not _has(own, *term))
    return tuple(term for term in unmet if not _spans(parts, *term))


def _spans(parts: list[GroupSteps], key: str, text: str) -> bool:
    """Whether the word is a month or day within its times. A forecast goes by its start alone."""
    if key or parts[0].run or not re.fullmatch(r"\d{4}(-\d\d){1,2}", text):
        return False
    return any(iso_time(one.first)[: len(text)] <= text <= iso_time(one.last) for one in parts)


@functools.lru_cache(4096)
def _group_has(group: VariableGroup, term: Term) -> bool:
    return _has(group.pairs, *term)


@functools.lru_cache(4096)
def _meeting(group: VariableGroup, terms: tuple[Term, ...]) -> list[Variable]:
    met = [{pair for pair in group.pairs if _has([pair], *term)} for term in terms]
    return [
        own
        for own in group.variables
        if not any(
            pairs.isdisjoint(
                [*own.key.items(), ("param", own.short_name), ("param", own.long_name)]
            )
            for pairs in met
        )
    ]


def _has(pairs: Collection[tuple[str, str]], key: str, text: str) -> bool:
    calendar = BY_NAME.get(text) if key in ("", CALENDAR_KEY) else None
    if calendar and (CALENDAR_KEY, calendar.name) in pairs:
        return True
    undashed = text.replace("-", "") if re.fullmatch(r"\d{4}(-\d\d)+", text) else text  # a date
    if key:
        wanted = canonical_key(key)
        values = {*text.split("/"), undashed}
        return any(name == wanted and value.lower() in values for name, value in pairs)
    # Ids and grids' names hold digits that nobody means by `850`.
    return any(
        value.lower() == text
        if name == "gridspec" or (name == "param" and value.isdigit())
        else text in value.lower() or text in _METRES.sub(r"\1m", value) or undashed in value
        for name, value in pairs
    )
