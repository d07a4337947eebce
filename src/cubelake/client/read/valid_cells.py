"""`nearest: valid`: finds the nearest cell that has values, for points whose own cell has none.

The first field of each series decides. Ever wider discs of those fields are read around the points
that are left, and the request then tells the sites where each point has moved on each grid.
All these reads, and the request itself, are of one snapshot.
"""

from collections import defaultdict
from collections.abc import Callable
from typing import Any, Protocol

import msgspec
import numpy as np

from cubelake.client.read.frames import Keys
from cubelake.client.results.extraction import Extraction
from cubelake.client.results.series import Series, merge
from cubelake.errors import BadRequest, CubelakeError, Incomplete
from cubelake.geometry import Points, parse_feature
from cubelake.geometry.patches import SAME_PLACE, nearest_within
from cubelake.geometry.sphere import degrees_apart, to_vectors
from cubelake.model.arrays import Floats
from cubelake.model.moments import TIME_AXES
from cubelake.model.reduction import UNCOVERED
from cubelake.protocol.api import Query

RADII = (0.25, 1.0, 4.0, 16.0, 64.0, 180.0)  # degrees of arc
DISCS_AT_ONCE = 2000
_OF_EVERY_READ = ("site", "source", "as_of")
_NOT_SELECTING = ("feature", "reduce", "format")
Fields = list[dict[str, str]]  # their keys
Read = Callable[[dict[str, Any]], list[Series]]


class Asker(Protocol):
    """What the search needs of a Lake."""

    def extract(self, request: Query) -> Extraction: ...

    def keys(self, selector: Query) -> Keys: ...


def with_valid_cells(lake: Asker, sent: bytes) -> tuple[bytes, Points | None]:
    """Returns the query to send in its place, and its points with the places they move to."""
    query = msgspec.json.decode(sent, type=Query)
    if not (isinstance(query.request, dict) and isinstance(query.request.get("feature"), dict)):
        return sent, None
    feature = {name.lower(): own for name, own in query.request["feature"].items()}
    points, implied = parse_feature(feature)
    if not (isinstance(points, Points) and points.awaits_valid_cells):
        return sent, None
    if query.request.keys() & {"grid", "interpolation"}:
        raise BadRequest("`nearest: valid` gives a stored cell's values: leave out `interpolation`")
    selector = {k: own for k, own in query.request.items() if k not in _NOT_SELECTING} | implied
    listing = lake.keys(Query(selector, True))  # The request itself says what is missing.
    if listing.snapshot:
        query.request["as_of"] = listing.snapshot
    always = {name: query.request[name] for name in _OF_EVERY_READ if name in query.request}
    feature["nearest"] = {}
    for grid, fields in _first_fields(listing).items():
        places = _valid_places(points, _reader(lake, fields, always), grid)
        feature["nearest"][grid] = places.tolist()
    query.request["feature"] = feature
    moved, _ = parse_feature(feature)
    assert isinstance(moved, Points)
    return msgspec.json.encode(query), moved


def check_moved(result: Extraction, points: Points) -> None:
    """An older site ignores where the points have moved, and sends their own cells."""
    for series in {each.key["gridspec"]: each for each in result.series()}.values():
        places = points.on(series.key["gridspec"]).coordinates.T
        apart = degrees_apart(series.latitude, series.longitude, *places)
        if series.key["gridspec"] in (points.moved or ()) and (apart > 10 * SAME_PLACE).any():
            raise CubelakeError(f"{series.sites[0]} must be upgraded for `nearest: valid`")


def _first_fields(listing: Keys) -> dict[str, list[Fields]]:
    """For each grid, the first field of each of its series, in groups that one request can name."""
    alike: defaultdict[tuple, Fields] = defaultdict(list)
    for series in merge(listing.ledger.fragments()):
        key = next(series.keys())
        alike[key["gridspec"], frozenset(key), *map(key.get, TIME_AXES)].append(key)
    by_grid = defaultdict(list)
    for (grid, *_), keys in alike.items():
        by_grid[grid].append(keys)
    return by_grid


def _reader(lake: Asker, groups: list[Fields], always: dict[str, Any]) -> Read:
    """A request is a cross product, so it may miss other fields. It must have all of these."""

    def read_group(fields: Fields, feature: dict[str, Any]) -> list[Series]:
        request = {name: sorted({key[name] for key in fields}) for name in fields[0]}
        result = lake.extract(
            Query(request | always | {"match": "exact", "feature": feature}, True)
        )
        got = {frozenset(next(series.keys()).items()): series for series in result.series()}
        found = [got[name] for key in fields if (name := frozenset(key.items())) in got]
        is_off_the_grid = not got and any(entry.reason == UNCOVERED for entry in result.missing)
        if len(found) < len(fields) and not is_off_the_grid:
            reasons = "".join(f"\n  {entry}" for entry in result.missing[:20])
            raise Incomplete(
                f"`nearest: valid` cannot read the first field of every series{reasons}",
                missing=result.missing,
            )
        return found

    return lambda feature: [series for own in groups for series in read_group(own, feature)]


def _valid_places(points: Points, read: Read, grid: str) -> Floats:
    """The centre of the cell that each point is to take. One that is off the grid stays."""
    asked = points.coordinates
    own = read({"type": "position", "points": asked.tolist()})
    if not own:
        raise BadRequest(f"`nearest: valid` could read no field of grid {grid}: ask again")
    places = _centres(own[0])
    left = np.flatnonzero(~_have_values(own) & (own[0].index >= 0))
    for radius in RADII:
        if not len(left):
            break
        centres = _thinned(places[left], radius / 4)
        valid = _valid_around(centres, radius, read)
        if len(valid):
            north, east = asked[left].T
            found = valid[nearest_within((valid[:, 0], valid[:, 1]), north, east, 180)]
            # A nearer cell could lie outside the disc, unless this one is well inside it.
            reach = degrees_apart(north, east, *found.T) + degrees_apart(north, east, *centres.T)
            is_sure = (reach < radius) | (radius == RADII[-1])
            places[left[is_sure]], left = found[is_sure], left[~is_sure]
    if len(left):
        names = ", ".join(sorted({series.name for series in own}))
        raise BadRequest(
            f"`nearest: valid` found no cell of grid {grid} that has values in the first field of"
            f" every series ({names}). Ask apart for those of the land and those of the sea"
        )
    return places


def _thinned(places: Floats, degrees: float) -> Floats:
    """For each place, one of them that stands for all its neighbours."""
    boxes = np.floor(to_vectors(*places.T) / np.radians(degrees))
    _, first, which = np.unique(boxes, return_index=True, return_inverse=True, axis=0)
    return places[first[which.ravel()]]


def _valid_around(centres: Floats, radius: float, read: Read) -> Floats:
    """The centres of the cells that have values, in discs around these."""
    centres, found = np.unique(centres, axis=0), [np.zeros((0, 2))]
    for start in range(0, len(centres), DISCS_AT_ONCE):
        some = centres[start : start + DISCS_AT_ONCE].tolist()
        if series := read({"type": "circle", "center": some, "radius": radius}):
            found.append(_centres(series[0])[_have_values(series)])
    return np.concatenate(found)


def _centres(series: Series) -> Floats:
    return np.stack([series.latitude, series.longitude], axis=1)


def _have_values(every: list[Series]) -> np.ndarray:
    return ~np.any([np.isnan(series.values[0]) for series in every], axis=0)
