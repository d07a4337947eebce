"""`restart`: an attempt takes a range of a run.

It becomes a fact in the run's record. So it needs no other site, and reaches each in the end.
"""

from typing import Any, NamedTuple

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import AddFacts, Commit
from cubelake.catalog.view import View
from cubelake.errors import BadRequest, Conflict, NotFound, Unavailable
from cubelake.flow.tasks import answers_from
from cubelake.gateway.other_sites.asking import Asker
from cubelake.gateway.simulations import restart_ranges
from cubelake.gateway.simulations.access import require_owner
from cubelake.gateway.simulations.amending import check_one_is_meant
from cubelake.gateway.simulations.calls import StepQuery
from cubelake.gateway.simulations.selecting import summarize
from cubelake.gateway.simulations.spreading import Spreader
from cubelake.membership.nodes import Nodes
from cubelake.model import run_names
from cubelake.model.calendars import Calendar, calendar_at
from cubelake.protocol.api import Changed, Restarted, RestartOrder, check_attempt
from cubelake.query import Request
from cubelake.security.tokens import Identity, Projects, is_member
from cubelake.simulations import doubt
from cubelake.simulations.record import RunName, RunRecord
from cubelake.simulations.scopes import VariableSet
from cubelake.transport import Call
from cubelake.transport.server import Handlers


class FoundRun(NamedTuple):
    run: RunName
    keys: dict[str, str]  # that give its name. Empty if only a silent site knows them.
    forecasts: tuple[int, ...] = ()  # the first and last base times, if each is a run of its own
    calendar: Calendar | None = None  # None if only a silent site knows it


class FindRestartable(Call[list[FoundRun]]):
    request: Request
    projects: Projects

    def needs_format(self) -> int:
        return 5


class Previewed(NamedTuple):
    hidden: list[Changed]
    staying: list[Changed]  # fields with no number, which the attempt is too low to hide
    lasting: list[list[VariableSet]]  # for each of the facts, as in Scope


class PreviewRestart(Call[Previewed]):
    facts: list[RunRecord]

    def needs_format(self) -> int:
        return 5


class Restarter:
    def __init__(self, catalog: Replica, nodes: Nodes, asker: Asker, spreader: Spreader) -> None:
        self._catalog, self._nodes, self._asker, self._spreader = catalog, nodes, asker, spreader
        self.handlers: Handlers = {
            FindRestartable: self._find_here,
            PreviewRestart: self._preview_here,
        }

    async def restart(self, order: RestartOrder, caller: Identity | None) -> Restarted:
        """Doing it twice is safe."""
        check_attempt(order.attempt)
        request, here = restart_ranges.read_selector(order.selector), self._nodes.site
        await self._catalog.require_format(5, "`restart`")
        found, holders, silent = await self._find(request, caller.sees if caller else None)
        runs = sorted({one.run for one in found})
        in_doubt = [RunName(run.name) for run in runs if doubt.is_stand_in(run.project)]
        await require_owner(self._spreader, runs + in_doubt, caller)
        facts = [
            restart_ranges.facts_for(self._catalog.view.record(run), own, order.attempt, forecast)
            for run in runs
            for forecast in _forecasts_meant(request, run, found)
            for own in restart_ranges.in_calendars(request, _calendars_of(run, forecast, found))
        ]
        previews = await self._preview(facts, holders, request, order.attempt)
        silent |= holders - previews.keys()
        if not order.dry_run:
            view, now, new = await self._catalog.sync(), self._nodes.now(), []
            for at, one in enumerate(facts):
                if not restart_ranges.is_recorded(record := view.record(one.run), one):
                    sites = previews.values() if len(holders | silent) > 1 else ()
                    lasting = [own for preview in sites for own in preview.lasting[at]]
                    unasked = silent & (holders | record.sites)
                    new.append(restart_ranges.with_other_sites(one, lasting, unasked))
            if added := [AddFacts(one, here, now, urgent=True) for one in new]:
                await self._catalog.propose(Commit([], [], {}, facts=added))
            await self._catalog.until_visible()
            silent.update(await self._spreader.spread(runs))
        names = sorted({run.name for run in runs})
        changes = [one for site in sorted(previews) for one in previews[site].hidden]
        return Restarted(here, order.attempt, names, changes, sorted(silent))

    async def _find(
        self, request: Request, projects: Projects
    ) -> tuple[list[FoundRun], set[str], set[str]]:
        """Returns the runs that are meant, the sites that have any, and the silent sites."""
        call, others = (
            FindRestartable(restart_ranges.run_keys(request), projects),
            self._asker.others,
        )
        answers = await self._ask_here_and(others, call)
        view, silent = self._catalog.view, set(others) - answers.keys()
        if older := sorted(site for site in silent if view.format_of(site) < 5):
            raise Unavailable(f"nothing was restarted, since {older[0]} must be upgraded first")
        found = [one for own in answers.values() for one in own]
        found += [FoundRun(run, {}) for run in _recorded_at(view, silent, call)]
        if not found and silent:
            raise Unavailable(f"no such run is known, and {min(silent)} cannot be asked for it")
        if not found:
            raise NotFound("the lake has no such run, so there is nothing to restart")
        _check_meant(request, found)
        return found, {site for site, own in answers.items() if own}, silent

    async def _preview(
        self, facts: list[RunRecord], holders: set[str], request: Request, attempt: int
    ) -> dict[str, Previewed]:
        others = sorted(holders - {self._nodes.site})
        answers = await self._ask_here_and(others, PreviewRestart(facts))
        for hidden, staying, _ in answers.values():
            if staying:
                raise Conflict(
                    f"nothing was restarted, since {staying[0].site} has fields in that range which"
                    f" were saved with no number, and do not rank below attempt {attempt}. Give a"
                    " number above all that the run has had"
                )
            names = set(request.streams or ())
            is_narrowed = names and names.isdisjoint(one.run.name for one in facts)
            if is_narrowed and (unnamed := {one.stream for one in hidden} - names):
                raise BadRequest(
                    f"nothing was restarted, since the run also has steps in that range under the"
                    f" name {min(unnamed)!r}: list that too, or select the run by its keys"
                )
        return answers

    async def _ask_here_and(self, others: list[str], call: Call[Any]) -> dict[str, Any]:
        """Leaves out the other sites that are silent."""
        here = {self._nodes.site: await self._asker.ask(self._nodes.site, call)}
        return here | await answers_from(others, lambda site: self._asker.ask(site, call))

    async def _find_here(self, call: FindRestartable, body: memoryview) -> list[FoundRun]:
        await self._catalog.require_format(5, "`restart`")
        view, names = (await self._catalog.current()).narrowed(call.projects), call.request.streams
        found = dict[tuple[str, Calendar], FoundRun]()
        for _, known, own in view.match(call.request):
            name = run_names.simulation_name(variable := known.variable)
            is_named = names is None or not own.sources.isdisjoint(names) or _is_named(name, names)
            if is_named and (name, variable.calendar) not in found:
                run, bases = RunName(name, view.project_by_keys(name) or ""), list[int]()
                if run_names.is_operational_forecast(variable):
                    held = view.streams_by_default_name(name)
                    bases = sorted(base for one in held for base, _ in (one.begins, one.ends))
                keys, ends = run_names.simulation_keys(variable), (*bases[:1], *bases[-1:])
                found[name, variable.calendar] = FoundRun(run, keys, ends, variable.calendar)
        return list(found.values())

    async def _preview_here(self, call: PreviewRestart, body: memoryview) -> Previewed:
        here = (view := await self._catalog.current()).site
        hidden = view.readable_among([one for own in call.facts for one in view.hidden_by(own)])
        staying = view.readable_among([one for own in call.facts for one in view.out_of_reach(own)])
        lasting = list(map(view.lasting_through, call.facts))
        return Previewed(summarize(view, here, hidden), summarize(view, here, staying), lasting)


