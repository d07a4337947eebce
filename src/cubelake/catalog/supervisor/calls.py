"""What supervisors ask each other."""

from typing import Literal

import msgspec

from cubelake.catalog.supervisor.raft_log import RaftLog
from cubelake.transport import Call

Phase = Literal["waiting", "joining", "voting"]


class Status(msgspec.Struct):
    phase: Phase
    serving: bool  # its last read through the Raft log succeeded
    audited: bool  # its database has been checked since etcd started
    etcd_pid: int | None
    note: str  # for operators: what it last did, or waits for
    turn: str = ""  # lapses when its etcd stops
    confirmed: bool = False  # in this turn, a gateway has believed the catalog
    board_turn: int = 0  # of its noticeboard


class DirectoryState(msgspec.Struct):
    """A halted member's directory."""

    turn: str  # lapses as soon as the member does anything else
    log: RaftLog | None  # None: empty or unreadable
    obstacle: str | None = None  # why etcd cannot run here now, whatever the directory holds


class GetStatus(Call[Status]):
    pass


class Confirm(Call[None]):
    """A gateway has believed the catalog since it was told of this turn."""

    turn: str


class RestartWithoutSilent(Call[None]):
    """An operator says that no directory was set back. That holds for one round."""


class Halt(Call[DirectoryState]):
    pass


class Resume(Call[None]):
    """Start etcd on the directory that was surveyed."""

    turn: str


class Found(Call[None]):
    """Put the directory aside, and start as a first member of a new, empty cluster."""

    turn: str
    cluster_token: str
