"""When a gateway may start again for another store, and so forget the catalog that it holds."""

import asyncio

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.stores.base import LogStore
from cubelake.errors import Unavailable

READ_WAIT = 5.0


async def may_forget(catalog: Replica, successor: LogStore) -> bool:
    """Whether the nodes or the next store have all of it. Otherwise a rescue needs this copy."""
    if not catalog.state.generation:
        return True
    index = catalog.state.index
    await catalog.log_replicas.refresh()
    standings = await catalog.log_replicas.hear()
    is_logged = any(one.logged >= index for one in standings)
    if is_logged and not catalog.log_replicas.doubt_rebuild(standings, catalog.state):
        return True
    try:
        async with asyncio.timeout(READ_WAIT):
            page = await successor.read(index)
    except (Unavailable, TimeoutError):
        return False
    return bool(page.generation) and page.head >= index
