"""Where a site keeps its catalog: a numbered log of opaque entries, and a checkpoint.

Every call is linearizable. A call that raises Unavailable has an unknown
outcome, and may still take effect later. An empty store refuses everything but `restore`.
"""

from abc import ABC, abstractmethod
from dataclasses import dataclass, field

from cubelake.errors import TooLarge, Unavailable

ENTRY_LIMIT = 4 << 20  # bytes
STOPPED = 1 << 62  # a head that no entry follows, and that every reader takes for damage


class StoreSilent(Unavailable):
    """None of a remote store's members gave an answer."""


class StoreLocked(Unavailable):
    """Another process has kept an embedded store's lock, so the call has changed nothing."""


def check_entry(entry: bytes) -> None:
    if len(entry) > ENTRY_LIMIT:
        raise TooLarge(f"a catalog entry of {len(entry)} bytes is over the limit of {ENTRY_LIMIT}")


@dataclass(frozen=True, slots=True)
class Page:
    """One consistent view of the store. Generation 0 means that it is empty."""

    generation: int = 0
    head: int = 0  # the last entry decided
    committed: int = 0  # the last entry that is also synced on nodes
    checkpoint: int = 0  # the last entry that the checkpoint covers
    # Consecutive from `after + 1`, perhaps stopping short of `head`.
    # Empty if entry `after + 1` was trimmed: the reader then needs the checkpoint.
    entries: list[bytes] = field(default_factory=list)

    def is_coherent(self, after: int | None) -> bool:
        """False only for a damaged store. `after` is what was asked, if of this generation."""
        untrimmed = after is not None and self.checkpoint <= after < self.head
        counts_fit = self.checkpoint <= self.head and self.head - 1 <= self.committed <= self.head
        return counts_fit and (bool(self.entries) or not untrimmed)

    def accepts(self, checkpoint: "Checkpoint") -> bool:
        """Whether a store in this state would keep the checkpoint."""
        newer = self.checkpoint < checkpoint.index <= self.head
        return newer and checkpoint.generation == self.generation


@dataclass(frozen=True, slots=True)
class Checkpoint:
    generation: int
    index: int
    state: bytes  # of any size


class LogStore(ABC):
    is_remote = False  # on other machines

    def glance(self) -> Page | None:
        """Its counts without entries, if it can tell them without waiting."""
        return None

    @abstractmethod
    async def read(self, after: int) -> Page: ...

    @abstractmethod
    async def append(self, generation: int, index: int, entry: bytes) -> bool:
        """Add the entry if the generation matches and the head is `index - 1`."""

    @abstractmethod
    async def commit(self, generation: int, index: int) -> bool:
        """Raise `committed` to `index` unless it is higher. False if the generation differs."""

    @abstractmethod
    async def load_checkpoint(self) -> Checkpoint: ...

    @abstractmethod
    async def save_checkpoint(self, checkpoint: Checkpoint) -> None:
        """Keep it if it is newer and of this generation. Trim entries that the last one covered."""

    @abstractmethod
    async def restore(self, replaces: int, checkpoint: Checkpoint, committed: int) -> bool:
        """Become the checkpoint alone, in one atomic change.

        It does so only if the generation is still `replaces` and the last committed entry is
        still `committed`. Both are 0 for an empty store.
        """

    @abstractmethod
    async def stop_appends(self, generation: int) -> None:
        """Set the head to STOPPED if the generation matches, so that only `restore` can follow."""

    async def scrub(self) -> None:  # noqa: B027
        """Check the store's structure, and have later calls read from its disk and not a cache."""

    async def put_aside(self, reason: str) -> None:  # noqa: B027
        """After StoreLocked: become empty, without waiting for the process that has the lock."""

    @abstractmethod
    async def close(self) -> None: ...
