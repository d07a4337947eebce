"""`restart`: an attempt takes a range of a run.

It becomes a fact in the run's record. So it needs no other site, and reaches each in the end.
"""

import functools
import itertools
from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import AddFacts, Commit
from cubelake.catalog.state.hiding_codes import sequences_in
from cubelake.catalog.view import View
from cubelake.errors import Conflict, Unavailable
from cubelake.gateway.federation.routes import Asker
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.runs import restart_ranges, restart_reach, sparing
from cubelake.gateway.runs.access import require_owner
from cubelake.gateway.runs.restart_reach import FoundRun
from cubelake.gateway.runs.selecting import summarize
from cubelake.gateway.runs.spreading import Spreader
from cubelake.membership.nodes import Nodes
from cubelake.protocol.api import Changed, Restarted, RestartOrder, check_attempt
from cubelake.query import Request
from cubelake.runs import doubt
from cubelake.runs.fingerprints import MOST_CARRIED
from cubelake.runs.record import FieldSelection, RunRecord
from cubelake.runs.scopes import VariableSet
from cubelake.scheduling.tasks import answers_from
from cubelake.security.tokens import Identity, Projects
from cubelake.transport import Call
from cubelake.transport.server import Handlers

DIGESTS_TAKE = MOST_CARRIED / 1e4  # seconds, at 10,000 fields in each


class FindRestartable(Call[list[FoundRun]]):
    request: Request
    projects: Projects


class FindSavedAhead(Call[list[list[int]]]):
    """Asks for the fingerprints of what each restart's attempt, or a higher, has in its range."""

    facts: list[RunRecord]


class Previewed(NamedTuple):
    hidden: list[Changed]
    staying: list[Changed]  # fields with no number, which the attempt is too low to hide
    names: set[str]  # under which it ends any field, even a withdrawn one
    # The rest have one item for each of the facts.
    lasting: list[list[VariableSet]]  # as in Scope
    spared: list[tuple[FieldSelection, ...]]
    matched: list[frozenset[int]]  # the fingerprints of those


class PreviewRestart(Call[Previewed]):
    facts: list[RunRecord]


