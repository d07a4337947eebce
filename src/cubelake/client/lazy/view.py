"""Lists a selector's fields once, and labels them as `to_xarray` would."""

from collections.abc import Iterator, Mapping
from hashlib import sha256
from itertools import chain
from typing import Any

import msgspec
import numpy as np
import xarray as xr
from xarray.core.indexing import LazilyIndexedArray

from cubelake.client.export.calendars import decoded
from cubelake.client.export.cube import Cube, KeyAxis
from cubelake.client.export.dataset import cube_of, labelled, slot
from cubelake.client.export.places import Places, places_of
from cubelake.client.inputs.requests import checked_units, view_query
from cubelake.client.lazy import grouping  # noqa: F401
from cubelake.client.lazy.axes import AxisIndex
from cubelake.client.lazy.chunked import Selectable, Sliceable
from cubelake.client.lazy.fields import Fields, LazySeries, LazySource, Reader, Timeline
from cubelake.client.lazy.ground import FeatureAxes, HorizontalAxes, OutsideView, Whole
from cubelake.client.lazy.index import CellIndex
from cubelake.client.read.frames import Keys
from cubelake.client.results.extraction import Extraction
from cubelake.client.results.series import Series, merge
from cubelake.errors import BadRequest, Incomplete, Missing, NotFound
from cubelake.geometry import needs_coordinates
from cubelake.host.extras import naming_extras
from cubelake.model.reduction import is_of_a_place
from cubelake.protocol.answer import Cells
from cubelake.protocol.api import Query
from cubelake.query import jsonable

_OF_THE_GROUND = ("feature", "area", "grid", "interpolation")
_SMALLEST_TILE, _MOST_TILES = 32, 768  # cells along its side; tiles in a grid
_OF_EVERY_READ = ("site", "source")
_NO_MATCH = "no stored field matches the selector"


class LazyView:
    def __init__(
        self,
        lake: Reader,
        selector: Any,
        feature: Any,
        partial: bool,
        as_of: str | None,
        units: Any,
    ) -> None:
        query = view_query(lake, selector, feature, as_of, units, partial)
        given = msgspec.json.decode(query, type=Query)
        given.request = jsonable(given.request) if isinstance(given.request, str) else given.request
        self._query = msgspec.json.encode(given) if isinstance(selector, Query) else query
        self._units = checked_units(given.request.pop("units", {}))
        asked = msgspec.json.decode(lake.with_valid_cells(msgspec.json.encode(given))[0])["request"]
        if "reduce" in asked:
            raise BadRequest("a lazy view has stored fields; `extract` takes `reduce`")
        self._cut = {name: asked.pop(name) for name in _OF_THE_GROUND if name in asked}
        listing = _listed(lake, Query(asked, partial))
        self._ledger, self._partial = listing.ledger, partial
        listed = [(one.key, len(one)) for one in Extraction(self._ledger, 0).series()]
        self._seen = sha256(repr(listed).encode()).hexdigest()  # It depends on who has asked.
        self._strays: dict[str, list[Missing]] = {}  # the places that are off each grid
        always = {name: asked[name] for name in _OF_EVERY_READ if name in asked}
        always |= {"as_of": listing.snapshot} if listing.snapshot else {}
        self._source = LazySource(lake, always, self._units)

    def __dask_tokenize__(self) -> object:
        return self._query, self._source.always, self._source.lake.sites, self._seen

    def opened(self, chunks: Any) -> xr.Dataset:
        if chunks is not None:
            with naming_extras():
                import dask  # noqa: F401
        view: Any = self
        return xr.open_dataset(view, engine=_OfAView, chunks=chunks)

    def dataset(self) -> xr.Dataset:
        result, cube, places, ground = self._laid_out()
        timelines: dict[bytes, Timeline] = {}

        def fill(cube: Cube, axes: list[KeyAxis], variable: list[Series]) -> LazilyIndexedArray:
            tracks = [own for each in variable for own in _tracks(cube, axes, each, timelines)]
            keys = tuple(len(axis.labels) for axis in axes)
            return LazilyIndexedArray(Fields(self._source, ground, tracks, keys, cube.time.shape))

        dataset = decoded(labelled(result, cube, places, fill))
        source = {"source": sha256(repr(self.__dask_tokenize__()).encode()).hexdigest()[:32]}
        lazy = {
            name: Selectable(own.dims, own._data, own.attrs, own.encoding | source)
            for name, own in dataset.variables.items()
            if isinstance(own._data, LazilyIndexedArray)
        }
        wide = {
            name: Sliceable(own.dims, own._data, own.attrs, own.encoding)
            for name, own in dataset.variables.items()
            if own.ndim > 1
        }
        dataset.update(wide | lazy)
        for variable in dataset.variables.values():
            variable.encoding["preferred_chunks"] = _tiles(places)
        return _indexed(dataset, places, ground)

    def _laid_out(self) -> tuple[Extraction, Cube, Places, HorizontalAxes]:
        """The listed fields, on their whole grid or on the cells that a feature takes."""
        listing = Extraction(self._ledger, 0)
        if not (listed := listing.series()):
            if cause := next((one for one in listing.missing if one.reason != "absent"), None):
                raise Incomplete(f"the view cannot be opened: {cause}", missing=listing.missing)
            raise NotFound(_NO_MATCH)
        grids = {each.key["gridspec"]: each for each in listed}
        spec = listed[0].cells and listed[0].cells.grid
        if len(grids) > 1 and not self._cut:
            raise _several(grids)
        if spec and not self._cut and not needs_coordinates(spec):
            result, ground = self._result(listed), Whole(spec)
            return result, cube_of(result, for_a_view=True), ground.places(), ground
        cut = self._cut or {"area": "global"}
        result = self._result(self._with_cells(listed, grids, cut))
        cube = cube_of(result, for_a_view=True)
        if len(cube.cells.parts) > 1:
            raise _several(grids)
        places = places_of(result, cube.cells)
        return result, cube, places, FeatureAxes.of(cut, result, places)

    def _with_cells(
        self, listed: list[Series], grids: dict[str, Series], cut: dict[str, Any]
    ) -> list[Series]:
        cells = {name: self._probe(each, cut) for name, each in grids.items()}
        return merge(
            msgspec.structs.replace(fragment, cells=cells[each.key["gridspec"]])
            for each in listed
            for fragment in each.fragments
        )

    def _result(self, series: list[Series]) -> Extraction:
        result = Extraction(self._ledger, 0, None, series)
        result.query = self._query
        if self._units:
            result.convert(self._units)
        result.missing = [*result.missing, *chain.from_iterable(self._strays.values())]
        return result

    def _probe(self, series: Series, cut: dict[str, Any]) -> Cells | None:
        """One field tells which cells a feature takes from its grid."""
        result = self._source.extract(next(series.keys()), cut)
        if not result.series():
            raise Incomplete(
                f"the view cannot be opened: {result.missing[0]}", missing=result.missing
            )
        strays = list(filter(is_of_a_place, result.missing))
        if strays and not self._partial:
            raise OutsideView.listing(strays, "Open it with partial=True to get the rest.")
        self._strays[series.key["gridspec"]] = strays
        return result.series()[0].fragments[0].cells


