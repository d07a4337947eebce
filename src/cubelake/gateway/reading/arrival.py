"""Lets one round of catching up serve a request's token, and its snapshot at this site.

That round begins after the request has arrived, so it finds all that was acknowledged before.
The request may go ahead meanwhile, but nothing is judged or sent until the round has ended.
"""

import asyncio
from contextvars import ContextVar

from cubelake.catalog.eras import Mark
from cubelake.catalog.log.replica import Replica
from cubelake.catalog.view import View
from cubelake.scheduling.tasks import until_all_end


class Arrival:
    """Make it before the round, and `close` it once the sites have first been asked."""

    def __init__(self, catalog: Replica, known: dict[str, Mark]) -> None:
        self.known = dict(known)  # of each site's log. See coordinator/moves.py.
        self.round: asyncio.Future[View] | None = None  # if the request has gone ahead of it
        self.caught_up: View | None = None  # if it has waited for the round
        self.is_spent = False
        self._catalog, self._pin = catalog, catalog.pinned()

    async def until_caught_up(self) -> None:
        """Raises Unavailable if the round that the request went ahead of has failed."""
        if self.round:
            if not self.round.done():
                await until_all_end([self.round], None)
            self.caught_up = self.round.result()

    async def take(self) -> View | None:
        """Serves once. None if the gateway has since had cause to doubt its catalog."""
        await self.until_caught_up()
        view = None if self.is_spent else self.caught_up
        self.is_spent = True
        return view if view is self._catalog.view and self._catalog.fresh_index else None

    def close(self) -> None:
        self.is_spent = True
        self._pin.close()


arrival = ContextVar[Arrival | None]("arrival", default=None)  # of the request that is being served
