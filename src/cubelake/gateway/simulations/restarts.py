"""Hears of the restarts that sites of format 2 record in place of attempts.

A site that missed one would save the restarted job's steps as the old job's, and hide them later.
"""

import asyncio
from collections.abc import Iterable

from cubelake.catalog.frozen.migration import records_of
from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Learn, Restart
from cubelake.catalog.view import View
from cubelake.gateway.other_sites.asking import Asker
from cubelake.gateway.simulations.calls import ListRestarts, Span
from cubelake.simulations.record import RunName


def restarts_in(view: View, spans: Iterable[Span]) -> list[Restart]:
    """Returns none from format 3 on."""
    runs = {span.run for span in spans}
    known = (
        one for name in sorted({r.name for r in runs}) for one in view.restarts_of(name, view.index)
    )
    return [one for one in known if (one.name, one.run, one.project) in runs]


async def adopt(catalog: Replica, asker: Asker, restarts: list[Restart]) -> None:
    news = [one for one in restarts if not _is_known(catalog.view, one)]
    if catalog.format < 3:
        await asyncio.gather(*map(catalog.propose, news))
        return
    for site in sorted({one.site for one in news}):
        # A record that has one fact of a site counts as having all its earlier ones.
        _, listed = await asker.ask(site, ListRestarts(-1, 0)) if site in asker.others else (0, [])
        names = {one.name for one in news}
        own = {
            one.issued: one for one in (*listed, *news) if one.site == site and one.name in names
        }
        await asyncio.gather(
            *[catalog.propose(Learn(r)) for r in records_of(own.values()).values()]
        )


def _is_known(view: View, restart: Restart) -> bool:
    if view.format >= 3:
        seen = view.record(RunName(restart.name, restart.project)).seen
        return seen.get(restart.site, 0.0) >= restart.issued
    known = view.restarts_of(restart.name, view.index)
    return any((one.issued, one.site) == (restart.issued, restart.site) for one in known)
