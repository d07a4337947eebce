"""What a site tells of a selection's runs, by which the entry gateway judges what is due."""

from operator import attrgetter

from cubelake.catalog.state.spans import Streams
from cubelake.catalog.view import View
from cubelake.catalog.views.fields import Match, asked_of
from cubelake.gateway.reading.planning.ends import live_ends, reach_beyond
from cubelake.gateway.reading.planning.selection import Selection
from cubelake.model.moments import Moment
from cubelake.protocol.api import LastKnownVariable
from cubelake.query import Request
from cubelake.query.completeness import runs
from cubelake.query.completeness.members import holes_beside
from cubelake.query.joins import joined


class RunEvidence:
    """None of it depends on the dates that are asked for."""

    def __init__(self, view: View, selection: Selection, matches: list[Match]) -> None:
        request, siblings = selection.request, view.matches(selection.siblings)
        self.ends = _live_ends(request, matches)
        self.contexts = self._spans(view, selection, matches) if selection.is_open_ended else []
        if selection.is_open_to_steps:
            self.contexts += _steps(view, selection, matches)
        self.holes = _holes(selection.as_extraction, matches, siblings) if siblings else []

    def _spans(self, view: View, selection: Selection, matches: list[Match]) -> list[tuple]:
        request, peers, ends = selection.request, matches, self.ends
        if not _span_their_runs(matches, ends, view.groups_of(selection.in_runs)):
            peers = view.matches(selection.in_runs)  # seldom, which saves a look at thousands
            ends = _live_ends(request, peers) if len(peers) > len(matches) else ends
        elif any(first == last for first, last in set(ends.values())):
            others = view.kinds_among(selection.in_runs)  # The matches may be constants.
            peers, ends = matches + others, ends | _live_ends(request, others)
        held = ((known.variable, known.cadence, ends.get(number)) for number, known, _ in peers)
        return runs.told(request, held) if peers else []


def _steps(view: View, selection: Selection, matches: list[Match]) -> list[tuple]:
    """A forecast's parameter is held to the steps of the others, asked for or not."""
    if matches and not any("step" in match.known.variable.axes for match in matches):
        return []
    kinds = view.kinds_among(selection.in_runs)
    return runs.told_steps(selection.request, ((own.variable, own.cadence) for _, own, _ in kinds))


def _live_ends(request: Request, matches: list[Match]) -> dict[int, tuple[Moment, Moment]]:
    alike: dict[int, list[Match]] = {}
    for match in matches:
        alike.setdefault(id(match.streams), []).append(match)
    ends: dict[int, tuple[Moment, Moment]] = {}
    for own in alike.values():
        allowed = asked_of(request, own[0].streams)
        ends |= live_ends(allowed, [match.number for match in own])
    return ends


def _span_their_runs(
    matches: list[Match], ends: dict[int, tuple[Moment, Moment]], groups: set[Streams]
) -> bool:
    """Whether the matches are live from the first to the last step of all these streams."""
    spans = {(match.streams, ends.get(match.number)) for match in matches}
    is_spanned = all(span and not reach_beyond(streams, *span) for streams, span in spans)
    return is_spanned and groups == {streams for streams, _ in spans}


def _holes(request: Request, matches: list[Match], others: list[Match]) -> list[LastKnownVariable]:
    """Members and levels that were asked for and are absent, though their siblings are stored."""
    asked, siblings = (list(map(attrgetter("known.variable"), own)) for own in (matches, others))
    holes = holes_beside(request, asked, siblings, list(map(attrgetter("known.cadence"), others)))
    return [LastKnownVariable(joined(request, own.variable).variable, own.cadence) for own in holes]