class Restarter:
    def __init__(
        self, catalog: Replica, nodes: Nodes, asker: Asker, spreader: Spreader, reader: FieldReader
    ) -> None:
        self._catalog, self._nodes, self._asker, self._spreader = catalog, nodes, asker, spreader
        self._reader = reader
        self.handlers: Handlers = {
            FindRestartable: self._find_here,
            FindSavedAhead: self._find_saved_here,
            PreviewRestart: self._preview_here,
        }

    async def restart(self, order: RestartOrder, caller: Identity | None) -> Restarted:
        """Doing it twice is safe."""
        check_attempt(order.attempt)
        request, here = restart_ranges.read_selector(order.selector), self._nodes.site
        found, silent = await self._find(request, caller.sees if caller else None)
        runs = sorted({one.run for one in found})
        doubt.require_settled(run.project for run in runs)
        await require_owner(self._spreader, runs, caller, is_unseen=True)
        facts = restart_reach.facts_for(self._catalog.view, request, order.attempt, found, silent)
        facts, previews = await self._preview(facts, silent)
        silent = set(self._asker.others) - previews.keys()
        changes = [one for site in sorted(previews) for one in previews[site].hidden]
        if staying := [one for own in previews.values() for one in own.staying]:
            raise Conflict(
                f"nothing was restarted, since {staying[0].site} has fields in that range which"
                f" were saved with no number, and do not rank below attempt {order.attempt}. Give a"
                " number above all that the run has had"
            )
        reached = {name for one in previews.values() for name in one.names}
        restart_reach.check_names(request, found, reached, silent)
        if not order.dry_run:
            await self._record(facts, previews, silent)
            silent.update(await self._spreader.spread(runs))
        names = sorted({run.name for run in runs})
        return Restarted(here, order.attempt, names, changes, sorted(silent))

    async def _find(self, request: Request, projects: Projects) -> tuple[list[FoundRun], set[str]]:
        """Returns the runs that are meant, and the silent sites."""
        call = FindRestartable(restart_ranges.run_keys(request), projects)
        answers = await self._ask_here_and(self._asker.others, call)
        view, silent = self._catalog.view, set(self._asker.others) - answers.keys()
        return restart_reach.runs_meant(view, call.request, projects, answers, silent), silent

    async def _preview(
        self, facts: list[RunRecord], silent: set[str]
    ) -> tuple[list[RunRecord], dict[str, Previewed]]:
        """Returns the facts with the fingerprints that any site may need, and what they hide."""
        view, others = self._catalog.view, set(self._asker.others)
        previews = await self._ask_here_and(others - silent, PreviewRestart(facts))
        is_new = not all(restart_ranges.is_recorded(view.record(one.run), one) for one in facts)
        may_hide = others - previews.keys() or any(one.hidden for one in previews.values())
        if not (others and is_new and may_hide):
            return facts, previews
        saved = await self._ask_here_and(others & {*previews}, FindSavedAhead(facts), DIGESTS_TAKE)
        if late := previews.keys() - saved.keys():
            raise Unavailable(f"nothing was restarted, since {min(late)} stopped answering")
        if not any(map(any, saved.values())):
            return facts, previews
        facts = _sparing(facts, saved.values())
        previews = await self._ask_here_and(others & {*saved}, PreviewRestart(facts), DIGESTS_TAKE)
        if others <= previews.keys():
            facts = _sparing(facts, [one.matched for one in previews.values()])
        if sum(len(own.unchanged) for one in facts for own in one.scopes.values()) > MOST_CARRIED:
            raise Unavailable(
                f"nothing was restarted, since other sites may hold over {MOST_CARRIED:,} fields"
                " that the attempt has saved again. Try again later, or restart smaller ranges"
            )
        return facts, previews

    async def _record(
        self, facts: list[RunRecord], previews: dict[str, Previewed], silent: set[str]
    ) -> None:
        view, here, added = await self._catalog.sync(), self._nodes.site, []
        for at, one in enumerate(facts):
            if not restart_ranges.is_recorded(record := view.record(one.run), one):
                sites = previews.values() if self._asker.others else ()
                lasting = [own for preview in sites for own in preview.lasting[at]]
                new = restart_ranges.with_other_sites(one, lasting, silent & record.sites)
                spared = previews[here].spared[at]
                added.append(AddFacts(new, here, self._nodes.now(), urgent=True, spared=spared))
        if added:
            await self._catalog.propose(Commit([], [], {}, facts=added))

    async def _ask_here_and(
        self, others: Iterable[str], call: Call[Any], work: float = 0.0
    ) -> dict[str, Any]:
        """Leaves out the other sites that are silent."""
        ask = functools.partial(self._asker.ask, call=call, work=work)
        here = {self._nodes.site: await ask(self._nodes.site)}
        return here | await answers_from(sorted(others), ask)

    async def _find_here(self, call: FindRestartable, body: memoryview) -> list[FoundRun]:
        view = (await self._catalog.current()).narrowed(call.projects)
        return restart_reach.runs_here(view, call.request)

    async def _find_saved_here(self, call: FindSavedAhead, body: memoryview) -> list[list[int]]:
        with self._catalog.pinned():
            view, found = await self._catalog.current(), []
            for facts in call.facts:
                own = await sparing.fingerprints_of(view, self._reader, view.saved_ahead_of(facts))
                found.append([one for one in own.values() if one is not None])
        return found

    async def _preview_here(self, call: PreviewRestart, body: memoryview) -> Previewed:
        with self._catalog.pinned():
            view, facts, reader = await self._catalog.current(), call.facts, self._reader
            found = [await sparing.compare(view, reader, view.comparisons_for(f)) for f in facts]
        spared = [one.same for one in found]
        hidden = [one for own in map(view.hidden_by, facts, spared) for one in own]
        staying = [one for own in facts for one in view.out_of_reach(own)]
        return Previewed(
            summarize(view, view.site, view.readable_among(hidden)),
            summarize(view, view.site, view.readable_among(staying)),
            {view.stream_of(one).source for one in hidden if _has_live_step(view, one)},
            list(map(view.lasting_through, facts)),
            spared,
            [one.matched for one in found],
        )


def _has_live_step(view: View, fields: FieldSelection) -> bool:
    return bool(view.stream_of(fields).are_live(sequences_in(fields.steps)).any())


def _sparing(facts: list[RunRecord], by_site: Iterable[Sequence[Iterable[int]]]) -> list[RunRecord]:
    """Each site gives fingerprints for each of the facts."""
    return [
        restart_ranges.sparing(one, itertools.chain(*told))
        for one, told in zip(facts, zip(*by_site, strict=True), strict=True)
    ]
