"""`withdraw` and `reinstate`. Each makes one order in a run's record, which every site obeys."""

import asyncio
import contextlib
import functools
import itertools

import numpy as np
from msgspec.structs import replace

from cubelake.catalog.eras import Mark
from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import AddFacts
from cubelake.catalog.runs.elsewhere import LONGEST_TURN
from cubelake.config import Settings
from cubelake.errors import BadRequest, Forbidden, NotFound, Unavailable
from cubelake.gateway.runs.access import require_owner
from cubelake.gateway.runs.amending import Target, described
from cubelake.gateway.runs.calls import Run, Span, Survey
from cubelake.gateway.runs.mixed_steps import CheckMarks
from cubelake.gateway.runs.spreading import Spreader
from cubelake.gateway.runs.versions import choosing, table, whole_steps
from cubelake.gateway.runs.versions.calls import FieldState
from cubelake.gateway.runs.versions.choosing import Chosen
from cubelake.gateway.runs.versions.gathering import Gathered, Gatherer
from cubelake.gateway.runs.versions.table import Copy, Row
from cubelake.gateway.runs.versions.whole_steps import Told, refuse_twins
from cubelake.membership.nodes import Nodes
from cubelake.model.moments import Moment
from cubelake.protocol.api import Changed, Reinstated, Reinstatement, Withdrawal, Withdrawn
from cubelake.protocol.snapshot import is_unheard, parse_snapshot, snapshot_text
from cubelake.runs import attempts
from cubelake.runs.attempts import claims_in
from cubelake.runs.orders import Fields, Order
from cubelake.runs.record import RunName, RunRecord
from cubelake.runtime import runtime
from cubelake.scheduling.compute_pool import Workshop
from cubelake.scheduling.tasks import all_of
from cubelake.security.tokens import Identity

LONGEST_REASON = 500
SHORTEST_TURN = 3.0  # seconds
Named = dict[RunName, list[Fields]]


