"""Draws values on a map in longitude and latitude, with coasts and borders."""

import functools
import gzip
import math
from collections.abc import Iterator
from importlib import resources
from typing import Any, NamedTuple

import matplotlib
import msgspec
import numpy as np
from matplotlib.axes import Axes
from matplotlib.cm import ScalarMappable
from matplotlib.collections import LineCollection
from matplotlib.ticker import FuncFormatter, MaxNLocator

from cubelake.geometry import Feature, Polygons
from cubelake.geometry.areas import Box
from cubelake.geometry.patches import Patch
from cubelake.geometry.sphere import running_on
from cubelake.model.arrays import Floats

PIXELS = 400_000
MOST_NAMED = 30  # points
_WORLD = "frontends/web/static/vendor/world.json.gz"  # which the web page draws too
_LINES = {"land": ("0.1", 0.5), "lakes": ("0.1", 0.3), "borders": ("0.35", 0.3)}  # grey, width
_COLOURS = matplotlib.colormaps["viridis"].with_extremes(bad=(0, 0, 0, 0))
_BEHIND_NAMES = {"facecolor": "white", "linewidth": 0, "pad": 1, "alpha": 0.8}
_MISSING = matplotlib.colors.ListedColormap(["lightgrey"])


class Spots(NamedTuple):
    latitude: Floats
    longitude: Floats
    names: list[str] | None


def draw_cells(axes: Axes, patch: Patch, values: Floats, feature: Feature | None) -> ScalarMappable:
    """Each pixel takes the cell that a point there would, so no grid leaves gaps or stripes."""
    margin = patch.grid.spacing
    box = _frame(axes, patch.cells.latitude, patch.cells.longitude, margin)
    shape = (box.east - box.west) * _squeeze(box) / (box.north - box.south)
    rows, columns = (max(2, round(math.sqrt(PIXELS * own))) for own in (1 / shape, shape))
    y = box.south + (np.arange(rows) + 0.5) * (box.north - box.south) / rows
    x = box.west + (np.arange(columns) + 0.5) * (box.east - box.west) / columns
    found = patch.columns_at(y.repeat(columns), np.tile(x, rows)).reshape(rows, columns)
    pixels = np.where(found < 0, np.nan, values[found])
    extent = box.west, box.east, box.south, box.north
    style: dict[str, Any] = {"extent": extent, "origin": "lower", "aspect": axes.get_aspect()}
    axes.imshow(np.where((found >= 0) & np.isnan(pixels), 0, np.nan), _MISSING, **style)
    drawn = axes.imshow(pixels, _COLOURS, interpolation="nearest", **style)
    if np.isfinite(values).any():  # Cells that are smaller than a pixel count too.
        drawn.set_clim(np.nanmin(values), np.nanmax(values))
    if isinstance(feature, Polygons) and feature.kind == "polygon":
        ends = np.cumsum(np.frombuffer(feature.ring_lengths, np.int32))
        rings = np.split(feature.coordinates[:, ::-1], ends[:-1])
        _add_lines(axes, [np.vstack([ring, ring[:1]]) for ring in rings], box, "firebrick", 0.9)
    return drawn


def draw_points(axes: Axes, spots: Spots, values: Floats) -> ScalarMappable:
    box = _frame(axes, spots.latitude, spots.longitude, 1.0)
    x, y = box.west + (spots.longitude - box.west) % 360, spots.latitude
    size = max(4.0, min(60.0, 60_000 / len(values)))
    colours = _COLOURS.with_extremes(bad="lightgrey")
    drawn = axes.scatter(x, y, size, values, cmap=colours, plotnonfinite=True, zorder=3)
    drawn.set(linewidth=0, rasterized=len(values) > 2000)
    if spots.names and len(values) <= MOST_NAMED:
        for name, *place in zip(spots.names, x, y, strict=True):
            label = axes.annotate(name, tuple(place), (0, 8), textcoords="offset points")
            label.set(fontsize="small", ha="center", bbox=_BEHIND_NAMES)
    return drawn


def _frame(axes: Axes, latitude: Floats, longitude: Floats, margin: float) -> Box:
    """Fits the axes around these places, and draws the coasts there."""
    longitude = running_on(longitude, -180)
    margin += 0.04 * max(np.ptp(latitude), np.ptp(longitude))
    south, north = max(latitude.min() - margin, -90), min(latitude.max() + margin, 90)
    margin /= _squeeze(Box(south, north, 0, 0))
    west, east = longitude.min() - margin, longitude.max() + margin
    box = Box(south, north, *((west, east) if east - west < 360 else (-180, 180)))
    axes.set(xlim=box[2:], ylim=box[:2], aspect=1 / _squeeze(box), autoscale_on=False)
    axes.spines[:].set_visible(True)
    for axis, letters in ((axes.xaxis, "WE"), (axes.yaxis, "SN")):
        axis.set_major_locator(MaxNLocator(7, steps=[1, 2, 3, 5, 6, 10]))
        axis.set_major_formatter(FuncFormatter(functools.partial(_degrees_text, letters)))
    for name, lines in _world().items():
        _add_lines(axes, lines, box, *_LINES[name])
    return box


def _squeeze(box: Box) -> float:
    """The width of a degree of longitude, in degrees of latitude."""
    return max(0.25, math.cos(math.radians((box.south + box.north) / 2)))


def _degrees_text(letters: str, degrees: float, _: object = None) -> str:
    degrees = round((degrees + 180) % 360 - 180, 6)
    return f"{abs(degrees):g}°" + letters[int(degrees > 0)] * (abs(degrees) not in (0, 180))


def _add_lines(axes: Axes, lines: list[Floats], box: Box, colour: str, width: float) -> None:
    """Those of the lines that reach into the box, on any turn around the globe."""
    shown = []
    for line in lines:
        (west, south), (east, north) = line.min(axis=0), line.max(axis=0)
        if north >= box.south and south <= box.north:
            turns = range(math.ceil((box.west - east) / 360), int((box.east - west) // 360) + 1)
            shown += [line + np.array([360 * turn, 0]) for turn in turns]
    axes.add_collection(LineCollection(shown, colors=colour, linewidths=width), autolim=False)


@functools.cache
def _world() -> dict[str, list[Floats]]:
    """Lines of longitude and latitude. TopoJSON stores each once, as steps on a lattice."""
    gzipped = resources.files("cubelake").joinpath(_WORLD).read_bytes()
    topology = msgspec.json.decode(gzip.decompress(gzipped))
    scale, origin = (topology["transform"][name] for name in ("scale", "translate"))
    arcs = [np.cumsum(arc, axis=0) * scale + origin for arc in topology["arcs"]]
    return {
        name: [
            piece
            for number in sorted(set(_arcs_of(topology["objects"][name])))
            for piece in _without_map_edges(arcs[number])
        ]
        for name in _LINES
    }


def _arcs_of(part: Any) -> Iterator[int]:
    if isinstance(part, int):
        yield max(part, ~part)  # A negative number stands for an arc that is walked backwards.
    elif isinstance(part, dict):
        yield from _arcs_of(part["geometries"] if "geometries" in part else part.get("arcs", []))
    else:
        for inner in part:
            yield from _arcs_of(inner)


def _without_map_edges(line: Floats) -> list[Floats]:
    """Land is cut at the date line and closed along the South Pole, and neither is a coast."""
    longitudes, latitudes = line.T
    on_edge = (np.abs(longitudes) > 179.99) | (latitudes < -89.9)
    pieces = np.split(line, np.flatnonzero(on_edge[1:] & on_edge[:-1]) + 1)
    return [piece for piece in pieces if len(piece) > 1]
