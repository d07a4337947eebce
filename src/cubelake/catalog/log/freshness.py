"""Brings a gateway's catalog up to date for a read, by asking etcd's supervisors and not etcd.

Each supervisor has a noticeboard. No gateway applies an entry before most boards have its index.
So whoever asks most of them hears of all that any gateway has applied, and so acknowledged.
A board may forget, and then begins a new turn. All that it forgot had been committed by then, so
a gateway counts it again once it has read the store. See journal/noticeboards.md.
"""

import asyncio
import contextlib
from collections.abc import Callable
from functools import partial
from itertools import filterfalse
from typing import Generic, TypeVar

import msgspec

from cubelake.catalog.log.noticeboard import ENTRY_BYTES, AskNews, News, Post
from cubelake.catalog.log.replica import Replica
from cubelake.catalog.view import View
from cubelake.errors import Unavailable
from cubelake.host.process import Background
from cubelake.runtime import runtime
from cubelake.transport import Call, Peer, Reply

R = TypeVar("R")
STORE_READ_WITHIN = 3.0  # seconds. Only that read shows whether the store is still the site's.
STORE_READ_EVERY = 1.0  # The rest of that time is enough for etcd to elect a leader.
OTHERS_AFTER = 0.02  # seconds, after which every board is asked
NEWS_WAIT, POST_WAIT = 0.5, 5.0  # seconds more


class _Poll(msgspec.Struct, Generic[R]):
    """One call to some boards. The others are asked once one fails or is late."""

    call: Call[R]
    unasked: list[Peer]
    unheard: int
    needed: int
    counts: Callable[[Peer, R], bool]
    over: asyncio.Future[None]
    replies: dict[Peer, R] = {}
    timer: asyncio.TimerHandle | None = None
    is_late: bool = False
    has_refused: bool = False  # a reply, so that the store is better than a late board

    async def run(self, at_once: int, wait: float) -> dict[Peer, R]:
        self._ask(at_once)
        self.timer = self.over.get_loop().call_later(OTHERS_AFTER, self._ask_the_others, wait)
        try:
            await self.over
        finally:
            self.timer.cancel()
        return self.replies.copy()

    def _ask(self, count: int) -> None:
        for _ in range(min(count, len(self.unasked))):
            board = self.unasked.pop()
            board.begin(self.call).add_done_callback(partial(self._hear, board))

    def _ask_the_others(self, wait: float) -> None:
        self.is_late, self.timer = True, self.over.get_loop().call_later(wait, self._end)
        self._go_on(len(self.unasked))

    def _hear(self, board: Peer, reply: asyncio.Future[Reply[R]]) -> None:
        self.unheard -= 1
        if not (reply.cancelled() or reply.exception()):
            if self.counts(board, value := reply.result().value):
                self.replies[board] = value
            else:
                self.has_refused = True
        self._go_on(board not in self.replies)

    def _go_on(self, more: int) -> None:
        is_open = len(self.replies) < self.needed <= len(self.replies) + self.unheard
        if not is_open or (self.is_late and self.has_refused):
            self._end()
        elif more and not self.over.done():
            self._ask(more)

    def _end(self) -> None:
        if not self.over.done():
            self.over.set_result(None)


class Freshness:
    def __init__(self, catalog: Replica, boards: list[Peer]) -> None:
        self._catalog, self._boards = catalog, [*boards]  # Those that answered last come first.
        self._majority = len(boards) // 2 + 1
        self._turns: dict[Peer, tuple[int, float]] = {}  # each one's, and when it was first seen
        self._readers: list[asyncio.Future[View]] = []  # who wait for the next round
        self._has_readers, self._syncing = asyncio.Event(), Background()

    async def post(self, generation: int, index: int, entry: bytes = b"") -> None:
        """Comes between the store's commit and applying the entry. Raises Unavailable."""
        call = Post(generation, index, entry if len(entry) <= ENTRY_BYTES else b"")
        await self._ask_most(call, len(self._boards), POST_WAIT, lambda board, reply: True)

    def catch_up(self) -> asyncio.Future[View]:
        """As `Replica.sync`, but it goes on while the caller does something else."""
        self._readers.append(reader := asyncio.get_running_loop().create_future())
        self._has_readers.set()
        return reader

    async def serve(self) -> None:
        """One round serves all who came before it began."""
        while True:
            await self._has_readers.wait()
            self._has_readers.clear()
            readers, self._readers, is_fresh = self._readers, [], False
            try:
                with contextlib.suppress(Unavailable):
                    is_fresh = await self._take_news()
            finally:
                if is_fresh:
                    _answer(readers, self._catalog.view)
                else:
                    self._syncing.spawn(self._ask_store(readers))

    async def _take_news(self) -> bool:
        """Returns whether the catalog now has all that was applied anywhere before this call."""
        catalog, began = self._catalog, runtime().monotonic()
        if not catalog.ready or began - catalog.store_read_at >= STORE_READ_WITHIN:
            return False
        state, logged = catalog.state, catalog.log_replicas.highest() - 1  # The last may be open.
        call = AskNews(state.generation, state.index)
        least = max(logged, catalog.committed_elsewhere)
        replies = await self._ask_most(call, self._majority, NEWS_WAIT, self._has_forgotten_nothing)
        lasts = [news.last for news in replies.values()]
        if (last := max(lasts)) > state.index:
            entries = max((news.entries for news in replies.values()), key=len)
            if call.after + len(entries) < last:
                return False
            if min(lasts) < last:  # Its writer may have stopped halfway.
                await self.post(call.generation, last, entries[-1])
            if state is catalog.state and catalog.ready:
                catalog.apply_committed(call.after + 1, entries)
        if state is not catalog.state or not catalog.ready or state.index < max(last, least):
            return False
        catalog.note_current(began)
        return True

    def note_turn(self, board: Peer, turn: int) -> None:
        """Before the board is needed. By then, the store may be electing a leader."""
        if board not in self._turns or self._turns[board][0] != turn:
            self._turns[board] = turn, runtime().monotonic()

    def _has_forgotten_nothing(self, board: Peer, news: News) -> bool:
        """Nothing, that is, which this gateway lacks."""
        self.note_turn(board, news.turn)
        return self._turns[board][1] < self._catalog.store_read_at

    async def _ask_most(
        self, call: Call[R], at_once: int, wait: float, counts: Callable[[Peer, R], bool]
    ) -> dict[Peer, R]:
        over = asyncio.get_running_loop().create_future()
        poll = _Poll(call, self._boards[::-1], len(self._boards), self._majority, counts, over)
        replies = await poll.run(at_once, wait)
        if len(replies) < self._majority:
            silent = ", ".join(one.name for one in self._boards if one not in replies)
            raise Unavailable(f"the site's etcd cannot be used: it waits for {silent}")
        self._boards.sort(key=replies.__contains__, reverse=True)
        return replies

    async def _ask_store(self, readers: list[asyncio.Future[View]]) -> None:
        try:
            _answer(readers, await self._catalog.sync())
        except Unavailable as error:
            for reader in filterfalse(asyncio.Future.done, readers):
                reader.set_exception(error)
                reader.exception()  # Its request may have ended for another reason.


def _answer(readers: list[asyncio.Future[View]], view: View) -> None:
    for reader in filterfalse(asyncio.Future.done, readers):
        reader.set_result(view)
