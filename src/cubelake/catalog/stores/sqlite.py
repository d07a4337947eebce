"""The embedded catalog store: one SQLite file, shared by the gateways of one machine."""

import asyncio
import contextlib
import fcntl
import logging
import math
import operator
import os
import sqlite3
from collections.abc import Callable, Iterator
from dataclasses import replace
from pathlib import Path
from typing import ClassVar, NoReturn, TypeVar

from cubelake.catalog.stores.base import (
    STOPPED,
    Checkpoint,
    LogStore,
    Page,
    StoreLocked,
    check_entry,
)
from cubelake.errors import CubelakeError, Unavailable
from cubelake.kernel.files import count_lost_pages
from cubelake.runtime import runtime

log = logging.getLogger(__name__)

FORMAT_VERSION = 1
STUCK_AFTER, LEAST_ROOM = 3.0, 64 << 20  # A full disk gives I/O errors too.
RESERVE_BYTES, BYTES_TO_OPEN = 1 << 20, 128 << 10  # kept beside the file: see `_Handle._connect`
SIDE_FILES = ("-wal", "-shm")
ODD_VALUES = (TypeError, ValueError, IndexError)  # from rows that are not as they were written
NO_DAMAGE = (
    *(sqlite3.SQLITE_BUSY, sqlite3.SQLITE_LOCKED, sqlite3.SQLITE_PROTOCOL, sqlite3.SQLITE_NOMEM),
    *(sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR, sqlite3.SQLITE_CANTOPEN, sqlite3.SQLITE_PERM),
    *(sqlite3.SQLITE_READONLY, sqlite3.SQLITE_TOOBIG),
)
PAGE_BYTES = 8 << 20  # a page stops short of the head at about this size
CHUNK_BYTES = 8 << 20  # SQLite limits the size of one value
SCHEMA = (  # `shown` is the last committed entry
    "CREATE TABLE state (generation INTEGER, head INTEGER, shown INTEGER, checkpoint INTEGER)",
    "INSERT INTO state VALUES (0, 0, 0, 0)",
    "CREATE TABLE entries (number INTEGER PRIMARY KEY, entry BLOB NOT NULL)",
    "CREATE TABLE chunks (number INTEGER PRIMARY KEY, chunk BLOB NOT NULL)",
    f"PRAGMA user_version = {FORMAT_VERSION}",
)

T = TypeVar("T")
Work = Callable[[sqlite3.Connection], T]


