"""Passes the runs' records to or from a site that begins or ends its maintenance."""

from typing import Any

from cubelake.gateway.maintenance.calls import ListRecords
from cubelake.gateway.runs.spreading import RECORDS_A_CALL, Ask, FetchNews, relay
from cubelake.runs.record import RunName, Versions, is_behind, news_until
from cubelake.transport import Call


async def pass_records(ask: Ask, source: str, target: str, since: int = -1) -> int:
    """Returns the entry at the source up to which the target now has its runs' records."""
    runs, reached = await ask(source, ListRecords(since))
    for at in range(0, len(runs), RECORDS_A_CALL):
        await relay(ask, runs[at : at + RECORDS_A_CALL], source, target)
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
