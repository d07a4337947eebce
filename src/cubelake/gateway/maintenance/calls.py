"""What sites ask each other about maintenance. Each call is safe to make twice, or late."""

import msgspec

from cubelake.catalog.records import AccountRecord, Deferrable
from cubelake.simulations.record import RunName
from cubelake.transport import Call


class LogAccount(Call[bool]):
    """Has a site log a change to another's account. Replies with False if that was turned down."""

    record: AccountRecord

    def needs_format(self) -> int:
        return 5


class LatestPeriod(msgspec.Struct, frozen=True):
    period: int  # 0 if there has been none
    has_ended: bool
    is_sure: bool  # The gateway cannot have missed its end.


class FetchPeriod(Call[LatestPeriod]):
    """Asks a gateway what it knows of that site's maintenance."""

    site: str
    known: int = 0  # the period that the caller knows

    def needs_format(self) -> int:
        return 5


class FetchDeferred(Call[list[Deferrable]]):
    site: str
    period: int

    def needs_format(self) -> int:
        return 5


class ListRecords(Call[tuple[list[RunName], int]]):
    """Asks for the runs whose records have changed at the site since an entry of its log.

    The reply also has the entry that the log has come to.
    """

    since: int

    def needs_format(self) -> int:
        return 5
