"""Gathers every gateway's counts, and adds up those that the caller may know of."""

import asyncio
import itertools

import msgspec

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Owner
from cubelake.catalog.view import View
from cubelake.errors import BadRequest
from cubelake.gateway.federation.routes import Asker
from cubelake.gateway.usage.counting import PUBLISHED_STARTS, Row, Run, Tally
from cubelake.membership.gateways import Gateways
from cubelake.model.run_names import base_in_name
from cubelake.protocol.usage import DAYS_KEPT, Usage, Use
from cubelake.runs.record import RunName
from cubelake.scheduling.tasks import answers_from
from cubelake.security.tokens import Identity, Projects, is_member
from cubelake.transport import Call
from cubelake.transport.server import Handlers

SIBLING_WAIT = 5.0


class SiteCounts(msgspec.Struct):
    rows: list[Row]
    lacking: list[str]  # gateways


class CountUse(Call[SiteCounts]):
    days: int
    with_siblings: bool = False


class UsageReporter:
    def __init__(self, catalog: Replica, gateways: Gateways, asker: Asker, tally: Tally) -> None:
        self._catalog, self._gateways, self._asker, self._tally = catalog, gateways, asker, tally
        self.handlers: Handlers = {CountUse: self._count}

    async def report(self, reader: Identity, sites: list[str], days: int) -> Usage:
        if not 1 <= days <= DAYS_KEPT:
            raise BadRequest(f"`days` is from 1 to {DAYS_KEPT}")
        call = CountUse(days, with_siblings=True)
        counts = await answers_from(sites, lambda site: self._asker.ask(site, call, SIBLING_WAIT))
        lacking = [site for site in sites if site not in counts]
        lacking += [name for own in counts.values() for name in own.lacking]
        runs = await asyncio.to_thread(_runs_in, counts)
        shown = _shown(await self._catalog.current(), runs, reader.sees)
        by_run, by_project, by_analyst = await asyncio.to_thread(_add_up, counts, shown)
        analysts = [
            one for one in by_analyst if reader.role == "admin" or one.name == reader.subject
        ]
        return Usage(by_run, by_project, analysts, lacking)

    async def _count(self, call: CountUse, body: memoryview) -> SiteCounts:
        siblings, own = self._gateways.siblings if call.with_siblings else [], CountUse(call.days)
        asked = [link for link in siblings if link.up]
        heard = await answers_from(asked, lambda link: link.bulk.ask(own, SIBLING_WAIT))
        here = await self._tally.counts(call.days)
        found = SiteCounts(here.rows, [] if here.is_whole else [self._gateways.name])
        for link in siblings:
            theirs = heard.get(link, SiteCounts([], [link.name]))
            found.rows += theirs.rows
            found.lacking += theirs.lacking
        return found


def _runs_in(counts: dict[str, SiteCounts]) -> set[Run]:
    return {run for own in counts.values() for row in own.rows for run in row.runs}


def _shown(view: View, runs: set[Run], projects: Projects) -> dict[Run, str]:
    """Returns the runs that the reader may see, each with its project if the reader is in that.

    A run whose owner this site does not know may be any project's.
    """
    shown = {}
    for run in runs:
        name = run.default_name
        owners = {*view.recorded_owners(name), *view.forgotten_projects(name)}
        own = [one for one in owners if is_member(projects, one)]
        are_open = (one in own or _is_published(view, one, run) for one in owners)
        if projects is None or (owners and all(are_open)):
            shown[run] = max(own, default="")
    return shown


def _is_published(view: View, project: str, run: Run) -> bool:
    """Each start of an operational forecast is published by itself, with its names."""
    names = view.record(RunName(run.default_name, project)).published
    if any(base_in_name(one, run.default_name) is not None for one in names):
        return _name_of(run) != run.name or view.owner_by_name(run.name) == Owner(project, True)
    return bool(names)


def _name_of(run: Run) -> str:
    return run.default_name if run.name == run.default_name + PUBLISHED_STARTS else run.name


def _add_up(counts: dict[str, SiteCounts], shown: dict[Run, str]) -> list[list[Use]]:
    """Returns the use by run, project and analyst. A request counts once in each that it is of."""
    tables: list[dict[str, Use]] = [{}, {}, {}]
    for site, row in ((site, row) for site, own in counts.items() for row in own.rows):
        met = {}
        for run, size, crossed in zip(row.runs, row.bytes, row.site_bytes, strict=True):
            if run in shown:
                names = _name_of(run), shown[run], row.analyst
                for table, name in itertools.compress(zip(tables, names, strict=True), names):
                    use = table.setdefault(name, Use(name))
                    use.bytes, use.site_bytes = use.bytes + size, use.site_bytes + crossed
                    met[id(use)] = use
        for use in met.values():
            use.requests += row.requests
            use.asked_at[site] = use.asked_at.get(site, 0) + row.requests
    return [sorted(own.values(), key=lambda use: (-use.requests, use.name)) for own in tables]
