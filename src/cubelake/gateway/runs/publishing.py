"""`publish`: lets everyone read a project's runs, under all their names and at every site."""

import asyncio
from collections import defaultdict

import msgspec

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.runs.publications import SingleRun
from cubelake.catalog.state.spans import ALL_TIME
from cubelake.catalog.view import View
from cubelake.errors import BadRequest, Conflict, Forbidden, NotFound, Unavailable
from cubelake.gateway.federation.routes import Routes
from cubelake.gateway.runs import selecting
from cubelake.gateway.runs.amending import check_one_is_meant, described
from cubelake.gateway.runs.calls import StepQuery
from cubelake.gateway.runs.spreading import Spreader
from cubelake.model.run_names import exact_name, simulation_name
from cubelake.protocol.api import Published
from cubelake.query.parse.spelling import shorten
from cubelake.runs import doubt
from cubelake.runs.record import RunName, RunRecord
from cubelake.scheduling.tasks import answers_from
from cubelake.security.tokens import Identity, is_member, require
from cubelake.transport import Call
from cubelake.transport.server import Handlers

Runs = set[tuple[str, SingleRun]]  # each with its project


class FoundRuns(msgspec.Struct):
    runs: dict[str, Runs]  # by the name that they were saved under
    published: Runs
    keys: dict[str, dict[str, str]] = {}  # by default name
    whole: bool = True  # whether all that those names hold was asked for
    exact: dict[str, set[str]] = {}  # the exact names under those names, by default name


class FindRuns(Call[FoundRuns]):
    """Asks for all the runs under the names that hold these steps, or these runs."""

    steps: StepQuery | None = None
    runs: Runs = set()


class Publisher:
    def __init__(self, catalog: Replica, routes: Routes, spreader: Spreader) -> None:
        self._catalog, self._routes, self._spreader = catalog, routes, spreader
        self.handlers: Handlers = {FindRuns: self._find_runs}

    async def publish(
        self, steps: StepQuery, site: str | None, caller: Identity | None = None
    ) -> Published:
        """With a `site`, only that one has to answer. Doing it twice is safe."""
        named = [site] if site else (steps.request and steps.request.sites) or self._routes.sites
        sites = [*map(self._routes.check_site, named)]
        meant = await self._ask(sites, FindRuns(steps), sites)
        runs = _runs_meant(steps, meant, site)
        found = await self._ask(list(self._routes.sites), FindRuns(runs=runs), sites)
        if caller:
            _require_a_holder(caller, runs, found)
        _refuse_to_open_others(runs, found)
        names: defaultdict[RunName, set[str]] = defaultdict(set)
        for project, run in runs:
            names[RunName(run.name, project)].add(str(run))
        for run_name, own in names.items():
            own |= _exact_names(run_name, meant, found)
        facts = [RunRecord(run, published=frozenset(names[run])) for run in sorted(names)]
        untold = await asyncio.gather(*(self._spreader.add(f) for f in facts if f.run.project))
        if failed := [name for name in found if name in sites and any(name in u for u in untold)]:
            raise Unavailable(
                f"the run is published, but {', '.join(failed)} did not confirm it. It opens there"
                " once the site can be reached"
            )
        return Published(_names(found), list(found))

    async def _ask(
        self, sites: list[str], call: FindRuns, needed: list[str]
    ) -> dict[str, FoundRuns]:
        answers = await answers_from(sites, lambda name: self._routes.ask(name, call, expected=2.0))
        if silent := [name for name in needed if name not in answers]:
            raise Unavailable(
                f"nothing was published, since {', '.join(silent)} cannot be asked: try again"
                " later, or name a `site`"
            )
        return {name: one for name, one in answers.items() if one.runs}

    async def _find_runs(self, call: FindRuns, body: memoryview) -> FoundRuns:
        view = await self._catalog.sync()
        if call.steps is None:
            return _under(view, {name for run in call.runs for name in view.names_of(*run)})
        view = view.narrowed(call.steps.projects)
        chosen = selecting.select(view, call.steps)
        if names := call.steps.request and call.steps.request.streams:
            # `source` also takes a name that merely looks as if a rescue had given it.
            meant = {own for name in names for own in view.continuations(name)}
            chosen = [one for one in chosen if meant & {one.stream.source, one.stream.name}]
        found = _under(view, {one.stream.source for one in chosen})
        found.keys, found.whole = selecting.count(view, chosen).keys, _is_whole(view, chosen)
        return found


