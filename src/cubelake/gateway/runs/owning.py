"""Asks the other sites whose a run's keys are, and reserves the keys with them.

A site that is cut off may treat keys as open only if no other site can give them to a project
meanwhile. So keys that are reserved as open pass to a project only once every site has heard of
that. All keys count as reserved as open until every site has heard that the lake has projects.
A site that is added later has not heard so, and knows nothing until it has reached all the others.
Neither does one whose nodes have all stopped, since it may be restored from before it heard so.
For that one, the word of any site that does know is enough.
"""

import asyncio
from dataclasses import dataclass, field
from typing import NamedTuple

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import AddFacts, Commit, EndNewness, Learn
from cubelake.catalog.view import View
from cubelake.errors import Unavailable
from cubelake.gateway.federation.routes import Asker
from cubelake.gateway.runs.access import require_owner
from cubelake.gateway.runs.spreading import Spreader
from cubelake.membership.gateways import Gateways
from cubelake.membership.nodes import Nodes
from cubelake.runs import doubt
from cubelake.runs.record import ANY_PROJECT, RunName, RunRecord, is_news
from cubelake.scheduling.tasks import answers_from
from cubelake.security.tokens import Identity
from cubelake.transport import Call
from cubelake.transport.server import Handlers


class Holder(NamedTuple):
    project: str
    published: list[str]  # names


class FindOwners(Call[dict[str, Holder]]):
    """Asks for the owner of each of these default names that the site has."""

    names: list[str]


class Reserve(Call[bool]):
    """Reserves keys for their owners. Replies whether no other project has any of them there."""

    runs: list[RunName]


@dataclass
class Holders:
    found: dict[str, list[Holder]] = field(default_factory=dict)  # by default name
    silent: list[str] = field(default_factory=list)  # the sites that could not be asked
    unacquainted: bool = False  # whether this site cannot tell if the lake has projects

    def projects_of(self, name: str) -> set[str]:
        return {one.project for one in self.found.get(name, ())}

    def has_open(self, view: View, name: str) -> bool:
        """Whether open data has been begun under that default name, here or elsewhere."""
        record = view.record(RunName(name))
        owners = {view.project_by_keys(name), *self.projects_of(name)}
        return "" in owners or bool(record.sites) or view.is_surely_open(name)

    def may_keep_private(self, view: View, name: str) -> list[str]:
        """Returns the silent sites that may have these keys for a project.

        A site has one owner for them, so one that is known to have them as open data has not.
        """
        if not (view.projects_known or self.unacquainted):
            return []
        openly = frozenset() if view.former_projects(name) else view.record(RunName(name)).sites
        return [site for site in self.silent if site not in openly]


def may_begin(view: View, run: RunName) -> bool:
    """Whether the project can take these keys without a site elsewhere treating them as open."""
    is_free = view.record(ANY_PROJECT).agreed and not view.record(RunName(run.name)).reserved
    return is_free or view.record(run).agreed or bool(view.record(run).sites)


def check_may_begin(view: View, run: RunName) -> None:
    if not may_begin(view, run):
        why = "open data was announced under its keys"
        why = why if view.record(ANY_PROJECT).agreed else "it is the lake's first project"
        raise Unavailable(
            f"{run.name!r} can begin in {run.project} only while every site answers, since {why}."
            " Nothing was saved: try again later"
        )


