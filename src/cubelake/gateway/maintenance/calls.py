"""What sites ask each other about maintenance. Each call is safe to make twice, or late."""

import msgspec

from cubelake.catalog.records import AccountRecord, BacklogRecord, Deferrable
from cubelake.catalog.state.rows import Backlog
from cubelake.runs.record import RunName
from cubelake.transport import Call

Backlogs = list[tuple[str, int, Backlog]]  # each with its site and period


class LogAccount(Call[bool]):
    """Has a site log a change to another's account. Replies with False if that was turned down."""

    record: AccountRecord


class LatestPeriod(msgspec.Struct, frozen=True):
    period: int  # 0 if there has been none
    has_ended: bool
    is_sure: bool  # The gateway cannot have missed its end.


class FetchPeriod(Call[LatestPeriod]):
    """Asks a gateway what it knows of that site's maintenance."""

    site: str
    known: int = 0  # the period that the caller knows


class FetchDeferred(Call[list[Deferrable]]):
    site: str
    period: int


class LogBacklog(Call[bool]):
    """Replies with False if the period has ended there."""

    record: BacklogRecord


class FetchBacklogs(Call[Backlogs]):
    """A site that is itself in maintenance answers it too."""


class ListRecords(Call[tuple[list[RunName], int]]):
    """Asks for the runs whose records have changed at the site since an entry of its log.

    The reply also has the entry that the log has come to.
    """

    since: int