def _under(view: View, names: set[str]) -> FoundRuns:
    runs = {
        name: {(view.project_by_name(name), run) for run in view.runs_under(name)} for name in names
    }
    published = {one for own in runs.values() for one in own if view.is_published(*one)}
    found = FoundRuns(runs, published)
    schemas = {one.schema for name in names for one in view.streams_in(name).of_each_kind()}
    for variable in map(view.variable, {n for one in schemas for n in one.variables.tolist()}):
        found.exact.setdefault(simulation_name(variable), set()).add(exact_name(variable))
    return found


def _is_whole(view: View, chosen: list[selecting.Chosen]) -> bool:
    """Whether the chosen steps hold every field under their names, withdrawn ones too."""
    covered: defaultdict[str, set[int]] = defaultdict(set)
    for one in chosen:
        if not len(one.stream.without_withdrawals().readable(one.sample, one.other_steps)):
            covered[one.stream.name].update(one.variables or one.stream.schema.variables.tolist())
    sources = sorted({one.stream.source for one in chosen})
    streams = (stream for name in sources for stream in view.streams_in(name).reaching(*ALL_TIME))
    return all(len(covered[s.name]) == len(s.schema.variables) or not s.expiries for s in streams)


def _names(found: dict[str, FoundRuns]) -> list[str]:
    return sorted({name for one in found.values() for name in one.runs})


def _runs_meant(steps: StepQuery, found: dict[str, FoundRuns], site: str | None) -> Runs:
    runs = {run for one in found.values() for own in one.runs.values() for run in own}
    if not found:
        raise NotFound(f"{site or 'the lake'} has no {described(steps)}")
    if not all(is_member(steps.projects, project) for project, _ in runs):
        raise Forbidden("only the writers of its project may change a simulation")
    check_one_is_meant(steps, (one.keys for one in found.values()))
    if not all(one.whole for one in found.values()):
        raise BadRequest("a simulation is published whole, and the selector names only a part")
    doubt.require_settled(project for project, _ in runs)
    return runs


def _require_a_holder(caller: Identity, runs: Runs, found: dict[str, FoundRuns]) -> None:
    """The caller's site must hold some of each run."""
    held = {site: set().union(*one.runs.values()) for site, one in found.items()}
    elsewhere = runs - held.get(caller.site or "", set())
    for site in (site for site, own in held.items() if own & elsewhere):
        require(caller, "write", site)


def _exact_names(
    run: RunName, meant: dict[str, FoundRuns], found: dict[str, FoundRuns]
) -> set[str]:
    """Raises Conflict if the caller has not named all the keys that have the run's name."""
    named, stored = (
        {name for one in answers.values() for name in one.exact.get(run.name, ())}
        for answers in (meant, found)
    )
    if run.project and (others := stored - named):
        raise Conflict(
            f"nothing was published, since {min(others)} also have the default name {run.name!r},"
            " and would open with it. To publish them all, give a selector whose `source` lists"
            f" {shorten(', '.join(_names(found)), 400)}. Otherwise save yours with another `expver`"
        )
    return named


def _refuse_to_open_others(runs: Runs, found: dict[str, FoundRuns]) -> None:
    for site, one in found.items():
        for name, own in sorted(one.runs.items()):
            if others := own - runs - one.published:
                raise Conflict(
                    f"nothing was published, since the run is also saved under {name!r} at {site},"
                    f" beside the private run {min(str(run) for _, run in others)!r}. To publish"
                    " them all, give a selector whose `source` lists"
                    f" {shorten(', '.join(_names(found)), 400)}"
                )