class Withdrawer:
    def __init__(
        self,
        catalog: Replica,
        nodes: Nodes,
        gatherer: Gatherer,
        spreader: Spreader,
        threads: Workshop,
        settings: Settings,
    ) -> None:
        self._catalog, self._nodes, self._gatherer = catalog, nodes, gatherer
        self._spreader, self._threads, self._settings = spreader, threads, settings

    async def withdraw(
        self, target: Target, asked: Withdrawal, caller: Identity | None
    ) -> Withdrawn:
        reason = asked.reason
        if not (reason.strip() and len(reason) <= LONGEST_REASON and reason.isprintable()):
            raise BadRequest(f"a reason is 1 to {LONGEST_REASON} printable characters")
        sites = self._gatherer.sites_named(target)
        found, marks, rank = await self._look(target, sites, asked.as_of, caller)
        rows = found.rows
        named, copies, done = await self._threads.run(_plan_withdrawal, rows, sites, asked.free)
        if not done.steps:
            raise _not_found(target)
        done.snapshot = asked.as_of or snapshot_text(marks)
        done.free_at = self._nodes.now() + self._settings.keep_aside if asked.free else None
        done.sites = [site for site in self._gatherer.sites if site in done.sites]
        _permit(target, rows, done.sites, frees=asked.free)
        if not asked.dry_run and (done.hidden or asked.free):
            order = Order("withdrawn", (), reason, done.free_at or 0.0, rank)
            order = order.having_seen({site: Mark.parse(mark) for site, mark in marks.items()})
            rest = await whole_steps.rest_of(self._gatherer, copies)
            kept = {one.step for one in copies if rest.forbids_freeing(one)}
            freed, spared = await self._threads.run(_apart, named, kept)
            await asyncio.gather(
                self._give(order, freed), self._give(replace(order, free_at=0.0), spared)
            )
        return done

    async def reinstate(
        self, target: Target, asked: Reinstatement, caller: Identity | None
    ) -> Reinstated:
        """A withdrawal from before format 5 first gets an order, below every other.

        Only that makes an upload which saves its keys meanwhile supersede it at every site.
        """
        sites, as_of = self._gatherer.sites_named(target), asked.as_of
        began = runtime().monotonic()
        for is_first_look in True, False:
            found, marks, rank = await self._look(target, sites, as_of, caller)
            as_of = as_of or snapshot_text(marks)
            told = await self._attempts_around(found.rows)
            plan = functools.partial(_plan_reinstatement, found, told, sites, as_of)
            copies, older, done = await self._threads.run(plan)
            done.sites = [site for site in self._gatherer.sites if site in done.sites]
            _permit(target, found.rows, done.sites, frees=False)
            if asked.dry_run:
                return done
            may_have_twins = bool(copies and found.stated)
            if not ((older or may_have_twins) and is_first_look):
                break
            await self._give(Order("withdrawn", (), rank=0), older)
            if may_have_twins:
                await self._hold_uploads(copies, runtime().monotonic() - began)
        # A racing withdrawal then comes before it for all the fields, or after it for all.
        shown = (one for row in found.rows for one in table.live(row.named, "shown") if copies)
        named = await self._threads.run(table.fields_by_record, itertools.chain(copies, shown))
        await whole_steps.keep_returning(self._gatherer, copies)
        await self._give(Order("reinstated", (), rank=rank), named)
        with contextlib.suppress(Unavailable):  # Their steps may have been extended meanwhile.
            await whole_steps.keep_returning(self._gatherer, copies)
        places = {(one.site, one.holding.run) for one in copies if one.holding.run in told}
        with contextlib.suppress(Unavailable):  # Each site also checks by itself.
            await all_of(
                [self._gatherer.ask(at, CheckMarks(run.name)) for at, run in sorted(places)]
            )
        return done

    async def _hold_uploads(self, copies: list[Copy], look_took: float) -> None:
        """Takes a turn at their steps, as an upload does. See catalog/runs/elsewhere.py."""
        moments = table.moments_by_run(copies).items()
        spans = [Span(Run(name, None, project), *own.ends()) for (name, project), own in moments]
        turn = min(SHORTEST_TURN + 4 * look_took, 0.9 * LONGEST_TURN)
        call = Survey(self._nodes.site, spans, saving=True, rehearsing=True, turn=turn)
        await all_of([self._gatherer.ask(site, call) for site in self._gatherer.sites])

    async def _attempts_around(self, rows: list[Row]) -> Told:
        """Asks every site about the withdrawn fields' steps, in runs with several attempts."""

        @functools.cache
        def has_attempts(run: RunName) -> bool:
            claims = attempts.replacing(claims_in(self._catalog.view.record(run).claims))
            return len(np.unique(claims["rank"])) > 1

        withdrawn = (one for row in rows for one in table.live(row.copies, "withdrawn"))
        meant = (one for one in withdrawn if has_attempts(one.holding.run))
        return await whole_steps.steps_of(self._gatherer, meant)

    async def _look(
        self, target: Target, sites: list[str], as_of: str | None, caller: Identity | None
    ) -> tuple[Gathered, dict[str, str], int]:
        """Returns what the sites hold, the caller's snapshot, and the rank of an order about it."""
        asked, then = sites or self._gatherer.sites, parse_snapshot(as_of) if as_of else {}
        marks = {site: then.get(site) for site in asked if site in then or not as_of}
        found = await self._gatherer.gather(target.steps, marks, needs_all=True)
        if not any(one.expires for row in found.rows for one in (*row.named, *row.copies)):
            raise _not_found(target)
        view = await self._catalog.sync()
        rank = max((one.rank for run in found.runs for one in view.orders(run.name)), default=0)
        await require_owner(self._spreader, found.runs, caller)
        given = {site: mark for site, mark in then.items() if not is_unheard(mark)}
        return found, found.found_at | found.selected_at | given, rank + 1

    async def _give(self, blank: Order, named: Named) -> None:
        """Even a site without the fields must confirm, since it may save their keys again."""
        here, now = self._nodes.site, self._nodes.now()
        facts = [
            RunRecord(run, orders={here: (replace(blank, fields=tuple(fields)),)})
            for run, fields in named.items()
        ]
        await asyncio.gather(*[self._catalog.propose(AddFacts(one, here, now)) for one in facts])
        if untold := await self._spreader.spread(list(named)) if named else []:
            raise Unavailable(
                f"the change is recorded, but {', '.join(untold)} did not confirm it. It takes"
                " effect there once the site can be reached"
            )