class SqliteStore(LogStore):
    def __init__(self, path: Path, *, time_limit: float = 4.0) -> None:
        """`time_limit` is how many seconds a call waits for another process's lock."""
        self._path = path
        self._time_limit = time_limit
        self._writer = _Worker(path, time_limit, writes=True)
        # Unsynced: after a power loss, each gateway first commits any entry that was decided.
        self._committer = _Worker(path, time_limit, writes=True, synced=False)
        self._reader = _Worker(path, time_limit, writes=False)
        self._glance = _Handle(path)  # on the event loop: reads one row and never waits
        self._uncached: dict[int, int] = {}  # descriptors of the file, by inode: see `_drop_cache`

    def glance(self) -> Page | None:
        try:
            page = _state(db) if (db := self._glance.current()) else None
            return None if self._glance.has_lost_pages() else page
        except (sqlite3.Error, OSError, *ODD_VALUES):
            return None  # the reader's thread can afford to wait, and to report what is wrong

    async def read(self, after: int) -> Page:
        if (page := self.glance()) and page.head <= after:
            return page

        def work(db: sqlite3.Connection) -> Page:
            self._glance.reopen_if_needed()
            return _page(db, after)

        return await self._reader.run(work)

    async def append(self, generation: int, index: int, entry: bytes) -> bool:
        check_entry(entry)

        def work(db: sqlite3.Connection) -> bool:
            state = _state(db)
            if not generation or (state.generation, state.head) != (generation, index - 1):
                return False
            db.execute("UPDATE state SET head = ?", (index,))
            db.execute("INSERT INTO entries VALUES (?, ?)", (index, entry))
            return True

        return await self._write_if_expected(work, self._writer)

    async def commit(self, generation: int, index: int) -> bool:
        def work(db: sqlite3.Connection) -> bool:
            state = _state(db)
            # If damage has raised `shown`, a commit would leave no trace for `restore` to see.
            if not generation or state.generation != generation or state.committed > state.head:
                return False
            db.execute("UPDATE state SET shown = ?1 WHERE shown < ?1", (index,))
            return True

        return await self._write_if_expected(work, self._committer)

    async def load_checkpoint(self) -> Checkpoint:
        def work(db: sqlite3.Connection) -> Checkpoint:
            state = _state(db)
            chunks = db.execute("SELECT chunk FROM chunks ORDER BY number")
            return Checkpoint(state.generation, state.checkpoint, b"".join(c for (c,) in chunks))

        return await self._reader.run(work)

    async def save_checkpoint(self, checkpoint: Checkpoint) -> None:
        def work(db: sqlite3.Connection) -> None:
            state = _state(db)
            if state.accepts(checkpoint):
                db.execute("DELETE FROM entries WHERE number <= ?", (state.checkpoint,))
                _put_checkpoint(db, checkpoint)

        await self._writer.run(work)

    async def restore(self, replaces: int, checkpoint: Checkpoint, committed: int) -> bool:
        def work(db: sqlite3.Connection) -> bool:
            state = _state(db)
            if (state.generation, state.committed) != (replaces, committed):
                return False
            db.execute("DELETE FROM entries")
            db.execute(
                "UPDATE state SET generation = ?1, head = ?2, shown = ?2",
                (checkpoint.generation, checkpoint.index),
            )
            _put_checkpoint(db, checkpoint)
            return True

        return await self._write_if_expected(work, self._writer)

    async def stop_appends(self, generation: int) -> None:
        query = "UPDATE state SET head = ? WHERE generation = ? AND generation != 0"
        await self._writer.run(lambda db: db.execute(query, (STOPPED, generation)).close())

    async def scrub(self) -> None:
        """A file that SQLite finds damaged is put aside, as it is by any other call."""
        await self._writer.run(self._drop_cache)
        checker = _Worker(self._path, self._time_limit, writes=False)  # It reads the schema anew.
        try:
            await checker.run(_check_integrity)
        finally:
            await checker.close()
        await self._forget_pages()

    async def put_aside(self, reason: str) -> None:
        await self._reader.put_aside(reason)

    async def close(self) -> None:
        await self._reader.close()
        self._glance.close()
        await self._committer.close()
        await self._writer.close()
        while self._uncached:
            os.close(self._uncached.popitem()[1])

    def _drop_cache(self, db: sqlite3.Connection) -> None:
        """Moves the write-ahead log into the file, and takes the file out of the page cache.

        Closing any descriptor of a file would drop this process's locks on it, so they are kept.
        """
        db.execute("COMMIT")  # No checkpoint runs inside a transaction.
        db.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchall()
        inode = os.stat(self._path).st_ino
        if inode not in self._uncached:
            self._uncached[inode] = os.open(self._path, os.O_RDONLY)
        os.posix_fadvise(self._uncached[inode], 0, 0, os.POSIX_FADV_DONTNEED)

    async def _write_if_expected(self, work: Work[bool], worker: "_Worker") -> bool:
        """`work` refuses if the state is not what a reader saw. All then read it from disk again.

        Connections keep their pages until someone writes. So if only one of them had read a
        damaged page, the writer would refuse for ever.
        """

        def attempt(db: sqlite3.Connection) -> bool:
            if not (done := work(db)):
                _forget(db)
            return done

        if await worker.run(attempt):
            return True
        await self._forget_pages()
        return False

    async def _forget_pages(self) -> None:
        await self._reader.run(_forget)
        with contextlib.suppress(sqlite3.Error, OSError):
            if db := self._glance.current():
                _forget(db)


def _check_integrity(db: sqlite3.Connection) -> None:
    (verdict,), *_ = db.execute("PRAGMA integrity_check(1)").fetchall()
    if verdict != "ok":
        raise ValueError(verdict)
    _page(db, _state(db).head)  # Damage can rename a column, and leave a sound database.
    db.execute("SELECT number, chunk FROM chunks LIMIT 0").fetchall()


def _forget(db: sqlite3.Connection) -> None:
    db.execute("PRAGMA shrink_memory")


def _state(db: sqlite3.Connection) -> Page:
    # Fetching every row ends the statement, so that it holds no snapshot open.
    (row,) = db.execute("SELECT generation, head, shown, checkpoint FROM state").fetchall()
    generation, head, committed, checkpoint = map(operator.index, row)
    return Page(generation, head, committed, checkpoint)


def _page(db: sqlite3.Connection, after: int) -> Page:
    state = _state(db)
    entries: list[bytes] = []
    size = 0
    rows = db.execute("SELECT * FROM entries WHERE number > ? ORDER BY number", (after,))
    for number, entry in rows:
        if number != after + 1 + len(entries) or size >= PAGE_BYTES:
            break
        entries.append(entry)
        size += len(entry)
    rows.close()
    return replace(state, entries=entries)


