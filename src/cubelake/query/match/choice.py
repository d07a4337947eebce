"""Which variable a request means, where its keys fit several."""

from collections.abc import Iterator
from functools import partial
from operator import attrgetter

import numpy as np
from msgspec.structs import replace

from cubelake.model.arrays import Flags, Ints
from cubelake.model.field import FROM_START, SOFT_KEYS
from cubelake.query.match.candidates import Candidate, VariableStock
from cubelake.query.match.explain import ambiguity
from cubelake.query.match.rows import series_rows
from cubelake.query.match.timelines import Timelines, among
from cubelake.query.parse.spelling import fold, parse_duration
from cubelake.query.request import Request, StepPart
from cubelake.query.schedules.steps import pack_set, unpack_set

_TIMELINE = attrgetter("timeline")


def delivers(candidate: Candidate) -> bool:
    return any(map(_TIMELINE, candidate.holdings))


def has_expired(candidate: Candidate) -> bool:
    return any(holding.expired for holding in candidate.holdings)


def choose(rivals: list[Candidate]) -> list[Candidate]:
    """The likeliest meanings among candidates that differ in keys left out.

    One whose keys are exactly the request's comes first, so that every stored key is a request.
    """
    rivals = [rival for rival in rivals if rival.layout.exact] or rivals
    return list(filter(delivers, rivals)) or list(filter(has_expired, rivals)) or rivals


def is_of_part(timespan: str | None, part: StepPart) -> bool:
    stored = fold("timespan", timespan or "")
    has_length_once = stored == FROM_START and parse_duration(part.timespan or "") is not None
    return not part.timespan or stored == part.timespan or has_length_once


def leads_of_part(timespan: str | None, part: StepPart, leads: Ints) -> Flags:
    """Which of its steps a variable with that timespan has of the part."""
    mask = part.step.contains(leads) if part.step else np.ones(len(leads), bool)
    lead = _only_lead(timespan, part)
    return mask & is_of_part(timespan, part) & (lead is None or leads == lead)


def _only_lead(timespan: str | None, part: StepPart) -> int | None:
    """The one step at which a total from the start has the part's length."""
    if part.timespan and fold("timespan", timespan or "") != part.timespan:
        return parse_duration(part.timespan)
    return None


def narrow(holding: VariableStock, part: StepPart, timelines: Timelines) -> VariableStock:
    """What a holding has of one part. Sites send the steps of all parts, whatever the timespan."""
    lead = _only_lead(timespan := holding.variable.key.get("timespan"), part)
    if lead is None and part.step is None:
        return holding

    def wanted(packed: bytes) -> Flags:
        return leads_of_part(timespan, part, timelines.moments(packed).lead)

    expired = timelines.moments(holding.expired)[wanted(holding.expired)].pack()
    if lead is not None:  # A total from the start has this length at that one step.
        schedule = timelines.schedule((holding.cadence,))
        alone = replace(schedule, packed_leads=pack_set(np.array([lead])))
        holding = holding._replace(cadence=alone.pack(), ends=b"")
    return _only_rows(holding._replace(expired=expired), wanted(holding.timeline), timelines)


def _only_rows(holding: VariableStock, mask: Flags, timelines: Timelines) -> VariableStock:
    if mask.all():
        return holding
    timeline = timelines.moments(holding.timeline)[mask].pack()
    return holding._replace(timeline=timeline, rows=series_rows(holding, np.flatnonzero(mask)))


def settle_precedence(holdings: list[VariableStock], timelines: Timelines) -> list[VariableStock]:
    """Under `join`, a time comes from the first listed value that delivers it."""
    if len({holding.precedence for holding in holdings}) < 2:
        return holdings
    holdings = sorted(holdings, key=attrgetter("precedence"))
    settled: list[VariableStock] = []
    for holding in holdings:
        preferred = tuple(own.timeline for own in holdings if own.precedence < holding.precedence)
        moments = timelines.moments(holding.timeline)
        settled.append(_only_rows(holding, ~among(moments, timelines.union(preferred)), timelines))
    return settled


def settle_soft_keys(
    holdings: list[VariableStock], request: Request, part: StepPart, timelines: Timelines
) -> list[VariableStock]:
    """One series may change its soft keys along the way, but may not have two for one moment.

    Unless the request says `all` for them, or spells one of the two exactly.
    """
    free = [name in request.keys and request.keys[name].every for name in SOFT_KEYS]
    rank = partial(_rank, request, part)
    contests: dict[tuple[str | None, ...], list[VariableStock]] = {}
    for holding in sorted(holdings, key=rank):
        apart = tuple(value for value, is_free in zip(holding.soft, free, strict=True) if is_free)
        contests.setdefault(apart, []).append(holding)
    settled = []
    for rivals in contests.values():
        kept = [np.ones(len(timelines.moments(rival.timeline)), bool) for rival in rivals]
        for a, _, b, rows in timelines.overlaps(tuple(rival.timeline for rival in rivals)):
            if rivals[a].soft == rivals[b].soft:
                continue
            if rank(rivals[a]) == rank(rivals[b]):
                raise ambiguity([rival.variable for rival in rivals if rival.timeline], soft=True)
            kept[b][rows] = False
        settled += [_only_rows(r, mask, timelines) for r, mask in zip(rivals, kept, strict=True)]
    return settled


def silent_rivals(
    holdings: list[VariableStock], request: Request, part: StepPart, timelines: Timelines
) -> Iterator[tuple[VariableStock, VariableStock]]:
    """Pairs of a delivered holding and a silent site's, which has other soft keys at its times."""
    rank = partial(_rank, request, part)
    answered = {(own.soft, own.cadence) for own in holdings if not own.silent}
    for rival in holdings:
        if rival.silent and (rival.soft, rival.cadence) not in answered:  # So it is no mere copy.
            held = timelines.schedule((rival.cadence,))
            for own in holdings:
                if own.soft == rival.soft or rank(own) < rank(rival):
                    continue
                moments = timelines.moments(own.timeline)
                is_within = (held.first <= moments.base) & (moments.base <= held.last)
                if np.isin(moments.lead[is_within], unpack_set(held.packed_leads)).any():
                    yield own, rival


def _rank(request: Request, part: StepPart, holding: VariableStock) -> tuple[bool, bool]:
    """Of two holdings with one moment, the request means the lower."""
    key = holding.variable.key
    given = {*request.keys, *(["timespan"] if part.timespan else [])}
    stand_in = bool(part.timespan) and fold("timespan", key["timespan"]) != part.timespan
    return any(name in key and name not in given for name in SOFT_KEYS), stand_in
