"""Which runs, members and forecasts a restart's selector means. No I/O.

A restart holds at silent sites too, so it must never be wider for their silence.
"""

from collections.abc import Mapping
from typing import NamedTuple

from cubelake.catalog.view import View
from cubelake.errors import BadRequest, NotFound, Unavailable
from cubelake.gateway.runs import restart_ranges
from cubelake.gateway.runs.amending import check_names_agree, check_one_is_meant
from cubelake.gateway.runs.answering import known_writers
from cubelake.gateway.runs.calls import Run, StepQuery
from cubelake.model import run_names
from cubelake.model.calendars import Calendar, calendar_at
from cubelake.query import Request
from cubelake.runs import doubt
from cubelake.runs.attempts import member_of
from cubelake.runs.record import RunName, RunRecord
from cubelake.security.tokens import Projects, is_member


class FoundRun(NamedTuple):
    run: RunName
    keys: dict[str, str]  # that give its name. Empty if only a silent site knows them.
    members: dict[str, set[int]]  # under each of the writers' own names that were asked for
    forecasts: tuple[int, ...] = ()  # the first and last base times, if each is a run of its own
    calendar: Calendar | None = None  # None if only a silent site knows it


def runs_here(view: View, request: Request) -> list[FoundRun]:
    names, found = request.streams, dict[tuple[str, Calendar], FoundRun]()
    for _, known, own in view.match(request):
        name = run_names.simulation_name(variable := known.variable)
        is_whole = names is None or _is_named(name, names)
        own_names = [] if is_whole else [one for one in names or () if one in own.sources]
        if (is_whole or own_names) and (name, variable.calendar) not in found:
            run, bases = RunName(name, view.project_by_keys(name) or ""), list[int]()
            if run_names.is_operational_forecast(variable):
                held = view.streams_by_default_name(name)
                bases = sorted(base for one in held for base, _ in (one.begins, one.ends))
            keys, ends = run_names.simulation_keys(variable), (*bases[:1], *bases[-1:])
            found[name, variable.calendar] = FoundRun(run, keys, {}, ends, variable.calendar)
        for one in own_names:
            found[name, variable.calendar].members.setdefault(one, set()).add(member_of(variable))
    return list(found.values())


def runs_meant(
    view: View,
    request: Request,
    projects: Projects,
    answers: Mapping[str, list[FoundRun]],
    silent: set[str],
) -> list[FoundRun]:
    found = [one for own in answers.values() for one in own]
    found += [FoundRun(run, {}, {}) for run in _recorded_at(view, silent, request, projects)]
    if not found and silent:
        raise Unavailable(f"no such run is known, and {min(silent)} cannot be asked for it")
    if not found:
        raise NotFound("the lake has no such run, so there is nothing to restart")
    held = ((site, one) for site, own in answers.items() for one in own)
    steps, keys = StepQuery(request=request), {one.run.name: one.keys for one in found if one.keys}
    check_names_agree(steps, ((at, name, one.run.name) for at, one in held for name in one.members))
    check_one_is_meant(steps, [keys])
    if len(names := sorted({one.run.name for one in found})) > max(len(keys), 1):
        raise BadRequest(
            f"the selector may fit {len(names)} runs, and a site that has some is silent. Restart"
            f" each by its `source`: {', '.join(names[:10])}"
        )
    return found


def facts_for(
    view: View, request: Request, attempt: int, found: list[FoundRun], silent: set[str]
) -> list[RunRecord]:
    facts = []
    for run in sorted({one.run for one in found}):
        own = [one for one in found if one.run == run]
        members = {member for one in own for some in one.members.values() for member in some}
        is_whole = not known_writers(view, [Run(run.name, None, run.project)], silent)
        facts += [
            restart_ranges.facts_for(view.record(run), dated, attempt, forecast, members)
            for forecast in _forecasts_meant(request, own, is_whole=is_whole)
            for dated in restart_ranges.in_calendars(request, _calendars_of(forecast, own))
        ]
    return facts


def check_names(
    request: Request, found: list[FoundRun], reached: set[str], silent: set[str]
) -> None:
    """Refuses a restart by a writer's own name that may hide steps under another."""
    by_own_name = {one.run for one in found if one.members}
    if by_own_name and silent:
        raise Unavailable(
            f"nothing was restarted, since {min(silent)} cannot be asked under which names it has"
            " the run. Select the run by its keys, with `number` for some members"
        )
    unnamed = reached.difference(request.streams or ())
    if unnamed and by_own_name == {one.run for one in found}:
        raise BadRequest(
            f"nothing was restarted, since the run also has steps in that range under the"
            f" name {min(unnamed)!r}: list that too, or select the run by its keys"
        )


def _was_settled(view: View, run: RunName) -> bool:
    """The record of a doubt stays when its sites have found the run's owner."""
    owners = view.recorded_owners(run.name) if doubt.is_stand_in(run.project) else ()
    settled = {site for one in owners for site in view.record(RunName(run.name, one)).sites}
    return view.record(run).sites <= settled


def _recorded_at(
    view: View, silent: set[str], request: Request, projects: Projects
) -> list[RunName]:
    """Returns the runs of silent sites that the selector may mean, as far as their names tell.

    The restart keeps the selector's keys, so it hides nothing of a run that only seems to fit.
    """
    listed = {key: own.listed for key, own in request.keys.items() if not own.spans}
    return [
        run
        for run in (view.records_changed_since(-1) if silent else ())
        if silent & view.record(run).sites
        and is_member(projects, run.project)
        and not _was_settled(view, run)
        and (request.streams is None or _is_named(run.name, request.streams))
        and run_names.may_have_keys(run.name, listed)
    ]


def _is_named(default_name: str, names: list[str]) -> bool:
    return any(one == default_name or run_names.base_in_name(one, default_name) for one in names)


def _forecasts_meant(
    request: Request, found: list[FoundRun], *, is_whole: bool
) -> list[int | None]:
    """Each operational forecast is a run. Its name gives its base time, unless only one is stored.

    That is known only if what was `found` of one default name `is_whole`. None stands for whatever
    the selector's dates allow.
    """
    name = found[0].run.name
    bases = (run_names.base_in_name(one, name) for one in request.streams or ())
    named = {base for base in bases if base is not None}
    stored = {base for one in found for base in one.forecasts}
    may_have = stored or (run_names.may_be_of_forecasts(name) and not is_whole)
    if not named and (not may_have or request.axes.keys() - {"time", "step"}):
        return [None]
    if request.axes.keys() & {"date", "time"} if named else len(stored) > 1 or not is_whole:
        raise BadRequest("each operational forecast is a run: give either its `date` or its name")
    return [*sorted(named or stored)]


def _calendars_of(forecast: int | None, found: list[FoundRun]) -> set[Calendar]:
    if forecast is not None:
        return {calendar_at(forecast)}
    return {one.calendar for one in found if one.calendar}