def _put_checkpoint(db: sqlite3.Connection, checkpoint: Checkpoint) -> None:
    state = memoryview(checkpoint.state)
    db.execute("DELETE FROM chunks")
    db.executemany(
        "INSERT INTO chunks VALUES (?, ?)",
        ((at, state[at : at + CHUNK_BYTES]) for at in range(0, len(state), CHUNK_BYTES)),
    )
    db.execute("UPDATE state SET checkpoint = ?", (checkpoint.index,))


def _inode(path: str) -> int | None:
    try:
        return os.stat(path).st_ino
    except FileNotFoundError:
        return None


class _Handle:
    """A connection to whichever files have the path now.

    Staying with a deleted file or write-ahead log would split the gateways between two catalogs.
    """

    # As counted when each path was first opened, or last put aside. A process's connections share
    # one mapping, so a page that one has lost is missing for those opened later too.
    _lost_before: ClassVar[dict[str, int]] = {}

    def __init__(self, path: Path, synced: bool = True) -> None:
        self._path = path
        self._files = [str(path) + suffix for suffix in ("", *SIDE_FILES)]
        self._synced = synced
        self._tried: int | None = None  # the inode that was last opened
        self._open: tuple[sqlite3.Connection, list[int | None]] | None = None
        self._lost_before.setdefault(self._files[0], count_lost_pages())
        self._lost_at_opening = 0

    def has_lost_pages(self) -> bool:
        return count_lost_pages() != self._lost_at_opening

    def current(self) -> sqlite3.Connection | None:
        return self._open[0] if self._open and self._open[1] == self._inodes() else None

    def reopen_if_needed(self) -> sqlite3.Connection:
        if db := self.current():
            return db
        if self._open:
            self.put_aside("its write-ahead log was removed or replaced")
        with self._alone():
            self._lost_at_opening = self._lost_before[self._files[0]]
            db = self._connect()
            self._open = db, [self._tried, *self._inodes()[1:]]
        return db

    def _connect(self) -> sqlite3.Connection:
        """Even a reader makes SQLite's side files. On a full disk, the next try gets room."""
        db = runtime().open_database(self._path, timeout=0)
        reserve = self._path.with_name(f"reserve-for-{self._path.stem}")
        try:
            self._tried = _inode(self._files[0])
            self._prepare(db)
        except BaseException:
            db.close()
            with contextlib.suppress(OSError):
                if runtime().disk_space(self._path.parent).free < BYTES_TO_OPEN:
                    os.truncate(reserve, max(reserve.stat().st_size - BYTES_TO_OPEN, 0))
            raise
        with contextlib.suppress(OSError):
            is_short = not reserve.exists() or reserve.stat().st_size < RESERVE_BYTES
            if is_short and runtime().disk_space(self._path.parent).free > 2 * RESERVE_BYTES:
                reserve.write_bytes(runtime().random.randbytes(RESERVE_BYTES))  # ZFS packs zeros.
        return db

    def put_aside(self, reason: str) -> None:
        """The file last opened, if it still has the path. Nodes then rebuild the catalog."""
        with self._alone():
            if self._tried is not None and self._tried == _inode(self._files[0]):
                log.error("putting the catalog %s aside: %s", self._path, reason)
                aside = f"{self._path}.aside-{runtime().wall_time():.6f}"
                for suffix in (*SIDE_FILES, ""):
                    with contextlib.suppress(FileNotFoundError):
                        os.rename(f"{self._path}{suffix}", aside + suffix)
            self._tried = None
            self.close()
            if _inode(self._files[0]) is None:
                self._lost_before[self._files[0]] = count_lost_pages()

    @contextlib.contextmanager
    def only_writer(self) -> Iterator[None]:
        """Keeps other connections from committing, and from the checkpoint that may follow.

        SQLite before 3.51.3 can corrupt the file if a checkpoint overlaps another's commit.
        It takes no lock of its own on the write-ahead log's file, so that one serves.
        """
        with open(f"{self._path}-wal", "rb", buffering=0) as file:
            runtime().flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            yield

    def is_writable(self) -> bool:
        paths = [str(self._path.parent), *filter(os.path.exists, self._files)]
        return all(os.access(path, os.W_OK) for path in paths)

    def _inodes(self) -> list[int | None]:
        return [*map(_inode, self._files)]

    @contextlib.contextmanager
    def _alone(self) -> Iterator[None]:
        self._path.parent.mkdir(parents=True, exist_ok=True)
        folder = os.open(self._path.parent, os.O_RDONLY)
        try:
            runtime().flock(folder, fcntl.LOCK_EX | fcntl.LOCK_NB)
            yield
        finally:
            os.close(folder)

    def close(self) -> None:
        if self._open is not None:
            (db, _), self._open = self._open, None
            db.close()

    def _prepare(self, db: sqlite3.Connection) -> None:
        def version() -> int:
            return db.execute("PRAGMA user_version").fetchall()[0][0]

        db.execute(f"PRAGMA synchronous = {'FULL' if self._synced else 'NORMAL'}")
        db.execute(f"PRAGMA journal_size_limit = {64 << 20}")
        if version() not in (0, FORMAT_VERSION):
            self._refuse_version(db, version())
        # A copy may have another mode, as one made by VACUUM INTO does.
        if db.execute("PRAGMA journal_mode = WAL").fetchall() != [("wal",)]:
            raise ValueError("it takes no write-ahead log")
        if version() == 0:
            db.execute("BEGIN IMMEDIATE")
            if version() == 0:
                for statement in SCHEMA:
                    db.execute(statement)
            db.execute("COMMIT")

    def _refuse_version(self, db: sqlite3.Connection, found: int) -> NoReturn:
        """A later release's file has other tables too. With these, only the number is damaged."""
        tables = {sql for (sql,) in db.execute("SELECT sql FROM sqlite_master").fetchall()}
        if tables == {statement for statement in SCHEMA if statement.startswith("CREATE")}:
            raise ValueError(f"its tables are of version {FORMAT_VERSION}, but it says {found}")
        raise CubelakeError(
            f"the catalog {self._path} has version {found}; this release reads {FORMAT_VERSION}"
        )


