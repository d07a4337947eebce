"""What a catalog keeps of its own site's maintenance, and of other sites'."""

import msgspec

from cubelake.catalog.records import Deferrable, Deferral, MaintenanceStage, RelyOnAccount


class Maintenance(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """The site's latest period of maintenance."""

    period: int = 0  # Each has a higher number than the last.
    stage: MaintenanceStage = "over"
    closed_at: int = 0  # the entry from which the site served nothing
    keepers: tuple[str, ...] = ()  # the sites that were given its account

    @property
    def serves(self) -> bool:
        return self.stage in ("over", "stopping", "rescued")


class Account(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """Of another site's latest period of maintenance."""

    period: int = 0
    digest: bytes = b""  # of the whole, of which the pieces have arrived
    pieces: tuple[bytes, ...] = ()
    in_force: RelyOnAccount | None = None
    has_ended: bool = False
    deferred: tuple[Deferrable, ...] = ()  # as in Defer


class Backlog(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """What users have changed of a site in one period of maintenance. See rules/backlogs.py."""

    changes: tuple[Deferral, ...] = ()  # in order
    is_whole: bool = False  # whether it is sure to have all that were acknowledged


class Hold(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """The site has ended a period without its whole backlog. See rules/returning.py."""

    entry: int  # that began the hold
    awaited: tuple[str, ...]  # the sites that may have the rest
