"""Names large sets of variables on a thread, since an ensemble's step would hold the loop."""

import asyncio
from collections.abc import Iterable

from cubelake.catalog.runs.altered import all_variables
from cubelake.catalog.view import View
from cubelake.gateway.subscriptions.calls import Followed
from cubelake.gateway.subscriptions.naming import variable_set
from cubelake.gateway.subscriptions.sources import Selection

LARGE_FROM = 2000  # variables


class Preparer:
    def __init__(self) -> None:
        self._lock = asyncio.Lock()  # Few large sets are remembered, so each is used at once.

    async def prepare(self, view: View, followed: Followed, names: Iterable[str]) -> bool:
        """Returns whether it waited, during which the catalog may have changed."""
        streams = [one for name in names for one in view.streams_in(name).of_each_kind()]
        large = {all_variables(one) for one in streams if len(one.schema.variables) >= LARGE_FROM}
        if not large:
            return False
        selection = Selection(view, followed)
        sets = [variable_set(view, own) for own in map(selection.among, large) if own]
        if all(one.is_prepared for one in sets):
            return False
        async with self._lock:
            for own in filter(None, map(selection.among, large)):
                await asyncio.to_thread(variable_set(view, own).prepare)
        return True
