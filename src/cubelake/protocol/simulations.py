"""The listing of simulations, as JSON. Times are seconds since 1970, UTC.

`first` and `last` are the valid times of fields that have not expired. A simulation with a
`calendar` counts its times as `model/calendars.py` does, so no program can take them for Gregorian.
"""

from typing import Any

import msgspec

from cubelake.protocol.api import Access, RunSchedule

Box = tuple[float, float, float, float]  # west, south, east, north. It may cross the date line.
GLOBE: Box = (-180.0, -90.0, 180.0, 90.0)


class Holding(msgspec.Struct):
    """What one site has of a simulation."""

    site: str
    reachable: bool  # if not, this is what was last heard
    streams: list[str]
    first: int
    last: int
    steps: int  # at which any variable has a field
    fields: int
    gaps: list[tuple[int, int]] = []  # the times around each stretch without steps
    bytes: int = 0  # A gateway of release 0.2 gives these three only for all sites together.
    first_expiry: float = 0.0
    last_expiry: float = 0.0
    in_maintenance: bool = False  # If so, this is its account, and it serves no field.


class Parameter(msgspec.Struct):
    """The variables of a simulation that share their `param` and their time axes."""

    param: str
    name: str  # the short name; or the id, where that is unknown or names another too
    long_name: str
    units: str
    axes: tuple[str, ...]
    first: int
    last: int
    # The further keys. Each entry is a cross product, of which every combination is stored.
    keys: list[dict[str, list[str]]]
    # Time keys that spell out what is stored, where valid times alone give no complete answer:
    # while a site is silent, and where a key such as `fcmonth` moves each series in time.
    times: dict[str, str] = {}
    periods: list[str] = []  # that its fields can fill: of day, month, season, year
    spacing: int = 0  # the least time between two fields; 31 days for a month, 0 for one field
    dated_by_end: bool = False  # each field covers a period that ends at its valid time
    statistics: dict[str, str] = {}  # the usual words of `reduce` that suit it, with their units


class Simulation(msgspec.Struct, omit_defaults=True):
    """The fields whose keys give one default stream name, in whatever streams and sites."""

    name: str
    keys: dict[str, str]  # with an operational run's date and time. Another may have these and more
    dated: bool  # a climatology is not: its times are in a year that means nothing
    first: int
    last: int
    fields: int  # summed over its sites, so a copy counts again
    bytes: int  # an estimate, where a stream holds several simulations or has partly expired
    first_expiry: float
    last_expiry: float
    sites: list[Holding]
    params: list[str]  # by name
    parameters: list[Parameter] = []  # only where one simulation was asked for
    found: dict[str, list[str]] = {}  # the keys of the variables that a search singles out
    schedules: list[RunSchedule] = []
    access: list[Access] = []  # several, if its streams differ in that
    version: str = ""  # changes with its fields, as after a correction. Only with `parameters`
    calendar: str = ""  # unless it is Gregorian
    dates: tuple[str, str] | None = None  # with a `calendar`: `first` and `last` as ISO 8601
    by_month: bool = False  # each field is a seasonal forecast's month, and is valid at its end
    last_saved: int | None = None  # if later steps than `last` were saved, such as withdrawn ones
    credits: dict[str, str] = {}  # its title, institution, licence and citation, where stated
    frequencies: list[str] = []  # such as `6-hourly` and `monthly`
    extents: list[Box] = []  # of its grids. An unstructured one counts as the globe.

    @property
    def selector(self) -> dict[str, Any]:
        """The keys and streams that its name stands for."""
        return self.keys | {"source": sorted({name for own in self.sites for name in own.streams})}


class SiteState(msgspec.Struct):
    site: str
    reachable: bool
    heard: float | None
    in_maintenance: bool = False


class Simulations(msgspec.Struct):
    """While a site is not reachable, it may hold more than is listed."""

    partial: bool
    sites: list[SiteState]
    count: int  # of those that match, which `limit` may have cut
    fields: int
    bytes: int
    simulations: list[Simulation]