class Registry:
    def __init__(
        self, catalog: Replica, nodes: Nodes, gateways: Gateways, asker: Asker, spreader: Spreader
    ) -> None:
        self._catalog, self._gateways, self._here = catalog, gateways, gateways.site
        self._nodes, self._asker, self._spreader = nodes, asker, spreader
        self._without_projects: set[str] = set()  # the other sites that were heard to know none
        self.handlers: Handlers = {
            FindOwners: self._find_owners,
            Reserve: self._reserve,
        }

    @property
    def is_alone(self) -> bool:
        return not self._asker.others

    async def require_owner(self, runs: list[RunName], caller: Identity | None) -> None:
        await require_owner(self._spreader, runs, caller)

    async def look_up(self, runs: list[RunName]) -> list[RunRecord]:
        return (await self._spreader.look_up(runs))[0] if runs else []

    async def owners_elsewhere(self, names: list[str]) -> Holders:
        """Returns the owners of these default names, at the sites that can be asked."""
        asked = self._asker.others if names else []
        answers = await answers_from(asked, lambda site: self._asker.ask(site, FindOwners(names)))
        silent = [site for site in asked if site not in answers]
        holders = Holders({}, silent, not self._is_acquainted())
        for answer in answers.values():
            for name, holder in answer.items():
                holders.found.setdefault(name, []).append(holder)
        return holders

    async def reserve(self, runs: list[RunName]) -> list[str]:
        """Returns the sites that have not agreed.

        Call it only if all have just answered, since those that agree are bound in any case.
        """
        if not runs:
            return []
        asked = [self._here, *self._asker.others]
        answers = await answers_from(asked, lambda site: self._asker.ask(site, Reserve(runs)))
        if not (unsure := [site for site in asked if not answers.get(site)]):
            await self._learn([RunRecord(run, agreed=True) for run in runs])
        return unsure

    async def end_newness(self) -> None:
        if not self._catalog.ready:
            return
        view = self._catalog.view
        running = self._nodes.connected() if self._could_forget_projects() else set()
        has_news = bool(running - view.acquainted_with) and self._gateways.leads()
        if (view.is_new or has_news) and self._is_acquainted():
            await self._catalog.propose(EndNewness(sorted(running)))

    def _could_forget_projects(self) -> bool:
        """Whether a restore could have taken the site back to before the lake's first project."""
        view, settings = self._catalog.view, self._gateways.config.settings
        return not (self.is_alone or settings.never_restored or view.projects_known)

    def _may_be_restored(self) -> bool:
        nodes = self._nodes.all.values()  # One that is silent counts as it was last heard.
        heard = {node.vitals.incarnation for node in nodes if node.vitals}
        return self._could_forget_projects() and heard.isdisjoint(
            self._catalog.view.acquainted_with
        )

    def is_sure_of_no_project(self) -> bool:
        """A site in maintenance is not, since others may consent to one in its place."""
        view = self._catalog.view
        is_told = self._catalog.ready and view.maintenance.serves
        return is_told and not view.projects_known and self._is_acquainted()

    def _is_acquainted(self) -> bool:
        """Once it is, no project can begin without this site's knowledge."""
        if not (self._catalog.view.is_new or self._may_be_restored()):
            return True
        for site in self._asker.others:
            heard = [link.presence for link in self._gateways.by_site[site] if link.presence]
            if any(presence.knows_no_project for presence in heard):
                self._without_projects.add(site)
            if not self._catalog.view.is_new and any(one.is_sure_of_no_project for one in heard):
                self._without_projects.update(self._asker.others)
        return self._without_projects.issuperset(self._asker.others)

    async def announce_projects(self) -> None:
        """Tells every site that the lake has projects, if all can be told and have not been."""
        if self._catalog.view.record(ANY_PROJECT).agreed:
            return
        silent = (await self.owners_elsewhere([ANY_PROJECT.name])).silent
        if not (silent or await self.reserve([ANY_PROJECT])):
            await self._spreader.spread([ANY_PROJECT])

    async def prepare(self, run: RunName) -> None:
        """Does what it can to let the project take these keys."""
        await self.announce_projects()
        if not may_begin(self._catalog.view, run):
            holders = await self.owners_elsewhere([run.name])
            await self.reserve([] if holders.silent else [run])

    async def settle(self, run: RunName) -> None:
        """Records that the steps which were saved here in doubt under these keys are that run's."""
        facts = AddFacts(RunRecord(run, frozenset([self._here])), self._here, 0.0)
        openly = RunName(run.name)
        seen = [(openly, self._catalog.view.record_changed(openly))]
        await self._catalog.propose(Commit([], [], {}, facts=[facts], records_seen=seen))

    async def settle_doubts(self) -> None:
        """Finds the project of steps that were stored in doubt: see runs/doubt.py."""
        on_duty = self._catalog.ready and self._gateways.leads()
        in_doubt = self._catalog.view.runs_in_doubt() if on_duty else []
        holders = await self.owners_elsewhere([run.name for run in in_doubt])
        view = self._catalog.view
        for name, stand_in in in_doubt:
            owners = holders.projects_of(name)
            project = doubt.settled(stand_in, owners, is_open=not holders.silent)
            others = set(filter(doubt.is_stand_in, owners))
            is_members = any(map(doubt.projects_of, [stand_in, *others]))
            if project == "" and is_members and not holders.has_open(view, name):
                await self._keep_private(name, doubt.projects_of(stand_in))
            elif project == "" and not any(owners - others) and await self.reserve([RunName(name)]):
                continue
            elif project is not None:
                await self.settle(RunName(name, project))

    async def _keep_private(self, name: str, projects: list[str]) -> None:
        """A member has begun a run, and named no project. Of several, a later upload names one."""
        if len(projects) == 1:
            await self.prepare(run := RunName(name, *projects))
            if may_begin(self._catalog.view, run):
                await self.settle(run)

    async def _learn(self, records: list[RunRecord]) -> None:
        view = self._catalog.view
        news = [one for one in records if is_news(view.record(one.run), one)]
        await asyncio.gather(*[self._catalog.propose(Learn(one)) for one in news])

    async def _find_owners(self, call: FindOwners, body: memoryview) -> dict[str, Holder]:
        view, found = await self._catalog.current(), {}
        for name in call.names:
            project = view.project_by_keys(name)
            if project is not None:
                sources = view.streams_by_default_name(name).sources if project else ()
                found[name] = Holder(project, sorted(filter(view.narrowed(()).may_see, sources)))
            elif former := view.forgotten_projects(name):
                found[name] = Holder(min(former), [])
        return found

    async def _reserve(self, call: Reserve, body: memoryview) -> bool:
        await self._catalog.current()
        await self._learn([RunRecord(run, reserved=True) for run in call.runs])
        found = await self._find_owners(FindOwners([run.name for run in call.runs]), body)
        view = self._catalog.view  # A restored site may not have regained a record that is here.
        if any(not own and view.former_projects(name) for name, own in call.runs):
            return False
        held = ((found[name].project, own) for name, own in call.runs if name in found)
        return all(here in ("", own) or doubt.is_stand_in(here) for here, own in held)
