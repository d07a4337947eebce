"""What a supervisor keeps in memory of the log: how far it is committed, and its last entries.

Gateways post there, and ask it before a read. See freshness.py.
"""

import msgspec
from cachetools import FIFOCache

from cubelake.runtime import runtime
from cubelake.transport import Call, Reply
from cubelake.transport.admission import Prompt
from cubelake.transport.server import Handlers

KEPT_BYTES, ENTRY_BYTES = 16 << 20, 256 << 10  # Readers get a larger entry from the store.
LEAST_BYTES = 4096  # that an entry counts for


class Post(Call[None]):
    """The store has committed the log up to this index."""

    generation: int
    index: int
    entry: bytes = b""  # of that index, if it is at hand


class News(msgspec.Struct, array_like=True):
    turn: int  # A board has all that was posted since this last changed.
    last: int  # the highest index of the generation that was asked about
    entries: list[bytes]  # those that follow the one asked about, as far as the board has them


class AskNews(Call[News]):
    generation: int
    after: int


class Noticeboard:
    def __init__(self) -> None:
        self.handlers: Handlers = {Post: Prompt(self._post), AskNews: Prompt(self._tell)}
        self.clear()

    def clear(self, generation: int = 0) -> None:
        self.turn = runtime().random.getrandbits(62)
        self._generation, self._last = generation, 0
        self._entries = FIFOCache[int, bytes](KEPT_BYTES, lambda one: LEAST_BYTES + len(one))

    def _post(self, call: Post) -> Reply[None]:
        if call.generation != self._generation:  # Only the store can tell which is the later one.
            self.clear(call.generation)
        self._last = max(self._last, call.index)
        if call.entry:
            self._entries[call.index] = call.entry
        return Reply(None)

    def _tell(self, call: AskNews) -> Reply[News]:
        news = News(self.turn, self._last if call.generation == self._generation else 0, [])
        for index in range(call.after + 1, news.last + 1):
            if index not in self._entries:
                break
            news.entries.append(self._entries[index])
        return Reply(news)
