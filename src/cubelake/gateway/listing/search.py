"""Finds simulations, and variables in them, by what people type: words, or key=value. No I/O."""

import functools
import re
from collections.abc import Collection

from cubelake.errors import BadRequest
from cubelake.gateway.listing.extents import overlap
from cubelake.gateway.listing.parts import GroupSteps, RunFacts, VariableGroup
from cubelake.gateway.listing.rhythm import frequency_of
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
    (re.compile(r"(?<![\w=./-])(\d{4}(?:-\d\d){0,2})(?:\s+to\s+|/to/|/|-)(?=\d{4}\b)"), r"\1.."),
    (re.compile(r"\b(\d+)\s*-?\s*hourly\b"), r"\1-hourly"),
    (re.compile(r"(?<!\S)(?:1-(?=hourly)|(?:in|of|for|from|the|and|with|at)\s+(?!=))"), ""),
]
_SYNONYMS = {"rain": "precipitation", "rainfall": "precipitation", "heat": "temperature"}
_SYNONYMS |= {"sst": "sea surface temperature", "sun": "radiation", "annual": "yearly"}
_DATES = re.compile(r"(\d{4}(?:-\d\d){0,2})(?:\.\.(\d{4}(?:-\d\d){0,2}))?")


@functools.lru_cache(64)
def terms_of(search: str) -> tuple[Term, ...]:
    search = search.lower()
    for phrase, meaning in _PHRASES:
        search = phrase.sub(meaning, search)
    return tuple(_TERM.findall(search))


def matches(parts: list[GroupSteps], facts: RunFacts, search: str) -> bool:
    """Every term must be met. A word may be part of a value; key=value is a whole one."""
    groups = dict.fromkeys(part.group for part in parts)
    return not search or all(
        any(_group_has(group, term) for group in groups)
        for term in _about_variables(parts, facts, search)
    )


def variables_found(parts: list[GroupSteps], facts: RunFacts, search: str) -> dict[str, list[str]]:
    """The keys of the variables that meet every term, unless all of them do."""
    if not (search and (terms := _about_variables(parts, facts, search))):
        return {}
    groups = dict.fromkeys(part.group for part in parts)
    found = [variable for group in groups for variable in _meeting(group, terms)]
    if len(found) == sum(len(group.variables) for group in groups):
        return {}
    named = [variable for variable in found if ("", variable.short_name.lower()) in terms]
    keys = [variable.key for variable in named or found]
    names = dict.fromkeys(name for key in keys for name in key)
    return {name: list(dict.fromkeys(key[name] for key in keys if name in key)) for name in names}


def _about_variables(parts: list[GroupSteps], facts: RunFacts, search: str) -> tuple[Term, ...]:
    """The terms that the simulation's run, sites, names, times and places do not meet."""
    own = {("name", parts[0].simulation), *parts[0].run.items()}
    own |= {pair for part in parts for pair in (("site", part.site), ("source", part.stream))}
    credited = {
        word for name in ("title", "institution") for word in _words(facts.credits.get(name, ""))
    }
    return tuple(
        (key, text)
        for key, text in terms_of(search)
        if not (_has(own, key, text) or _spans(parts, key, text) or _covers(facts, key, text))
        if key or not (_words(text) and credited.issuperset(_words(text)))
    )


def _words(text: str) -> list[str]:
    return re.findall(r"\w+", text.lower())


def _spans(parts: list[GroupSteps], key: str, text: str) -> bool:
    """Whether the word is dates that it has steps in. A forecast goes by its start alone."""
    if key or not (dates := _DATES.fullmatch(text)):
        return False
    first, last = dates[1], dates[2] or dates[1]
    if date := parts[0].run.get("date"):
        spans = [(f"{date[:4]}-{date[4:6]}-{date[6:]}",) * 2]
    else:
        dated = (one for one in parts if {"date", "year"} & {*one.group.variables[0].axes})
        spans = [(iso_time(one.first), iso_time(one.last)) for one in dated]
    return any(start[: len(last)] <= last and first <= end for start, end in spans)


def _covers(facts: RunFacts, key: str, text: str) -> bool:
    if key not in ("at", "area"):
        return False
    try:
        north, west, south, east = map(float, text.split("/") * (2 if key == "at" else 1))
    except ValueError:
        raise BadRequest("a place is at=LATITUDE/LONGITUDE, or area=N/W/S/E") from None
    box = west, min(south, north), east, max(south, north)
    return any(overlap(box, own) for own in facts.extents)


@functools.lru_cache(4096)
def _group_has(group: VariableGroup, term: Term) -> bool:
    return _is_frequency(group, term) or _has(group.pairs, *term)


def _is_frequency(group: VariableGroup, term: Term) -> bool:
    return term[0] in ("", "frequency") and _SYNONYMS.get(term[1], term[1]) == frequency_of(group)


@functools.lru_cache(4096)
def _meeting(group: VariableGroup, terms: tuple[Term, ...]) -> list[Variable]:
    met = [
        {pair for pair in group.pairs if _has([pair], *term)}
        for term in terms
        if not _is_frequency(group, term)
    ]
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
    if text in _SYNONYMS and _has(pairs, "", _SYNONYMS[text]):
        return True
    # Ids and grids' names hold digits that nobody means by `850`.
    return any(
        value.lower() == text
        if name == "gridspec" or (name == "param" and value.isdigit())
        else text in value.lower() or text in _METRES.sub(r"\1m", value) or undashed in value
        for name, value in pairs
    )
