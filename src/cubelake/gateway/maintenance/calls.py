"""What sites ask each other about maintenance. Each call is safe to make twice, or late."""

from cubelake.catalog.records import AccountRecord, Deferrable
from cubelake.simulations.record import RunName
from cubelake.transport import Call


class LogAccount(Call[bool]):
    """Has a site log a change to another's account. Replies with False if that was turned down."""

    record: AccountRecord

    def needs_format(self) -> int:
        return 5


class HasEnded(Call[bool]):
    """Asks whether that period of that site's maintenance is known to have ended."""

    site: str
    period: int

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
