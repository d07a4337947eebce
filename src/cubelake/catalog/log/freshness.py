"""Brings a gateway's catalog up to date for a read, by asking etcd's supervisors and not etcd.

Each supervisor has a noticeboard. No gateway applies an entry before most boards have its index.
So whoever asks most of them hears of all that any gateway has applied, and so acknowledged.
A board may forget, and then begins a new turn. All that it forgot had been committed by then, so
a gateway counts it again once it has read the store. See journal/noticeboards.md.
"""

import asyncio
import contextlib
from functools import partial
from typing import Generic, TypeVar

import msgspec

from cubelake.catalog.log.noticeboard import ENTRY_BYTES, AskNews, News, Post
from cubelake.catalog.log.replica import Replica
from cubelake.catalog.view import View
from cubelake.errors import Unavailable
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
    over: asyncio.Future[None]
    replies: dict[Peer, R] = {}
    timer: asyncio.TimerHandle | None = None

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
        self.timer = self.over.get_loop().call_later(wait, self._end)
        self._ask(len(self.unasked))

    def _hear(self, board: Peer, reply: asyncio.Future[Reply[R]]) -> None:
        self.unheard -= 1
        if not (reply.cancelled() or reply.exception()):
            self.replies[board] = reply.result().value
        elif not self.over.done():
            self._ask(1)
        if not len(self.replies) < self.needed <= len(self.replies) + self.unheard:
            self._end()

    def _end(self) -> None:
        if not self.over.done():
            self.over.set_result(None)


class Freshness:
    def __init__(self, catalog: Replica, boards: list[Peer]) -> None:
        self._catalog, self._boards = catalog, [*boards]  # Those that answered last come first.
        self._majority = len(boards) // 2 + 1
        self._turns: dict[Peer, tuple[int, float]] = {}  # each one's, and when it was first seen
        self._readers: list[asyncio.Future[View]] = []  # who wait for the next round
        self._has_readers = asyncio.Event()

    async def post(self, generation: int, index: int, entry: bytes = b"") -> None:
        """Comes between the store's commit and applying the entry. Raises Unavailable."""
        call = Post(generation, index, entry if len(entry) <= ENTRY_BYTES else b"")
        await self._ask_most(call, len(self._boards), POST_WAIT)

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
                for reader in readers:
                    if not (is_fresh or reader.done()):
                        self._ask_store(reader)
                    elif not reader.done():
                        reader.set_result(self._catalog.view)

    async def _take_news(self) -> bool:
        """Returns whether the catalog now has all that was applied anywhere before this call."""
        catalog, began = self._catalog, runtime().monotonic()
        if not catalog.ready or began - catalog.store_read_at >= STORE_READ_WITHIN:
            return False
        state, logged = catalog.state, catalog.log_replicas.highest() - 1  # The last may be open.
        call = AskNews(state.generation, state.index)
        least = max(logged, catalog.committed_elsewhere)
        replies = await self._ask_most(call, self._majority, NEWS_WAIT)
        if max(map(self._turn_seen_at, replies, replies.values())) >= catalog.store_read_at:
            return False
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

    def _turn_seen_at(self, board: Peer, news: News) -> float:
        if board not in self._turns or self._turns[board][0] != news.turn:
            self._turns[board] = news.turn, runtime().monotonic()
        return self._turns[board][1]

    async def _ask_most(self, call: Call[R], at_once: int, wait: float) -> dict[Peer, R]:
        over = asyncio.get_running_loop().create_future()
        poll = _Poll(call, self._boards[::-1], len(self._boards), self._majority, over)
        replies = await poll.run(at_once, wait)
        if len(replies) < self._majority:
            silent = ", ".join(one.name for one in self._boards if one not in replies)
            raise Unavailable(f"the site's etcd cannot be used: it waits for {silent}")
        self._boards.sort(key=replies.__contains__, reverse=True)
        return replies

    def _ask_store(self, reader: asyncio.Future[View]) -> None:
        syncing = asyncio.create_task(self._catalog.sync())
        syncing.add_done_callback(partial(_pass_on, reader))
        reader.add_done_callback(lambda _: syncing.cancel())


def _pass_on(reader: asyncio.Future[View], syncing: asyncio.Task[View]) -> None:
    error = None if syncing.cancelled() else syncing.exception()
    if syncing.cancelled() or reader.done():
        reader.cancel()
    elif error:
        reader.set_exception(error)
        reader.exception()  # Its request may have ended for another reason.
    else:
        reader.set_result(syncing.result())
