"""Orders one disk's work, so that a small read never waits behind much of a large one.

The kernel serves what it is given in no order of ours. So it is given only a little at a time,
and the rest waits here, where whoever has had the least goes next. Threads take their turns just
before they would wait for the disk, so what the page cache has costs nothing.
See journal/sharing-disks.md.
"""

import asyncio
import math
from collections.abc import Callable
from contextvars import ContextVar
from typing import NamedTuple

from cubelake.runtime import runtime
from cubelake.scheduling.decay import Decaying
from cubelake.scheduling.spent import spending

# Work is counted in reads. A hard disk moves this many bytes in the time that it takes for one.
BYTES_A_READ = 4e6 / 3
TRANSFER_BYTES = 4 << 20  # Longer ones are cut up, and a hard disk seeks a quarter of the time.
DEPTH_SECONDS = 0.04  # of work that the disk is given at once
LEAST_DEPTH, MOST_DEPTH = 2, 2048
MEASURED_WORK = 256  # The disk's speed is that of about so much of its latest work.
QUICK_TURN = 16  # A small answer's reads are not cut up, unless they are more than this.
HEAD_START = 32  # that small answers have on all other work
FORGET_IN = 2.0  # the half-life of what a user has had
AGING = 10  # that a turn is let off for each second of waiting, so that a long one comes too
OWED_SHARE = 1 / 8  # that upkeep and large answers each get, however many others wait
# For ingest and for what ends requests' seeks to open steps, which with an eighth would never
# catch up. They ask for one turn at a time, so in a crowd small answers get no longer turns.
URGENT_SHARE, CROWD = 1 / 2, 4
OWED = 1e9  # the head start of a turn that its kind of work is owed
SLOW_READ = 2e-3  # seconds. Such a disk is quicker to read through a gap than to skip it.
LAPSE = 1.0  # A turn that has lasted so long holds up no others.
# Of a disk that is held to a rate: the share that turns may use, since the file system needs some,
# and the seconds of it that may be saved up, and that small answers and other answers may borrow.
PACED_SHARE, MOST_SAVED, MOST_BORROWED, BULK_BORROWED = 0.9, 0.01, 0.08, 0.03
# Repair has this share of a hard disk, for so many seconds after a small answer has needed it.
REPAIR_SHARE, IN_USE_FOR, LONGEST_PAUSE = 1 / 4, 10.0, 2.5  # See journal/shard-placement.md.
SYNC_OPERATIONS = 3  # the data, the file system's journal and a flush
UPKEEP, INGEST, RELIEF = OWN_WORK = " upkeep", " ingest", " relief"  # No analyst has these names.
SMALL, LARGE, URGENT = "small", "large", "urgent"  # With upkeep, these are the kinds of work.
KINDS = {UPKEEP: UPKEEP, INGEST: URGENT, RELIEF: URGENT}


class DiskUser(NamedTuple):
    queue: "DiskQueue"
    name: str
    quick: bool = False  # It is reading for a small answer.

    @property
    def kind(self) -> str:
        return KINDS.get(self.name, SMALL if self.quick else LARGE)


disk_user = ContextVar[DiskUser | None]("disk_user", default=None)


class DiskTurn:
    """`with` gives how many of the reads may be made now, and they must be over when it ends."""

    __slots__ = ("asked", "began", "called", "reads", "user", "work")

    def __init__(self, user: DiskUser | None, reads: int, work: float) -> None:
        self.user, self.reads, self.work = user, reads, work
        self.asked = self.began = math.inf
        self.called: Callable[[], object] | None = None

    @property
    def disk_is_slow(self) -> bool:
        return self.user is not None and self.user.queue.seconds_a_read > SLOW_READ

    def __enter__(self) -> int:
        return self.reads

    def __exit__(self, *_: object) -> None:
        if self.user:
            self.user.queue.leave(self)


def take_turn(reads: int, size: int) -> DiskTurn:
    """Waits until the first of these reads or writes, of so many bytes in all, may be made."""
    user = disk_user.get()
    return user.queue.enter(user, reads, size) if user else DiskTurn(None, reads, 0)


def pace_sync() -> None:
    """A sync holds no turn, since reads can go on meanwhile. But it uses up a held disk's rate."""
    if (user := disk_user.get()) and user.queue.is_paced:
        with user.queue.enter(user._replace(quick=True), SYNC_OPERATIONS, 0):
            pass


def read_in_turns(fd: int, view: memoryview, offset: int) -> int:
    """Like `preadv`, it may fall short, and returns the bytes read."""
    return _in_turns(lambda part, at: runtime().preadv(fd, [part], at), view, offset)


