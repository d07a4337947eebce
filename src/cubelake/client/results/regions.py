"""The cells that an area was reduced over. They do not travel, but are worked out when needed."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

import msgspec
import numpy as np

from cubelake.geometry import needs_coordinates
from cubelake.geometry.grids.base import FoundCells
from cubelake.host.extras import naming_extras
from cubelake.model.arrays import Floats, Ints
from cubelake.model.caching import cached_property
from cubelake.model.field import GridSpec
from cubelake.model.reduction import Stage
from cubelake.query import parse_request

if TYPE_CHECKING:
    from cubelake.geometry.regions.selection import ListedCells
    from cubelake.geometry.regions.shapes import Shape


@dataclass
class SentQuery:
    query: bytes = b'{"request": {}}'  # the JSON that was sent
    download: Callable[..., Any] | None = None  # the lake's, for a grid file

    @cached_property
    def shape(self) -> "Shape":
        feature: Any = parse_request(msgspec.json.decode(self.query)["request"]).feature
        return feature

    @cached_property
    def centres(self) -> FoundCells:
        from cubelake.geometry.regions.shapes import centres

        latitude, longitude = centres(self.shape)
        return FoundCells(np.full(len(latitude), -1), latitude, longitude)


class Region:
    """With `by` there are several, and `number` says which of `names` each cell is in."""

    def __init__(
        self,
        asked: SentQuery,
        stage: Stage,
        grid: GridSpec,
        site: str,
        file: tuple[int, str] | None,
    ) -> None:
        # Only for a grid file is the lake kept, so that other results can be pickled.
        self._asked = asked if needs_coordinates(grid) else SentQuery(asked.query)
        self._stage, self._grid, self._site = stage, grid, site
        self._version = str(file[0]) if file else "all"  # An older site does not say.

    @property
    def names(self) -> list[str] | None:
        return getattr(self._asked.shape, "regions", None) if self._stage.by else None

    @property
    def is_zonal(self) -> bool:
        """Whether the regions are bands of latitude, from south to north."""
        return self._stage.zonal

    @cached_property
    def centres(self) -> FoundCells:
        if not self.is_zonal:
            return self._asked.centres
        from cubelake.geometry.regions.boxes import band_latitudes

        latitude = band_latitudes(self._grid, self._asked.shape, self._stage.onto)
        return self._asked.centres.take(np.zeros(len(latitude), int))._replace(latitude=latitude)

    @property
    def number(self) -> Ints:
        return self._listing.regions

    @property
    def index(self) -> Ints:
        return self._listing.cells.index

    @property
    def latitude(self) -> Floats:
        return self._listing.cells.latitude

    @property
    def longitude(self) -> Floats:
        return self._listing.cells.longitude

    @property
    def weights(self) -> Floats | None:
        """In m², if a mean or a sum was asked for."""
        from cubelake.geometry.regions.selection import weighs_cells

        return self._listing.weights if weighs_cells(self._stage) else None

    @cached_property
    @naming_extras("geo")
    def _listing(self) -> "ListedCells":
        from cubelake.geometry.regions.selection import list_regions

        if self.is_zonal:
            from cubelake.geometry.regions.boxes import list_bands

            return list_bands(self._grid, self._asked.shape, self._stage.onto)
        return list_regions(self._grid, self._asked.shape, self._coordinates(), self._stage)

    def _coordinates(self) -> tuple[Floats, ...] | None:
        if not (needs_coordinates(self._grid) and self._asked.download):
            return None
        from cubelake.grib.grids import gridfields

        keys = gridfields.selector(self._grid.name) | {"param": "all", "step": self._version}
        messages = self._asked.download(keys | {"site": self._site}).messages()
        versions = len(messages) // 3  # They come by param, and then by version.
        return gridfields.from_fields(messages[versions - 1 :: versions])
