"""The JSON of a site's maintenance."""

import msgspec


class MaintenanceOrder(msgspec.Struct, forbid_unknown_fields=True):
    end: bool = False
    stopped: list[str] = []  # sites that need not be heard before it ends
    still_closed: str | None = None  # another site, whose account this one is to use


class MaintenanceReceipt(msgspec.Struct):
    site: str
    told: list[str]  # the sites that have taken its account, or have given it up
    untold: list[str]  # those that could not be reached


class MaintenanceStatus(msgspec.Struct, frozen=True):
    stage: str | None = None  # of the site's own: stopping, closed or ending
    accounts: dict[str, int] = {}  # the bytes of each that it relies on, by the site in maintenance
    in_doubt: list[str] = []  # those of the sites whose accounts the gateway may not use
    awaited: list[str] = []  # the sites without which it ended its own, and which it must yet hear
    held_bytes: int = 0  # of GRIB that is past its expiry, and is kept until it has


def doubt_text(here: str, site: str) -> str:
    return (
        f"{site} was in maintenance, but may have ended it while {here} was stopped. If it has not,"
        f" an admin can say so: cubelake maintenance LAKE {here} --still-closed {site}"
    )


def awaiting_text(site: str, awaited: list[str]) -> str:
    return (
        f"{site} has yet to hear what {', '.join(awaited)} changed during its maintenance."
        " Start the gateways there, or remove a site that will not return"
    )
