"""Passes backlogs and the runs' records to or from a site that begins or ends its maintenance."""

from collections.abc import Collection, Iterable
from typing import Any

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import (
    Defer,
    Deferrable,
    DropCursor,
    Lengthen,
    MergeBacklog,
    MoveCursor,
)
from cubelake.catalog.rules.backlogs import is_outdated, merged
from cubelake.catalog.state.rows import Account, Backlog
from cubelake.gateway.maintenance.calls import Backlogs, FetchDeferred, ListRecords
from cubelake.gateway.runs.spreading import Ask, FetchNews, relay
from cubelake.runs.record import RunName, Versions, is_behind, news_until
from cubelake.transport import Call

CHANGES_A_RECORD = 64


def united(told: dict[str, Backlogs], site: str, period: int, keepers: Iterable[str]) -> Backlog:
    """Returns all that was `told` of a period. Only the `keepers` can have any more of it."""
    own = [one for kept in told.values() for *key, one in kept if key == [site, period]]
    is_whole = any(one.is_whole for one in own) or told.keys() >= set(keepers) - {site}
    return Backlog(merged(change for one in own for change in one.changes), is_whole)


async def keep(catalog: Replica, site: str, period: int, backlog: Backlog) -> None:
    known = {one.place for one in catalog.view.backlog(site, period).changes}
    new = [one for one in backlog.changes if one.place not in known]
    for at in range(0, len(new), CHANGES_A_RECORD):
        await catalog.propose(MergeBacklog(site, period, new[at : at + CHANGES_A_RECORD]))


async def fetch_deferred(
    catalog: Replica, ask: Ask, keepers: Iterable[str], site: str, period: int
) -> None:
    """What was acknowledged before format 6 is kept with the account, and in no backlog."""
    for keeper in keepers:
        told = await ask(keeper, FetchDeferred(site, period))
        known = list(catalog.view.accounts.get(site, Account()).deferred)
        changes = (one for one in told if isinstance(one, Lengthen | MoveCursor | DropCursor))
        new: list[Deferrable] = [one for one in changes if not is_outdated(one, known)]
        for at in range(0, len(new), CHANGES_A_RECORD):
            await catalog.propose(Defer(site, period, new[at : at + CHANGES_A_RECORD]))


async def catch_up(
    catalog: Replica, ask: Ask, told: dict[str, Backlogs], others: Collection[str], own_period: int
) -> None:
    """The sites must have been asked after they gave up this one's account of `own_period`."""
    keys = {(site, period) for kept in told.values() for site, period, _ in kept}
    for site, period in sorted(keys.union(catalog.view.sites_in_maintenance.items())):
        if site in others:
            if catalog.view.sites_in_maintenance.get(site) == period:
                await fetch_deferred(catalog, ask, told, site, period)
            await keep(catalog, site, period, backlog := united(told, site, period, others))
            if backlog.is_whole and not catalog.view.backlog(site, period).is_whole:
                await catalog.propose(MergeBacklog(site, period, [], own_period))


async def pass_records(ask: Ask, source: str, target: str, since: int = -1) -> int:
    """Returns the entry at the source up to which the target now has its runs' records."""
    runs, reached = await ask(source, ListRecords(since))
    await relay(ask, runs, source, target)
    return int(reached)


async def pass_record_until(
    ask: Ask, source: str, target: str, run: RunName, until: Versions
) -> None:
    async def without_later_facts(site: str, call: Call[Any]) -> Any:
        reply = await ask(site, call)
        if not isinstance(call, FetchNews):
            return reply
        ((news, is_unfinished),), ((_, seen),) = reply, call.copies
        piece = news_until(news, seen, until)
        return [(piece, is_unfinished and is_behind(seen, piece.seen))]

    await relay(without_later_facts, [run], source, target)
