"""An extraction's values, with labels that are worked out only when asked for."""

from collections.abc import Iterator
from typing import TYPE_CHECKING, Any

import msgspec
import numpy as np

from cubelake.client.results.ledger import Ledger
from cubelake.client.results.marks import Marked
from cubelake.client.results.series import Field, Series, merge
from cubelake.errors import BadRequest, CubelakeError
from cubelake.model.arrays import Floats
from cubelake.model.caching import cached_property
from cubelake.protocol.answer import Basis

if TYPE_CHECKING:
    from cubelake.geometry import Feature, Trajectory


class Extraction(Marked):
    def __init__(
        self,
        ledger: Ledger,
        bytes_moved: int,
        memory_limit: int | None = None,
        reduced: list[Series] | None = None,
    ) -> None:
        self._ledger = ledger
        if reduced is not None:
            self._series = reduced
        self.marked(ledger.end)
        self.bytes_moved = bytes_moved  # from the gateway to this client
        self.whole_bytes = ledger.whole_bytes  # about the size of the same fields as GRIB
        self.site_bytes = ledger.end.site_bytes  # between sites
        self.read_bytes = ledger.end.read_bytes  # by storage nodes
        self.basis: Basis | None = None  # of a reduction: what the gateway knew of each site
        self.seconds = 0.0
        self.memory_limit = memory_limit
        self.query = b'{"request": {}}'  # the JSON that was sent

    @property
    def last_site(self) -> str | None:
        """The one for which the answer waited longest."""
        return self._ledger.end.timings.last_site()

    @property
    def last_machine(self) -> str | None:
        """That site's node which replied last, if it asked any."""
        return self._ledger.end.timings.last_machine()

    @cached_property
    def request(self) -> dict[str, Any]:
        return msgspec.json.decode(self.query)["request"]

    @property
    def by_valid_time(self) -> bool:
        """Whether the request picked times, and not runs."""
        from cubelake.query import parse_request

        asked = {name: own for name, own in self.request.items() if name in ("date", "valid")}
        return parse_request(asked).valid is not None

    @cached_property
    def feature(self) -> "Feature | None":
        from cubelake.query import parse_request

        where = ("feature", "area", "grid")
        return parse_request({k: own for k, own in self.request.items() if k in where}).feature

    @property
    def stations(self) -> list[str] | None:
        """The points' names in the order asked, if they have any."""
        return getattr(self.feature, "names", None)

    @property
    def ids(self) -> list[str] | None:
        """The points' ids in the order asked, if they have those as well as names."""
        return getattr(self.feature, "ids", None)

    @property
    def takes_valid_cells(self) -> bool:
        """Whether it was asked with `nearest: valid`."""
        return getattr(self.feature, "takes_valid", False)

    def distance_km(self, series: Series) -> Floats:
        """How far each point that was asked for is from the centre of its cell in that series."""
        from cubelake.geometry import is_points
        from cubelake.geometry.sphere import KILOMETRES_PER_DEGREE, degrees_apart

        if self.feature is None or not is_points(self.feature):
            raise BadRequest("only points have a distance from their cells")
        apart = degrees_apart(series.latitude, series.longitude, *self.feature.coordinates.T)
        is_off_grid = (series.index < 0) & (not series.interpolation)
        return np.where(is_off_grid, np.nan, (apart * KILOMETRES_PER_DEGREE).round(3))

    @property
    def regions(self) -> list[str] | None:
        """The polygons' names, if each has a result of its own."""
        return next((each.region.names for each in self._series if each.region), None)

    def __len__(self) -> int:
        """The number of fields."""
        return sum(map(len, self._series))

    def __repr__(self) -> str:
        mark = f", PARTIAL with {len(self.missing)} missing ranges" if self.partial else ""
        mark += f", with keys filled in without {', '.join(self.unheard)}" * bool(self.filled_in)
        return f"<Result: {len(self):,} fields in {len(self._series):,} series{mark}>"

    def series(self) -> list[Series]:
        """One for each variable, grid and statistic, in key order."""
        return list(self._series)

    def convert(self, units: dict[str, str], *, is_a_part: bool = False) -> None:
        from cubelake.client.results.converting import in_units

        self._series = in_units(self._series, units, is_a_part or self.partial)

    def fields(self) -> Iterator[Field]:
        """Sorted by variable, then time."""
        for series in self._series:
            yield from series.fields()

    @cached_property
    def _series(self) -> list[Series]:
        series = merge(self._ledger.fragments(), self._path_through_fields())
        stored = [each for each in series if not each.interpolation]
        if stored and self._mentions(b"grid", b"interpolation"):
            from cubelake.query import parse_request

            if parse_request(self.request).interpolation:  # An older gateway ignores it.
                raise CubelakeError(f"{stored[0].sites[0]} must be upgraded before it interpolates")
        return series

    def _mentions(self, *keys: bytes) -> bool:
        """Whether the request may have such a key. Decoding one of many points takes long."""
        text = self.query.lower()
        return any(b'"%b"' % key in text for key in keys)

    def _path_through_fields(self) -> "Trajectory | None":
        """A trajectory whose cells differ by level or step. Only such a one has an inflation."""
        if not self._mentions(b"inflation", b"radius"):
            return None
        from cubelake.geometry import Trajectory

        path = self.feature
        return path if isinstance(path, Trajectory) and len(path.axes) > 2 else None