def write_in_turns(fd: int, view: memoryview, offset: int) -> int:
    """For a file that is open for direct writes. Like `pwrite`, it may fall short."""
    return _in_turns(lambda part, at: runtime().pwrite(fd, part, at), view, offset)


def _in_turns(move: Callable[[memoryview, int], int], view: memoryview, offset: int) -> int:
    done = 0
    while left := len(view) - done:
        parts = max(1, round(left / TRANSFER_BYTES))  # so that a few more bytes take no seek
        with take_turn(parts, left) as count:
            part = view[done:] if count == parts else view[done : done + count * TRANSFER_BYTES]
            moved = move(part, offset + done)
        done += moved
        if moved < len(part):
            break
    return done


def analyst() -> str:
    """For whom the present work is done, as other nodes are told. Empty if it is for none."""
    user = disk_user.get()
    return user.name if user and user.name not in OWN_WORK else ""


def seek_seconds() -> float:
    """What a read takes the present user's disk, or 0 unless that is a hard disk."""
    seconds = user.queue.seconds_a_read if (user := disk_user.get()) else 0.0
    return seconds if seconds > SLOW_READ else 0.0


async def pace_repair(size: int) -> None:
    """Spaces out repair's transfers, which would else keep all of a site's disks busy."""
    if (user := disk_user.get()) and (seek := seek_seconds()):
        seconds = seek * (2 + size / BYTES_A_READ)  # Their checksums take a seek of their own.
        await asyncio.sleep(user.queue.pause_for_repair(seconds))


def longest_wait() -> float:
    """Of the present user's disk."""
    user = disk_user.get()
    return user.queue.longest_wait if user else 0.0


