"""A node's copy of recent catalog entries and checkpoints, from which a lost catalog is rebuilt."""

import logging
import os
import sqlite3
import threading
import zlib
from pathlib import Path
from typing import Any

from cubelake.errors import Unavailable
from cubelake.node.calls import Testimony

log = logging.getLogger(__name__)

BALLAST_BYTES = 8 << 20
SCHEMA = """
PRAGMA auto_vacuum = FULL;
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA journal_size_limit = 4194304;
CREATE TABLE IF NOT EXISTS records (
    number INTEGER, generation INTEGER, kind TEXT, checksum INTEGER, body BLOB,
    PRIMARY KEY (number, generation, kind));
CREATE INDEX IF NOT EXISTS fences ON records (generation, number) WHERE kind = 'fence';
"""
# `floor` has no body. A `fence` is the catalog index at which a volume (its generation) came here.
ENTRY, CHECKPOINT, FLOOR, FENCE = "entry", "checkpoint", "floor", "fence"
FULL = (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR, sqlite3.SQLITE_CANTOPEN)
NO_DAMAGE = (*FULL, sqlite3.SQLITE_BUSY, sqlite3.SQLITE_LOCKED, sqlite3.SQLITE_TOOBIG)


def _code(error: Exception) -> int:
    return getattr(error, "sqlite_errorcode", 0) & 0xFF


def _checksum(number: int, generation: int, kind: str, body: bytes) -> int:
    return zlib.crc32(body, zlib.crc32(f"{number} {generation} {kind}".encode()))


class Journal:
    """Thread-safe. A damaged file is replaced by an empty one, which is a blank witness."""

    def __init__(self, folder: Path) -> None:
        self._path = folder / "journal.sqlite"
        self._ballast = folder / "ballast"
        self._lock = threading.RLock()
        self.highest = 0
        self.resets = 0
        self._database = self._connect()
        self.verify()

    def save(self, generation: int, index: int, kind: str, body: bytes = b"") -> None:
        row = (index, generation, kind, _checksum(index, generation, kind, body), body)
        with self._lock:
            self._run("INSERT OR REPLACE INTO records VALUES (?, ?, ?, ?, ?)", *row)
            if kind != FENCE:
                self.highest = max(self.highest, index)

    def trim(self, index: int) -> None:
        self.save(0, index, FLOOR)
        self._run(
            "DELETE FROM records WHERE kind != ? AND number < ? + (kind = ?)", FENCE, index, ENTRY
        )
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

    def testify(self, volumes: int) -> Testimony:
        testimony = Testimony(0, volumes, [], [])
        for number, generation, kind, body in self.verify():
            if kind == ENTRY:
                testimony.entries.append((generation, number, body))
            elif kind == CHECKPOINT:
                testimony.checkpoints.append((generation, number))
            elif kind == FLOOR:
                testimony.floor = max(testimony.floor, number)
        return testimony

    def recall(self, generation: int, index: int) -> bytes:
        for *name, body in self.verify():
            if name == [index, generation, CHECKPOINT]:
                return body
        raise Unavailable("the node does not hold that checkpoint")

    def verify(self) -> list[tuple[int, int, str, bytes]]:
        """Every record, checked."""
        with self._lock:
            try:
                self._database.executescript(SCHEMA)
                query = "SELECT number, generation, kind, body, checksum FROM records"
                rows = self._database.execute(query).fetchall()
                intact = all(_checksum(*row[:4]) == row[4] for row in rows)
            except (sqlite3.DatabaseError, TypeError, ValueError) as error:
                if self._made_room(error):
                    return self.verify()
                if _code(error) in NO_DAMAGE:
                    raise Unavailable(f"the node's journal failed: {error}") from error
                intact = False
            if not intact:
                self._reset()
                return []
            self.highest = max((row[0] for row in rows if row[2] != FENCE), default=0)
            return [row[:4] for row in rows]

    def _run(self, query: str, *values: object) -> list[Any]:
        with self._lock:
            try:
                return self._database.execute(query, values).fetchall()
            except sqlite3.DatabaseError as error:
                if self._made_room(error):
                    return self._run(query, *values)
                if _code(error) not in NO_DAMAGE:
                    self._reset()
                raise Unavailable(f"the node's journal failed: {error}") from error

    def _made_room(self, error: Exception) -> bool:
        if helps := _code(error) in FULL and self._ballast.exists():
            self._ballast.unlink()
        return helps

    def _connect(self) -> sqlite3.Connection:
        return sqlite3.connect(self._path, isolation_level=None, check_same_thread=False)

    def _reset(self) -> None:
        log.warning("the journal is damaged, and starts again empty")
        self._database.close()
        for path in self._path.parent.glob(f"{self._path.name}*"):
            path.unlink()
        self._database = self._connect()
        self._database.executescript(SCHEMA)
        self.highest = 0
        self.resets += 1

    def _keep_ballast(self) -> None:
        """Room to give back when something else fills the disk."""
        if not self._ballast.exists():
            try:
                with self._ballast.open("wb") as file:
                    os.posix_fallocate(file.fileno(), 0, BALLAST_BYTES)
            except OSError:
                self._ballast.unlink(missing_ok=True)
