"""The supervisors' noticeboards, for a site whose SQLite file stands in for etcd.

Like that file, they are never out of reach together. But one of them at a time loses calls and
forgets. They all forget when a gateway starts, since the file may have been set back meanwhile.
"""

import asyncio
from collections import defaultdict
from typing import Any

from checks.simulation.machine.install import rebind
from checks.simulation.machine.scheduler import numbered_hash, world
from cubelake.catalog.log.freshness import Freshness
from cubelake.catalog.log.noticeboard import Noticeboard
from cubelake.config import LakeConfig
from cubelake.gateway import storage
from cubelake.host.process import Background
from cubelake.transport import Call, Credentials

MEMBERS = 3
ONE_WAY = 1e-4  # seconds, on average
FAULTY_FOR = 7.0  # seconds, until it is the next one's turn
LOSES, FORGETS = 0.2, 0.01  # shares of its calls


class Board:
    """It stands in for the connection too."""

    __hash__ = numbered_hash

    def __init__(self, number: int) -> None:
        self.name, self._number = f"board-{number}", number
        self.board = Noticeboard()

    def begin(self, call: Call[Any]) -> asyncio.Future[Any]:
        loop = asyncio.get_running_loop()
        reply = loop.create_future()
        is_faulty = world.now // FAULTY_FOR % MEMBERS == self._number

        def answer() -> None:
            if is_faulty and world.dice.random() < FORGETS:
                self.board.clear()
            answered = self.board.handlers[type(call)].begin(call)  # type: ignore[attr-defined]
            loop.call_later(world.jitter(ONE_WAY), reply.set_result, answered)

        if is_faulty and world.dice.random() < LOSES:
            loop.call_later(world.jitter(ONE_WAY), reply.cancel)
        else:
            loop.call_later(world.jitter(ONE_WAY), answer)
        return reply


def put_in_place() -> None:
    open_storage = storage.open_storage
    by_store = defaultdict[object, list[Any]](lambda: list(map(Board, range(MEMBERS))))

    def with_boards(
        config: LakeConfig, name: str, credentials: Credentials, background: Background, *more: Any
    ) -> object:
        catalog, nodes = open_storage(config, name, credentials, background, *more)
        if catalog.store.is_remote:
            for one in (boards := by_store[config.sites[nodes.site].store]):
                one.board.clear()
            catalog.shortcut = freshness = Freshness(catalog, boards)
            background.repeat(freshness.serve, 0)
        return catalog, nodes

    rebind(open_storage, with_boards)
