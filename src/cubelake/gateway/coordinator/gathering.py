"""Asks every site for its result, but does not wait for a late one that holds none of it.

A site that is passed over is judged as a silent one. So time decides only which sites an answer
has heard, and the answer names the others. See journal/which-sites-a-request-waits-for.md.
"""

import asyncio
from collections.abc import Callable, Coroutine, Iterable
from typing import Any

from cubelake.gateway.coordinator.site_stream import SiteOrder
from cubelake.gateway.federation.summaries import Summaries
from cubelake.protocol.snapshot import has_later_orders
from cubelake.query.selection import Axis
from cubelake.scheduling.tasks import abandon, all_of, until_all_end

Ask = Callable[[str], Coroutine[Any, Any, bool]]  # It returns whether the site answered.


async def gather(summaries: Summaries, order: SiteOrder, names: list[str], ask: Ask) -> list[str]:
    """Returns the sites that were passed over."""
    if len(names) < 2 or _needs_every_site(order):
        await all_of(list(map(ask, names)))
        return []

    def is_needed(name: str) -> bool:
        return summaries.may_hold(name, order.request, order.projects)

    asked = [name for name in names if name not in summaries.late or is_needed(name)]
    start = asyncio.get_running_loop().create_task
    tasks = dict(zip(asked, map(start, map(ask, asked)), strict=True))
    try:
        await _wait(tasks.values(), summaries.grace)
        if len(tasks) < len(names) or not all(map(asyncio.Task.done, tasks.values())):
            # Reading its own site has brought the catalog up to date, and so the holders.
            knows_holders = summaries.here in tasks and await tasks[summaries.here]
            needed = [name for name in names if not knows_holders or is_needed(name)]
            tasks |= {name: start(ask(name)) for name in needed if name not in tasks}
            await _wait(map(tasks.__getitem__, needed))
            await _wait(tasks.values(), summaries.grace)
        for name in asked:
            if not (tasks[name].done() and tasks[name].result()):
                summaries.late.add(name)
        return [name for name in names if not (name in tasks and tasks[name].done())]
    finally:
        abandon(tasks.values())
        tasks.clear()


def _needs_every_site(order: SiteOrder) -> bool:
    """Whether it names its sites, or surely cannot be whole without one."""
    request = order.request
    is_open = any([own.spans or not own.listed for own in request.keys.values()])
    is_open = is_open or Axis() in request.axes.values()  # which is `all`
    shares_orders = any(map(has_later_orders, (request.as_of or {}).values()))
    return bool(order.want == "keys" or request.sites or request.join or is_open or shares_orders)


async def _wait(tasks: Iterable[asyncio.Task[bool]], seconds: float | None = None) -> None:
    """Raises the first error."""
    await until_all_end(waited := list(tasks), seconds)
    for task in waited:
        if task.done():
            task.result()