def _permit(target: Target, rows: list[Row], sites: list[str], *, frees: bool) -> None:
    """A run's owner needs only one of the sites. Each site decides on its bytes and grid files."""
    refusals = []
    for site in sites:
        try:
            target.permit(site)
        except Forbidden as error:
            refusals.append(error)
    needs_all = frees or any(row.is_grid_file for row in rows)
    if refusals and (needs_all or len(refusals) == len(sites)):
        raise refusals[0]


def _not_found(target: Target) -> NotFound:
    return NotFound(f"{target.site or 'the lake'} has no live {described(target.steps)}")


def _plan_withdrawal(
    rows: list[Row], sites: list[str], free: bool
) -> tuple[list[Copy], list[Copy], Withdrawn]:
    """Returns the versions that it names, all their copies if it frees them, and the receipt."""
    chosen = choosing.to_withdraw(rows, sites, free=free)
    hidden = _copies_of(chosen, "shown")
    freed = _copies_of(chosen, "withdrawn", "superseded", "released") if free else []
    meant = table.summarize([*hidden, *freed, *_meant(rows)])
    sources, holders = _names_in(meant)
    done = Withdrawn(sum(one.steps for one in meant), sources, holders, table.summarize(hidden))
    return [one for _, own in chosen for one in own], [*hidden, *freed] if free else [], done


def _apart(named: list[Copy], steps: set[tuple[str, Moment]]) -> tuple[Named, Named]:
    """Returns the fields outside those steps, and then the others."""
    return (
        table.fields_by_record(one for one in named if one.step not in steps),
        table.fields_by_record(one for one in named if one.step in steps),
    )


def _plan_reinstatement(
    found: Gathered, told: Told, sites: list[str], snapshot: str
) -> tuple[list[Copy], Named, Reinstated]:
    """Returns the fields that come back, those withdrawn before format 5, and the receipt."""
    rows = found.rows
    chosen, mixed = choosing.to_reinstate(rows, sites), set[choosing.Field]()
    copies = _copies_of(chosen, "withdrawn")
    for run, by_site in told.items():
        mixed |= choosing.mixing([one for one in copies if one.holding.run == run], by_site)
    copies = choosing.apart_from(copies, mixed) if mixed else copies
    refuse_twins(copies, found.stated, found.twins)
    shown = table.summarize(copies)
    sources, holders = _names_in(shown + table.summarize(_meant(rows)))
    done = Reinstated(sum(one.steps for one in shown), sources, holders, shown, snapshot)
    done.left = choosing.explained(chosen, mixed)
    older = (one for one in copies if one.holding.hidden_by and not one.holding.hidden_by.rank)
    return copies, table.fields_by_record(older), done


def _copies_of(chosen: Chosen, *states: FieldState) -> list[Copy]:
    """Returns the live copies of the chosen versions that are in those states, at every site."""
    return [
        copy
        for row, own in chosen
        for copy in table.live(row.copies, *states)
        if any(copy.version == one.version for one in own)
    ]


def _meant(rows: list[Row]) -> list[Copy]:
    """A repeated call counts what its first try changed, even if that has been replaced since."""
    return [
        one
        for row in rows
        for one in row.named
        if one.expires or one.holding.is_repeated
        if one.holding.is_recent or one.holding.state in ("shown", "withdrawn")
    ]


def _names_in(changes: list[Changed]) -> tuple[list[str], list[str]]:
    return sorted({one.stream for one in changes}), sorted({one.site for one in changes})