def _recorded_at(view: View, silent: set[str], call: FindRestartable) -> list[RunName]:
    """Returns the runs of silent sites that the selector may mean, as far as their names tell.

    The restart keeps the selector's keys, so it hides nothing of a run that only seems to fit.
    """
    names = call.request.streams
    listed = {key: own.listed for key, own in call.request.keys.items() if not own.spans}
    return [
        run
        for run in (view.records_changed_since(-1) if silent else ())
        if silent & view.record(run).sites
        and is_member(call.projects, run.project)
        and (names is None or _is_named(run.name, names))
        and run_names.may_have_keys(run.name, listed)
    ]


def _is_named(default_name: str, names: list[str]) -> bool:
    return any(one == default_name or run_names.base_in_name(one, default_name) for one in names)


def _forecasts_meant(request: Request, run: RunName, found: list[FoundRun]) -> list[int | None]:
    """Each operational forecast is a run. Its name gives its base time, unless only one is stored.

    None stands for whatever the selector's dates allow.
    """
    bases = (run_names.base_in_name(name, run.name) for name in request.streams or ())
    named = {base for base in bases if base is not None}
    stored = {base for one in found if one.run == run for base in one.forecasts}
    if not named and (request.valid or request.axes.keys() - {"step"}):
        return [None]
    if request.axes.keys() & {"date", "time"} or (not named and len(stored) > 1):
        raise BadRequest("each operational forecast is a run: give either its `date` or its name")
    return [*sorted(named or stored)] or [None]


def _calendars_of(run: RunName, forecast: int | None, found: list[FoundRun]) -> set[Calendar]:
    if forecast is not None:
        return {calendar_at(forecast)}
    return {one.calendar for one in found if one.run == run and one.calendar}


def _check_meant(request: Request, found: list[FoundRun]) -> None:
    keys = {one.run.name: one.keys for one in found if one.keys}
    check_one_is_meant(StepQuery(request=request), [keys])
    if len(names := sorted({one.run.name for one in found})) > max(len(keys), 1):
        raise BadRequest(
            f"the selector may fit {len(names)} runs, and a site that has some is silent. Restart"
            f" each by its `source`: {', '.join(names[:10])}"
        )
