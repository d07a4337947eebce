"""Reads how far a stopped member's Raft log goes, and who votes, from etcd's own files.

etcd could tell most of this, but only by running, and a running member votes.
Both kinds of file hold protocol buffers; the field numbers used are named below.
"""

from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import google_crc32c
import msgspec

METADATA, ENTRY, HARD_STATE, CHECKSUM = 1, 2, 3, 4  # kinds of log record
MEMBERSHIP_CHANGE = 1  # a kind of entry
ADD_VOTER, REMOVE, ADD_LEARNER = 0, 1, 3  # kinds of change
FOUNDING_TERM = 1


class RaftLog(msgspec.Struct, frozen=True):
    cluster_id: int
    member_id: int
    last_term: int
    last_index: int
    committed: int  # as far as this member knows
    voters: frozenset[int]  # as of the committed entries
    next_voters: frozenset[int]  # once all its entries commit


def read_raft_log(directory: Path) -> RaftLog | None:
    """The log up to its first bad record, or None if there is none that etcd could start on."""
    try:
        segments = sorted((directory / "member" / "wal").glob("*.wal"))
        for snapshot in _snapshots(directory / "member" / "snap"):
            replay = _Replay(snapshot, snapshot.index, snapshot.term)
            replay.read(segments)
            # A snapshot is saved just before the log hears of it. etcd ignores it until then.
            if replay.committed >= snapshot.index:
                return replay.result()
    except (OSError, LookupError, ValueError, TypeError):
        pass
    return None


@dataclass(frozen=True)
class _Snapshot:
    index: int = 0
    term: int = 0
    voters: frozenset[int] = frozenset()
    learners: frozenset[int] = frozenset()


def _snapshots(folder: Path) -> Iterator[_Snapshot]:
    """The intact ones, newest first, and then the empty state before any."""
    for path in sorted(folder.glob("*.snap"), reverse=True):
        try:
            checksum, content = _take(path.read_bytes(), 1, 2)
            if google_crc32c.value(content) != checksum:
                continue
        except (LookupError, ValueError, TypeError):
            continue
        (metadata,) = _take(content, 2)
        members, index, term = _take(metadata, 1, 2, 3)
        voters, learners = (
            frozenset(value for number, value in _fields(members) if number == wanted)
            for wanted in (1, 2)
        )
        yield _Snapshot(index, term, voters, learners)
    yield _Snapshot()


@dataclass
class _Replay:
    snapshot: _Snapshot
    last_index: int
    last_term: int
    committed: int = 0
    identity: list[int] | None = None
    changes: list[tuple[int, int, bytes]] = field(default_factory=list)  # index, term, change

    def read(self, segments: list[Path]) -> None:
        # A segment is named SEQUENCE-INDEX.wal, after its first entry.
        starts = [int(path.stem.partition("-")[2], 16) for path in segments]
        first = max((n for n, s in enumerate(starts) if s <= self.snapshot.index), default=None)
        for kind, content in _records([] if first is None else segments[first:]):
            if kind == ENTRY:
                self._add(*_take(content, 1, 2, 3, 4))
            elif kind == HARD_STATE:
                (self.committed,) = _take(content, 3)
            elif kind == METADATA:
                self.identity = _take(content, 2, 1)

    def result(self) -> RaftLog | None:
        if self.identity is None or not self.last_index:
            return None
        cluster_id, member_id = self.identity
        committed = min(self.committed, self.last_index)
        return RaftLog(
            cluster_id,
            member_id,
            self.last_term,
            self.last_index,
            committed,
            self._voters(committed),
            self._voters(self.last_index),
        )

    def _add(self, kind: int, term: int, index: int, content: bytes) -> None:
        if index > self.last_index + 1:
            raise ValueError("the log has a gap")
        # A new leader overwrites entries by writing their index again.
        while self.changes and self.changes[-1][0] >= index:
            self.changes.pop()
        if index <= self.snapshot.index:
            self.last_index, self.last_term = self.snapshot.index, self.snapshot.term
            return
        self.last_index, self.last_term = index, term
        if kind == MEMBERSHIP_CHANGE:
            self.changes.append((index, term, content))

    def _voters(self, up_to: int) -> frozenset[int]:
        voters, learners = set(self.snapshot.voters), set(self.snapshot.learners)
        for index, term, change in self.changes:
            if index > up_to:
                break
            kind, member = _take(change, 2, 3)
            if kind == ADD_LEARNER:
                learners.add(member)
            elif kind == ADD_VOTER and (member in learners or term == FOUNDING_TERM):
                voters.add(member)
            elif kind == REMOVE:
                voters.discard(member)
                learners.discard(member)
        return frozenset(voters)


def _records(segments: list[Path]) -> Iterator[tuple[int, bytes]]:
    """Each record's checksum continues the one before it, across segments."""
    running = None
    for path in segments:
        with path.open("rb") as file:
            size = path.stat().st_size
            while frame := int.from_bytes(file.read(8), "little"):
                length = frame & (1 << 56) - 1
                if length > size:
                    return
                try:
                    kind, checksum, content = _take(file.read(length), 1, 2, 3)
                    if kind == CHECKSUM and running is None:
                        running = checksum
                    running = google_crc32c.extend(running or 0, content or b"")
                except (LookupError, ValueError, TypeError):
                    return
                if running != checksum:
                    return
                file.read(-length % 8)
                yield kind, content


def _take(message: bytes, *numbers: int) -> list[Any]:
    """These fields of a protocol buffer, with 0 for any left out."""
    found = dict(_fields(message))
    return [found.get(number, 0) for number in numbers]


def _fields(message: bytes) -> Iterator[tuple[int, Any]]:
    at = 0
    while at < len(message):
        tag = message[at]
        value, shift = 0, 0
        while True:
            at += 1
            value |= (message[at] & 0x7F) << shift
            shift += 7
            if message[at] < 0x80:
                break
        at += 1
        if tag & 7 == 0:
            yield tag >> 3, value
        elif tag & 7 == 2:
            yield tag >> 3, message[at : at + value]
            at += value
        else:
            raise ValueError("neither a number nor bytes")