class _OfAView(xr.backends.BackendEntrypoint):
    def open_dataset(self, filename_or_obj: Any, *, drop_variables: Any = None) -> xr.Dataset:
        return filename_or_obj.dataset()


def _listed(lake: Reader, query: Query) -> Keys:
    """A selector that matches nothing is more likely a mistake than a gap."""
    try:
        return lake.keys(query, whole=True)
    except Incomplete as error:
        are_absent = all(entry.reason == "absent" for entry in error.missing)
        if are_absent and not Extraction(lake.keys(query, whole=False).ledger, 0).series():
            raise NotFound(_NO_MATCH) from error
        raise


def _several(grids: Mapping[str, Series]) -> BadRequest:
    return BadRequest(
        f"these fields are on several grids: give points, a `grid` to interpolate to, or one "
        f"`gridspec` of {', '.join(grids)}"
    )


def _tracks(
    cube: Cube, axes: list[KeyAxis], series: Series, known: dict[bytes, Timeline]
) -> Iterator[LazySeries]:
    """One for each stored variable, so that a read names the very fields that were listed.

    Members and levels share their timeline, which keeps a pickle small.
    """
    positions = cube.time.positions(series)
    for variable, rows in series.stored_variables():
        own = Timeline(series.moments[rows], positions[rows])
        name = np.stack([own.moments.base, own.moments.lead, own.positions]).tobytes()
        yield LazySeries(variable, slot(axes, series), known.setdefault(name, own))


def _tiles(places: Places) -> dict[str, int]:
    """Dask passes slices on to the request, but takes listed cells out of whole chunks."""
    side = _SMALLEST_TILE
    while places.size > _MOST_TILES * side**2:
        side *= 2
    return dict.fromkeys(places.sizes, side**2 if len(places.sizes) == 1 else side)


def _indexed(dataset: xr.Dataset, places: Places, ground: HorizontalAxes) -> xr.Dataset:
    if "latitude" not in places.sizes:
        for name in ("latitude", "longitude"):
            dataset = dataset.set_xindex(name, CellIndex, ground=ground)
        return dataset
    for name in places.sizes:
        dataset = dataset.drop_indexes(name).set_xindex(name, AxisIndex, spec=ground.spec)
    return dataset