class DiskQueue:
    """Thread-safe."""

    def __init__(
        self, operations: float | None = None, is_starved: Callable[[], bool] = bool
    ) -> None:
        """`operations` is the setting `disk_operations`. A starved process cannot time its disk."""
        self._is_starved = is_starved
        self._pace = 1 / (PACED_SHARE * operations) if operations else 0.0  # seconds a read
        self.is_paced = bool(operations)
        self._paced_until, self._rates_used_until = -math.inf, [-math.inf, -math.inf]
        self._lock, self._now = runtime().lock(), runtime().monotonic
        self._waiting: list[DiskTurn] = []
        self._running: list[DiskTurn] = []
        self._served: dict[tuple[str, bool], Decaying] = {}
        self._passed = dict.fromkeys((UPKEEP, URGENT, LARGE), 0.0)  # the work that has gone ahead
        # Of late, by a guess at first: the seconds for which the disk was busy, and its work.
        self._seconds, self._work = 0.016, 16.0
        self.longest_wait = 0.0  # seconds, about the most that small answers' turns took lately
        self._counted_until = self._pruned = self._crowded_until = 0.0
        self._in_use_until = self._next_repair = -math.inf

    @property
    def seconds_a_read(self) -> float:
        """While the disk is busy. One that works on many reads at once takes less for each."""
        return max(self._seconds / self._work, self._pace)

    @property
    def depth(self) -> float:
        """The work that the disk is given at once."""
        return min(max(DEPTH_SECONDS / self.seconds_a_read, LEAST_DEPTH), MOST_DEPTH)

    def enter(self, user: DiskUser, reads: int, size: int) -> DiskTurn:
        each = 1 + size / reads / BYTES_A_READ
        with self._lock:
            now = self._now()
            if len(self._waiting) >= CROWD and user.kind == URGENT:
                self._crowded_until = now + LAPSE
                ahead = (t.work for t in self._running if t.user and t.user.kind != URGENT)
                self._passed[URGENT] = max(self._passed[URGENT], sum(ahead))
            most = max(self.depth / 2, QUICK_TURN * self._is_favoured(user, now))
            reads = max(1, min(reads, int(most / each)))
            turn = DiskTurn(user, reads, reads * each)
            turn.asked = now
            if not (self._waiting or self._running or self.is_paced):
                self._counted_until = now
                self._begin(turn, now)
                return turn
            self._waiting.append(turn)
            self._advance()
            if turn.began < math.inf:
                return turn
            turn.called = (called := runtime().event()).set
        while not called.wait(self._pause()):
            with self._lock:
                self._advance()
        return turn

    def leave(self, turn: DiskTurn) -> None:
        with self._lock:
            self._count_busy_time(now := self._now())
            self._running.remove(turn)
            spending.get().disk += now - turn.asked
            if turn.user and turn.user.kind == SMALL:
                self._in_use_until = now + IN_USE_FOR
            if turn.user and turn.user.quick:
                self._note_wait(min(now - turn.asked, LAPSE))
            self._count_work(turn.work)
            if self._waiting:
                self._advance()

    def note_out_of_turn(self, reads: int, size: int, seconds: float) -> None:
        """Reads that have just ended. They too show how quick the disk is."""
        with self._lock:
            now = self._now()
            if not (self._running or self._is_starved()):
                self._seconds += min(seconds, now - self._counted_until, LAPSE)
            self._count_busy_time(now)
            self._count_work(reads + size / BYTES_A_READ)

    def pause_for_repair(self, seconds: float) -> float:
        """Before a transfer that takes so long. It is never so long that a call would time out."""
        if (now := self._now()) > self._in_use_until:
            return 0.0
        pause = min(max(0.0, self._next_repair - now), LONGEST_PAUSE)
        self._next_repair = now + pause + seconds / REPAIR_SHARE
        return pause

    def _count_work(self, work: float) -> None:
        if not self._is_starved():
            kept = math.exp(-work / MEASURED_WORK)
            self._seconds, self._work = self._seconds * kept, (self._work + work) * kept

    def _use_rate(self, turn: DiskTurn, now: float) -> None:
        """A held disk has one rate for operations, and one for bytes. A long transfer takes two."""
        size = (turn.work - turn.reads) * BYTES_A_READ
        costs = turn.reads + size / TRANSFER_BYTES, size / BYTES_A_READ
        self._rates_used_until = [
            max(until, now - MOST_SAVED) + self._pace * cost
            for until, cost in zip(self._rates_used_until, costs, strict=True)
        ]
        self._paced_until = max(self._rates_used_until)

    def _pause(self) -> float:
        """Until a waiting thread looks again. That also tells the watchdog that it lives."""
        return min(max(self._paced_until - self._now(), self._pace or math.inf), LAPSE / 4)

    def _note_wait(self, seconds: float) -> None:
        longest = self.longest_wait
        self.longest_wait = (longest + seconds) / 2 if seconds > longest else longest * 0.998

    def _count_busy_time(self, now: float) -> None:
        if self._running and not self._is_starved():
            self._seconds += min(now - self._counted_until, LAPSE)
        self._counted_until = now

    def _advance(self) -> None:
        now = self._now()
        self._count_busy_time(now)
        in_flight = sum(turn.work for turn in self._running if now < turn.began + LAPSE)
        while self._waiting:
            turn = min(self._waiting, key=lambda turn: self._rank(turn, now))
            assert turn.user
            if now < self._paced_until - self._may_borrow(turn, now):
                return
            # The second half of the depth is kept for small answers.
            depth = self.depth * (1 + self._is_favoured(turn.user, now))
            if in_flight and in_flight + turn.work > depth:
                return
            self._waiting.remove(turn)
            self._begin(turn, now)
            in_flight += turn.work
            if turn.called:
                turn.called()

    def _is_favoured(self, user: DiskUser, now: float) -> bool:
        return user.quick and now >= self._crowded_until

    def _begin(self, turn: DiskTurn, now: float) -> None:
        assert turn.user
        self._running.append(turn)
        self._charge(turn.user, turn.work, now)
        if self.is_paced:
            self._use_rate(turn, now)
        turn.began = now

    def _may_borrow(self, turn: DiskTurn, now: float) -> float:
        """Upkeep and ingest leave a held disk's burst to analysts, who are waiting."""
        assert turn.user
        if self._is_owed(turn) or (turn.user.quick and self._rank(turn, now) < 0):
            return MOST_BORROWED
        return 0.0 if turn.user.name in OWN_WORK else BULK_BORROWED

    def _rank(self, turn: DiskTurn, now: float) -> float:
        """The lowest goes next."""
        assert turn.user
        served = self._served.get(turn.user[1:])
        had = turn.work + (served.at(now) if served else 0) - AGING * (now - turn.asked)
        return had - HEAD_START * turn.user.quick - OWED * self._is_owed(turn)

    def _is_owed(self, turn: DiskTurn) -> bool:
        assert turn.user
        passed = self._passed.get(turn.user.kind, 0.0)
        share = URGENT_SHARE if turn.user.kind == URGENT else OWED_SHARE
        return passed > 0 and turn.work <= share * (passed + turn.work)

    def _charge(self, user: DiskUser, work: float, now: float) -> None:
        if not (served := self._served.get(user[1:])):
            served = self._served[user[1:]] = Decaying(FORGET_IN)
        served.set(served.at(now) + work, now)
        waiting = {turn.user.kind for turn in self._waiting if turn.user} - {user.kind}
        for kind, passed in self._passed.items():
            self._passed[kind] = passed + work if kind in waiting else 0.0
        if now > self._pruned + FORGET_IN:
            self._served = {key: own for key, own in self._served.items() if own.at(now) >= 1}
            self._pruned = now
