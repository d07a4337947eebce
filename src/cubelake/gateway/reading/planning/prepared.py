"""A prepared selection: all of a site's result that does not depend on the dates or the cells."""

from collections import defaultdict
from dataclasses import dataclass, field
from functools import lru_cache
from typing import NamedTuple

from cubelake.catalog.state.spans import Streams
from cubelake.catalog.state.stream import EXPIRED, Stream
from cubelake.catalog.view import View
from cubelake.catalog.views.fields import asked_of
from cubelake.gateway.reading.planning.ends import packed_ends
from cubelake.gateway.reading.planning.evidence import RunEvidence
from cubelake.gateway.reading.planning.selection import Selection
from cubelake.model.calendars import CALENDAR_KEY, Calendar
from cubelake.model.dating import Dating
from cubelake.model.field import Variable
from cubelake.query import Schedule, Timing
from cubelake.query.joins import joined
from cubelake.query.window import Offsets, valid_offsets


@dataclass(slots=True, eq=False)
class Group:
    """The variables that lie in the same streams, and of which a request asks the same times."""

    streams: Streams  # that the request allows
    timing: Timing
    # From all their streams: a restart that has not reached the times asked still hides those.
    default_names: set[str]
    variables: list[int] = field(default_factory=list)
    _live_from: dict[str, int] = field(default_factory=dict)  # by stream

    def live_from(self, stream: Stream) -> int:
        """The first of its steps from which on none has expired."""
        if stream.name not in self._live_from:
            expired = (stream.expiry_array() == EXPIRED).tobytes()
            self._live_from[stream.name] = stream.first_kept + expired.rfind(True) + 1
        return self._live_from[stream.name]


class Selected(NamedTuple):
    """One variable, with what each of its series says of it."""

    number: int
    group: Group
    variable: Variable  # as it is joined
    cadence: int
    rest: tuple[int, int, dict[str, str] | None]  # the last members of SeriesRows


class Prepared:
    """It reads of the catalog only what `View.version_of` covers. Its streams are not copies."""

    def __init__(self, view: View, selection: Selection) -> None:
        self.selection = selection
        self._index, self._version = view.index, view.version_of(selection.variables)
        request, matches = selection.request, view.matches(selection.asked)
        self.evidence = RunEvidence(view, selection, matches)
        self.variables: list[Selected] = []
        self.timelines = {b"": 0}  # the place of each in a result
        groups: dict[object, Group] = {}
        cadences: dict[bytes, int] = {}
        schedules: set[tuple[Group, bytes]] = set()
        by_valid_time = request.by_valid_time
        for number, known, streams in matches:
            stored = known.variable
            dated_by = request.timing(stored) if by_valid_time else stored.key.get(CALENDAR_KEY)
            if not (group := groups.get(key := (id(streams), stored.axes, dated_by))):
                names = {name for one in streams.of_each_kind() for name in one.default_names}
                group = Group(asked_of(request, streams), request.timing(stored), names)
                groups[key] = group
            group.variables.append(number)
            schedules.add((group, known.cadence))
            variable, precedence, own_keys = (
                joined(request, stored) if request.join else (stored, 0, None)
            )
            ends = packed_ends(self.evidence.ends.get(number))
            rest = -1 - self.timelines.setdefault(ends, len(self.timelines)), precedence, own_keys
            cadence = cadences.setdefault(known.cadence, len(cadences))
            self.variables.append(Selected(number, group, variable, cadence, rest))
        self.groups, self.cadences = list(groups.values()), list(cadences)
        self.offsets = _widest_offsets(schedules)

    def is_current(self, view: View) -> bool:
        """Entries about other streams, or about where bytes lie, leave it so."""
        if view.index != self._index:
            if self._version != view.version_of(self.selection.variables):
                return False
            self._index = view.index
        return True


def _widest_offsets(schedules: set[tuple[Group, bytes]]) -> dict[Calendar, Offsets]:
    """From a base to its valid times, given the stored steps. Empty unless those are asked for."""
    found = defaultdict[Calendar, list[int]](list)
    for group, cadence in schedules:
        _, dating, calendar = group.timing
        if dating:
            found[calendar] += _offsets(dating, cadence, calendar)
    return {calendar: (min(own), max(own)) for calendar, own in found.items()}


@lru_cache(1024)
def _offsets(dating: Dating, cadence: bytes, calendar: Calendar) -> Offsets:
    return valid_offsets(dating, Schedule.unpack(cadence).lead_bounds, calendar)