class _Worker:
    """A thread with its own connection, which runs each piece of work as one transaction."""

    def __init__(self, path: Path, time_limit: float, *, writes: bool, synced: bool = True) -> None:
        self._path = path
        self._writes = writes
        self._time_limit = time_limit
        self._handle = _Handle(path, synced)
        self._thread = runtime().thread_pool(1, "catalog")
        self._closed = False
        self._failing_since = math.inf

    async def run(self, work: Work[T]) -> T:
        if self._closed:
            raise Unavailable(f"the catalog {self._path} is closed")
        # Counted from now, so that calls queued behind a stuck one do not each wait in turn.
        deadline = runtime().monotonic() + self._time_limit
        return await asyncio.wrap_future(self._thread.submit(self._persist, work, deadline))

    async def put_aside(self, reason: str) -> None:
        try:
            await asyncio.wrap_future(self._thread.submit(self._handle.put_aside, reason))
        except OSError as error:
            raise Unavailable(f"cannot put the catalog {self._path} aside: {error}") from error

    async def close(self) -> None:
        if not self._closed:
            self._closed = True
            await asyncio.wrap_future(self._thread.submit(self._handle.close))
            self._thread.shutdown()

    def _is_stuck(self) -> bool:
        """After an I/O error. Files that were overwritten under a connection give one for ever.

        Reopening does not help while any other connection keeps the shared memory mapped.
        """
        now = runtime().monotonic()
        self._failing_since = min(self._failing_since, now)
        with contextlib.suppress(OSError):
            has_room = runtime().disk_space(self._path.parent).free > LEAST_ROOM
            return has_room and now - self._failing_since > STUCK_AFTER
        return False

    def _persist(self, work: Work[T], deadline: float) -> T:
        # SQLite's own waiting backs off to 100 ms, which starves one gateway behind a busy other.
        while True:
            try:
                db = self._handle.reopen_if_needed()
                with self._handle.only_writer() if self._writes else contextlib.nullcontext(), db:
                    db.execute("BEGIN IMMEDIATE" if self._writes else "BEGIN")
                    done = work(db)
                if self._handle.has_lost_pages():
                    raise ValueError("its shared memory was cut short")
                self._failing_since = math.inf
                return done
            except (sqlite3.DatabaseError, OSError, *ODD_VALUES) as error:
                code = getattr(error, "sqlite_errorcode", 0) & 0xFF
                damaged = code not in NO_DAMAGE and not isinstance(error, OSError)
                # Its header can call a file read-only that the system lets this process write.
                damaged |= code == sqlite3.SQLITE_READONLY and self._handle.is_writable()
                if damaged or (code == sqlite3.SQLITE_IOERR and self._is_stuck()):
                    with contextlib.suppress(OSError):
                        self._handle.put_aside(str(error))
                busy = code == sqlite3.SQLITE_BUSY or isinstance(error, BlockingIOError)
                if not busy or runtime().monotonic() > deadline:
                    kind = StoreLocked if busy else Unavailable
                    raise kind(f"cannot use the catalog {self._path}: {error}") from error
            runtime().sleep(0.001)
