"""The JSON of a site's maintenance."""

import msgspec


class MaintenanceOrder(msgspec.Struct, forbid_unknown_fields=True):
    end: bool = False
    stopped: list[str] = []  # sites that need not be heard before it ends


class MaintenanceReceipt(msgspec.Struct):
    site: str
    told: list[str]  # the sites that have taken its account, or have given it up
    untold: list[str]  # those that could not be reached


class MaintenanceStatus(msgspec.Struct, frozen=True):
    stage: str | None = None  # of the site's own: stopping, closed or ending
    accounts: dict[str, int] = {}  # the bytes of each that it relies on, by the site in maintenance
