"""Lets one round of the sibling gateways serve a request's token, and its snapshot at this site.

That round begins after the request has arrived, so it finds all that was acknowledged before.
"""

import contextlib
from contextvars import ContextVar

from cubelake.catalog.eras import Mark
from cubelake.catalog.log.replica import Replica
from cubelake.catalog.view import View


class Arrival:
    """Make it before the round, and `close` it once the sites have first been asked."""

    def __init__(self, catalog: Replica, known: dict[str, Mark]) -> None:
        self.known = dict(known)  # of each site's log. See coordinator/moves.py.
        self._catalog = catalog
        self._view: View | None = None
        self._pin = contextlib.ExitStack()
        self._pin.enter_context(catalog.pinned())

    def note_caught_up(self) -> None:
        self._view = self._catalog.view

    def take(self) -> View | None:
        """Serves once. None if the gateway has since had cause to doubt its catalog."""
        view, self._view = self._view, None
        return view if view is self._catalog.view and self._catalog.fresh_index else None

    def close(self) -> None:
        self._view = None
        self._pin.close()


arrival = ContextVar[Arrival | None]("arrival", default=None)  # of the request that is being served
