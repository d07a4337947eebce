"""Calls to other sites on a writer's behalf, who must not be held up for long by a silent one."""

import asyncio
import contextlib
from typing import TypeVar

from cubelake.config import Settings
from cubelake.errors import Unavailable
from cubelake.gateway.federation.routes import Routes
from cubelake.runtime import runtime
from cubelake.transport import Call

R = TypeVar("R")


class Asker:
    def __init__(self, routes: Routes, settings: Settings) -> None:
        self._routes, self._settings = routes, settings
        self._overdue: dict[str, float] = {}  # by site: until when it counts as silent

    @property
    def others(self) -> list[str]:
        return [name for name in self._routes.sites if name != self._routes.here]

    async def note_writing(self, site: str) -> None:
        """That site is about to save a step, so no account may go on answering for it."""
        await self._routes.check_account(site)

    async def ask(self, name: str, call: Call[R], work: float = 0.0) -> R:
        """Calls a site. `work` is the seconds that it may take beyond those of any call.

        A site that has just timed out is not asked, so that an upload waits for it only once.
        """
        if name == self._routes.here:
            return await self._routes.ask(name, call, expected=1.0 + work)
        if runtime().monotonic() >= self._overdue.get(name, 0.0):
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(self._settings.site_deadline + work):
                    return await self._routes.ask(name, call, expected=0.1 + work)
            self._overdue[name] = runtime().monotonic() + self._settings.heartbeat
        raise Unavailable(f"{name} did not answer in time")
