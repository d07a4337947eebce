"""A node's copy of recent catalog entries and checkpoints, from which a lost catalog is rebuilt."""

import contextlib
import logging
import math
import os
import sqlite3
import zlib
from pathlib import Path
from typing import Any

import msgspec

from cubelake.errors import Conflict, Unavailable
from cubelake.node.calls import JOURNAL_FAILED, LogDump, StoreClaim
from cubelake.runtime import runtime
from cubelake.scheduling.disk_queue import pace_sync

log = logging.getLogger(__name__)

BALLAST_BYTES = 8 << 20
SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA journal_size_limit = 4194304;
CREATE TABLE IF NOT EXISTS records (
    number INTEGER, generation INTEGER, kind TEXT, checksum INTEGER, body BLOB,
    PRIMARY KEY (number, generation, kind));
CREATE INDEX IF NOT EXISTS fences ON records (generation, number) WHERE kind = 'fence';
CREATE TABLE IF NOT EXISTS stamp (one INTEGER PRIMARY KEY, files TEXT);
"""
# `floor` has no body. A `fence` is the catalog index at which a volume (its generation) came here.
# An `era` is the first index that is known here to lie in that era (its generation).
# The one `claim` says which store's entries are taken.
ENTRY, CHECKPOINT, FLOOR, FENCE, ERA = "entry", "checkpoint", "floor", "fence", "era"
CLAIM = "claim"
FULL = (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR, sqlite3.SQLITE_CANTOPEN)
NO_DAMAGE = (*FULL, sqlite3.SQLITE_BUSY, sqlite3.SQLITE_LOCKED, sqlite3.SQLITE_TOOBIG)
_LEFT_OPEN: list[sqlite3.Connection] = []


def _code(error: Exception) -> int:
    return getattr(error, "sqlite_errorcode", 0) & 0xFF


def _checksum(number: int, generation: int, kind: str, body: bytes) -> int:
    return zlib.crc32(body, zlib.crc32(f"{number} {generation} {kind}".encode()))


def _reach(rows: list[Any]) -> tuple[int, int, tuple[int, int]]:
    """The highest index, the floor and the latest era."""
    return (
        max((number for number, _, kind, *_ in rows if kind != FENCE), default=0),
        max((number for number, _, kind, *_ in rows if kind == FLOOR), default=0),
        max(((number, name) for number, name, kind, *_ in rows if kind == ERA), default=(0, 0)),
    )


class Journal:
    """Thread-safe. A damaged file is replaced by an empty one, which is a blank log replica."""

    def __init__(self, folder: Path) -> None:
        self._path = folder / "journal.sqlite"
        self._ballast = folder / "ballast"
        self._stamp_path = folder / "stamp"
        self._lock = runtime().reentrant_lock()
        self.highest = 0
        self.floor = 0
        self.era = 0, 0  # the latest: its first known index, and its name
        self.claim: StoreClaim | None = None
        self._moved_at = -math.inf  # when that replaced another store's
        self._stamped: list[str] = []  # as from `_files`, unless they are a copy
        self.resets = 0
        self.failure: str | None = None  # of the last attempt to save a record
        self._opened_as = self._path.resolve(), folder.stat().st_dev
        self.restored = True  # from a copy, and so perhaps older, until the next checkpoint
        found = self._files()  # Opening the database makes a write-ahead log, if it has none.
        self._database = self._connect()
        try:
            self.verify()
        except Unavailable:
            self.close()  # Its lock would keep the next try out.
            raise
        with contextlib.suppress(Unavailable):
            stamps = self._run("SELECT files FROM stamp")
            self.restored = any(str(files).split()[: len(found)] != found for (files,) in stamps)
            self._stamp()

    def close(self) -> None:
        """Leaves its write-ahead log alone if another disk's journal is in its place by now.

        SQLite deletes its write-ahead log by name, and tells files apart by their inodes alone.
        """
        with self._lock:
            path, own = self._opened_as
            with contextlib.suppress(OSError):
                if path.stat().st_dev != own and not self._keep_log_on_close():
                    _LEFT_OPEN.append(self._database)
                    return
            with contextlib.suppress(sqlite3.Error):
                self._database.close()

    def _keep_log_on_close(self) -> bool:
        """SQLite keeps the log if its last checkpoint has a page to copy, and is interrupted.

        Python has the option for this, SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, only from 3.12 on.
        """
        try:
            self._database.execute("PRAGMA wal_autocheckpoint = 0").fetchall()
            self._database.execute("PRAGMA user_version = 0")
            self._database.interrupt()
        except sqlite3.Error:
            return False
        return True

    def note_claim(self, claim: StoreClaim) -> None:
        with self._lock:
            if claim.outranks(self.claim):
                self.save(0, 0, CLAIM, msgspec.json.encode(claim))
                if claim.term > 1 and self.claim:
                    self._moved_at = runtime().monotonic()
                self.claim = claim

    def admit(self, claim: StoreClaim | None, handover: float) -> None:
        """Raises Unavailable unless the log may be changed under this claim.

        A store that takes over waits for `handover` seconds, in which the old one's reads end.
        An earlier release makes no claim, and is admitted until the catalog has moved.
        """
        if claim:
            self.note_claim(claim)
        if self.claim and self.claim.outranks(claim) and (claim or self.claim.term > 1):
            raise Unavailable(f"the site's catalog has moved to {self.claim.store}")
        if runtime().monotonic() < self._moved_at + handover:
            raise Unavailable("the site's catalog is moving to another store")

    def take(self, generation: int, index: int, kind: str, body: bytes, era: int = 0) -> None:
        """An entry or a checkpoint. `era` is that of the index before it."""
        with self._lock:
            if kind == ENTRY and index <= self.highest:
                query = "SELECT body FROM records WHERE number = ? AND generation = ? AND kind = ?"
                held = self._run(query, index, generation, kind)
                if index <= self.floor or held not in ([], [(body,)]):
                    raise Conflict(f"a node already has entry {index} of the catalog")
            self._note_era(index, era)
            self.save(generation, index, kind, body)

    def save(self, generation: int, index: int, kind: str, body: bytes = b"") -> None:
        row = (index, generation, kind, _checksum(index, generation, kind, body), body)
        with self._lock:
            try:
                if not self._is_stamped:  # A copy of any record must show as a copy.
                    self._stamp()
                pace_sync()
                self._run("INSERT OR REPLACE INTO records VALUES (?, ?, ?, ?, ?)", *row)
            except Unavailable as error:
                self.failure = str(error)
                raise
            self.failure = None
            if kind != FENCE:
                self.highest = max(self.highest, index)

    def probe(self) -> None:
        """After a failure, finds out whether records can be saved again."""
        if self.failure:
            with self._lock, contextlib.suppress(Unavailable):
                self.save(0, self.floor, FLOOR)

    def renew_stamp(self) -> None:
        """A change of the files' owner, mode or links would look like a copy at the next start."""
        with contextlib.suppress(Unavailable):
            stamped, found = self._stamped, self._files()
            if stamped and found != stamped and found[::2] == stamped[::2]:  # The inodes are equal.
                resets = self.resets
                self._stamped = []  # Records that were put back in place must keep their sign.
                self.verify()
                if self.resets == resets:
                    self._stamp()

    def trim(self, index: int, era: int = 0) -> None:
        with self._lock:
            self._note_era(index, era)
            self.save(0, index, FLOOR)
            self.floor = max(self.floor, index)
        self._run(
            "DELETE FROM records WHERE kind != ? AND number < ? + (kind = ?)"
            " AND NOT (kind = ? AND number = ?) AND kind != ?",
            *(FENCE, index, ENTRY, ERA, self.era[0], CLAIM),
        )
        if self.restored:
            self.restored = False
            self._stamp()
        self._keep_ballast()

    def fence(self, volume: int) -> int:
        query = "SELECT max(number) FROM records WHERE kind = 'fence' AND generation = ?"
        return self._run(query, volume)[0][0] or 0

    def set_fence(self, volume: int, index: int) -> None:
        with self._lock:
            if index > self.fence(volume):
                self.save(volume, index, FENCE)
                self.drop_fence(volume, index - 1)

    def drop_fence(self, volume: int, up_to: int) -> None:
        query = "DELETE FROM records WHERE kind = 'fence' AND generation = ? AND number <= ?"
        self._run(query, volume, up_to)

    def dump(self, volumes: int) -> LogDump:
        dump = LogDump(0, volumes, [], [])
        for number, generation, kind, body in self.verify():
            if kind == ENTRY:
                dump.entries.append((generation, number, body))
            elif kind == CHECKPOINT:
                dump.checkpoints.append((generation, number))
            elif kind == FLOOR:
                dump.floor = max(dump.floor, number)
        return dump

    def recall(self, generation: int, index: int) -> bytes:
        for *name, body in self.verify():
            if name == [index, generation, CHECKPOINT]:
                return body
        raise Unavailable("the node does not hold that checkpoint")

    def verify(self) -> list[tuple[int, int, str, bytes]]:
        """Every record, checked."""
        with self._lock:
            try:
                self._prepare()
                query = "SELECT number, generation, kind, body, checksum FROM records"
                rows = self._database.execute(query).fetchall()
                intact = all(_checksum(*row[:4]) == row[4] for row in rows)
                # Damage to the write-ahead log can bring back old pages, whose rows are all sound.
                highest, floor, era = _reach(rows)
                intact &= highest >= self.highest and floor >= self.floor and era >= self.era
            except (sqlite3.DatabaseError, TypeError, ValueError) as error:
                if self._made_room(error) or self._reconnected(error):
                    return self.verify()
                if _code(error) in NO_DAMAGE:
                    raise Unavailable(f"{JOURNAL_FAILED}: {error}") from error
                intact = False
            if not intact:
                self._reset()
                return []
            self.highest, self.floor, self.era = highest, floor, era
            for body in [body for _, _, kind, body, _ in rows if kind == CLAIM]:
                self.claim = self.claim or msgspec.json.decode(body, type=StoreClaim)
            return [row[:4] for row in rows]

    def _prepare(self) -> None:
        """Writes only to a new file, so that a journal can be read on a full disk."""
        if self._database.execute("PRAGMA auto_vacuum").fetchall() == [(0,)]:
            self._database.execute("PRAGMA auto_vacuum = FULL")
        self._database.executescript(SCHEMA)

    def _note_era(self, index: int, era: int) -> None:
        seen, latest = self.era
        if era not in (0, latest) and index >= self.highest and index - 1 > seen:
            self.save(era, index - 1, ERA)
            self.era = index - 1, era

    def _files(self) -> list[str]:
        """What no copy keeps: files' numbers, and the time at which the system last changed one.

        `rsync` may put back the write-ahead log alone, since only that changes with each entry.
        """
        paths = self._path, self._stamp_path, self._path.with_name(f"{self._path.name}-wal")
        try:
            main, stamp, wal = (runtime().file_identity(p) if p.exists() else None for p in paths)
        except OSError as error:
            raise Unavailable(f"{JOURNAL_FAILED}: {error}") from error
        marks = [main and main.inode, stamp and stamp.changed, *([wal.inode] if wal else [])]
        return list(map(str, marks))

    def _stamp(self) -> None:
        """A copy gets an empty stamp, which matches no files."""
        with self._lock:
            with contextlib.suppress(OSError), self._stamp_path.open("wb") as file:
                os.utime(file.fileno())
                runtime().fsync(file.fileno())
            files = "" if self.restored else " ".join(self._files())
            self._run("INSERT OR REPLACE INTO stamp VALUES (1, ?)", files)
            self._is_stamped, self._stamped = True, files.split()

    def _run(self, query: str, *values: object) -> list[Any]:
        with self._lock:
            try:
                return self._database.execute(query, values).fetchall()
            except sqlite3.DatabaseError as error:
                if self._made_room(error) or self._reconnected(error):
                    return self._run(query, *values)
                if _code(error) not in NO_DAMAGE:
                    self._reset()
                raise Unavailable(f"{JOURNAL_FAILED}: {error}") from error

    def _made_room(self, error: Exception) -> bool:
        if helps := _code(error) in FULL and self._ballast.exists():
            self._ballast.unlink()
        return helps

    def _reconnected(self, error: Exception) -> bool:
        """A failed reset may have left the connection closed."""
        if not isinstance(error, sqlite3.ProgrammingError) or "closed" not in str(error):
            return False
        try:
            self._database = self._connect()
        except sqlite3.Error as failure:
            raise Unavailable(f"{JOURNAL_FAILED}: {failure}") from failure
        return True

    def _connect(self) -> sqlite3.Connection:
        self._is_stamped = False
        return runtime().open_database(self._path, private=True)

    def _reset(self) -> None:
        """SQLite reports a read that the disk fails as damage, though the disk may recover."""
        try:
            self._database.close()
            try:
                paths = sorted(self._path.parent.glob(f"{self._path.name}*"))
                for path in paths:
                    path.read_bytes()
                log.warning("the journal is damaged, and starts again empty")
                for path in paths:
                    path.replace(path.with_name(f"damaged-{path.name}"))
            finally:
                self._database = self._connect()
            self._prepare()
        except (OSError, sqlite3.Error) as error:
            raise Unavailable(f"{JOURNAL_FAILED}: {error}") from error
        self.highest, self.floor, self.era, self.claim = 0, 0, (0, 0), None
        self.resets += 1

    def _keep_ballast(self) -> None:
        """Reserves room to give back when something else fills the disk.

        The bytes are random, since a file system that compresses, such as ZFS, stores no zeros.
        """
        try:
            if not self._has_ballast():
                self._ballast.write_bytes(runtime().random.randbytes(BALLAST_BYTES))
        except OSError:
            self._ballast.unlink(missing_ok=True)

    def _has_ballast(self) -> bool:
        """A crash may have cut it short, and an older release only allocated it."""
        with contextlib.suppress(FileNotFoundError), self._ballast.open("rb") as file:
            file.seek(BALLAST_BYTES - 16)
            return any(file.read())
        return False
