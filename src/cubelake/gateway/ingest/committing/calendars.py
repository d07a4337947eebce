"""A simulation has one calendar, so that its steps have one order."""

from collections import defaultdict

from cubelake.catalog.view import View
from cubelake.errors import Conflict
from cubelake.gateway.ingest.fields import UploadedField
from cubelake.model.calendars import CALENDAR_KEY, GREGORIAN, Calendar, calendar_at
from cubelake.model.run_names import simulation_name


def by_calendar(fields: list[UploadedField]) -> dict[Calendar, list[UploadedField]]:
    if calendar_at(max((one.moment[0] for one in fields), default=0)) == GREGORIAN:
        return {GREGORIAN: fields}
    groups = defaultdict(list)
    for one in fields:
        groups[calendar_at(one.moment[0])].append(one)
    return groups


def refuse_a_second_calendar(view: View, groups: dict[Calendar, list[UploadedField]]) -> None:
    if groups.keys() == {GREGORIAN} and not view.values_of(CALENDAR_KEY):
        return
    calendars: defaultdict[str, set[Calendar]] = defaultdict(set)
    for calendar, fields in groups.items():
        variables = map(view.variable, {one.variable for one in fields})
        for name in {*map(simulation_name, variables), *(one.stream for one in fields)}:
            calendars[name].add(calendar)
    for name, own in sorted(calendars.items()):
        for streams in view.streams_in(name), view.streams_by_default_name(name):
            live = next((one for one in streams.earliest_first() if one.expiries), None)
            own |= {calendar_at(live.begins[0])} if live else set()
        if len(own) > 1:
            raise Conflict(
                f"{name!r} would have steps in {' and in '.join(map(str, sorted(own)))}, and a"
                " simulation has one calendar. Nothing was saved: set `calendar` as for its other"
                " steps, or give these another name and other keys"
            )
