"""Draws a Result: lines for points through time or levels, and maps for areas."""

import math
import textwrap
from pathlib import Path
from typing import Any

import matplotlib
import numpy as np
import shapely
from matplotlib.axes import Axes
from matplotlib.collections import Collection, LineCollection, PolyCollection
from matplotlib.dates import AutoDateLocator, ConciseDateFormatter
from matplotlib.figure import Figure
from scipy.spatial import Voronoi, cKDTree

from cubelake.client.export.labels import by_quantity, varying_keys
from cubelake.client.resources.files import drafting
from cubelake.client.results.extraction import Extraction
from cubelake.client.results.ordering import natural
from cubelake.client.results.series import Series
from cubelake.errors import BadRequest
from cubelake.geometry import Polygons, is_points
from cubelake.model.arrays import Floats

SUFFIXES = (".png", ".svg", ".pdf")
MAX_PANELS = 12
MAX_LINES = 60  # in a panel
MAX_LEGEND = 12
MAX_TILED_CELLS = 30_000  # more are smaller than the dots that stand for them
STYLE: Any = {
    "text.parse_math": False,  # a station's name is text, dollar signs included
    "axes.spines.top": False,
    "axes.spines.right": False,
    "axes.titlelocation": "left",
    "axes.titlesize": "medium",
    "legend.fontsize": "small",
    "legend.frameon": False,
}


def plot(result: Extraction, path: Path) -> Path:
    if path.suffix.lower() not in SUFFIXES:
        raise BadRequest(f"cannot tell the format of {path}: end it in {', '.join(SUFFIXES)}")
    series = result.series()
    if not series:
        raise BadRequest("nothing to plot: the result holds no field")
    with matplotlib.rc_context(STYLE), drafting(path) as draft:
        figure = Figure(layout="constrained")
        notes = _draw(figure, result, series)
        if result.partial:
            more = f" (and {len(result.missing) - 1} more)" if len(result.missing) > 1 else ""
            notes.insert(0, textwrap.shorten(f"PARTIAL. {result.missing[0]}", 300) + more)
        if notes:
            lines = [line for note in notes for line in textwrap.wrap(note, 110)]
            figure.suptitle("\n".join(lines), color="firebrick", fontsize="small")
        figure.savefig(draft, dpi=130)
    return path


def _draw(figure: Figure, result: Extraction, series: list[Series]) -> list[str]:
    """Returns notes on what was left out."""
    at_points = result.feature is not None and is_points(result.feature)
    over_time = any(len(each) > 1 for each in series)
    keys = varying_keys(series)
    as_profile = "levelist" in keys and not over_time
    if series[0].region or (at_points and (over_time or as_profile)):
        quantities = by_quantity(series)
        count, notes, shown = len(quantities), [], quantities[:MAX_PANELS]
        panels = _panels(figure, len(shown), *((3, 4.5, 5) if as_profile else (1, 11, 3.2)))
        for axes, own in zip(panels, shown, strict=True):
            draw = _profiles if as_profile else _lines
            if (lines := draw(axes, own, result.stations)) > MAX_LINES:
                notes.append(f"Showing {MAX_LINES} of the {lines:,} lines of {own[0].name}.")
            elif lines <= MAX_LEGEND:
                _legend(axes, beside=not as_profile)
    else:
        count, notes = len(series), []
        panels = _panels(figure, min(count, MAX_PANELS), 2 if count < 5 else 3, 7, 5)
        for axes, each in zip(panels, series, strict=False):
            _map(axes, each, result, keys, at_points)
    return notes + [f"Showing {MAX_PANELS} of {count:,} panels."] * (count > MAX_PANELS)


def _panels(figure: Figure, count: int, columns: int, width: float, height: float) -> list[Axes]:
    columns = min(columns, count)
    rows = math.ceil(count / columns)
    figure.set_size_inches(width * columns, height * rows + 0.5)
    return [figure.add_subplot(rows, columns, number + 1) for number in range(count)]


def _legend(axes: Axes, beside: bool) -> None:
    lines = axes.get_lines()
    place: dict[str, Any] = {"loc": "upper left", "bbox_to_anchor": (1, 1)} if beside else {}
    legend = axes.legend(lines, [str(line.get_label()) for line in lines], **place)
    for sample in legend.get_lines():
        sample.set_linewidth(2)


def _quantity(series: Series) -> str:
    units = series.variable.units.replace("**", "")
    return f"{series.name} ({units})" if units else series.name


def _long_name(series: Series) -> str:
    name = series.variable.long_name or series.name
    return f"{name}, {series.reduced.words}" if series.reduced else name


def _label(series: Series, keys: list[str]) -> list[str]:
    return [f"{name}={series.key[name]}" for name in keys if name in series.key]


def _place(series: Series, point: int, stations: list[str] | None) -> str:
    if series.region:
        return series.region.names[point] if series.region.names else "the area"
    if stations and stations[point]:
        return stations[point]
    north, east = series.latitude[point], (series.longitude[point] + 180) % 360 - 180
    return f"{abs(north):.2f}°{'SN'[int(north >= 0)]} {abs(east):.2f}°{'WE'[int(east >= 0)]}"


def _lines(axes: Axes, variable: list[Series], stations: list[str] | None) -> int:
    keys, drawn = varying_keys(variable), 0
    for each in variable:
        points = min(len(each.latitude), MAX_LINES - drawn)
        values = np.concatenate([block[:, :points] for _, block in each.blocks()])
        if each.whole is not None and not each.whole.all():
            short = each.times[~each.whole].repeat(points), values[~each.whole].ravel()
            axes.scatter(*short, marker="x", color="firebrick")
            values[~each.whole] = np.nan
        # Break the line at a gap, and between runs, so that it never draws what is missing.
        strides = np.diff(each.times).astype(np.int64)
        usual = np.median(strides) if len(strides) else 0
        gaps = np.flatnonzero((strides <= 0) | (strides > 1.5 * usual)) + 1
        times = np.insert(each.times, gaps, each.times[gaps])
        values = np.insert(values, gaps, np.nan, axis=0)
        for point in range(points):
            label = ", ".join([_place(each, point, stations), *_label(each, keys)])
            style = ".-" if len(each) <= 100 else "-"
            width = 1.3 if len(each) <= 1000 else 0.4
            axes.plot(times, values[:, point], style, linewidth=width, alpha=0.85, label=label)
        drawn += points
    locator = AutoDateLocator()
    axes.xaxis.set(major_locator=locator, major_formatter=ConciseDateFormatter(locator))
    axes.set(title=_long_name(variable[0]), ylabel=_quantity(variable[0]))
    axes.margins(x=0.01)
    axes.grid(alpha=0.25)
    return sum(len(each.latitude) for each in variable)


def _profiles(axes: Axes, variable: list[Series], stations: list[str] | None) -> int:
    keys = [name for name in varying_keys(variable) if name != "levelist"]
    columns: dict[tuple[str, ...], list[Series]] = {}
    for each in variable:
        columns.setdefault(tuple(_label(each, keys)), []).append(each)
    lines = [(label, own, at) for label, own in columns.items() for at in range(len(own[0].index))]
    for label, own, point in lines[:MAX_LINES]:
        levels = [natural(each.key.get("levelist", "0"))[1] for each in own]
        name = ", ".join([_place(own[0], point, stations), *label])
        axes.plot([each.values[0, point] for each in own], levels, ".-", label=name)
    first = variable[0]
    kind = first.key.get("levtype", "")
    if kind not in ("hl", "pt", "pv"):  # other levels count downwards
        axes.invert_yaxis()
    vertical = {"pl": "pressure (hPa)", "hl": "height (m)"}.get(kind, "level")
    axes.set(title=_title(first, []), xlabel=_quantity(first), ylabel=vertical)
    axes.grid(alpha=0.25)
    return len(lines)


def _title(series: Series, keys: list[str]) -> str:
    first, last = np.datetime_as_string(series.times[[0, -1]], "m").tolist()
    when = first if len(series) == 1 else f"mean of {len(series):,} steps, {first} to {last}"
    what = ", ".join([_long_name(series), *_label(series, keys)])
    return f"{textwrap.fill(what, 64)}\n{when.replace('T', ' ')}"


def _map(axes: Axes, series: Series, result: Extraction, keys: list[str], at_points: bool) -> None:
    total, count = np.zeros((2, len(series.latitude)))
    for _, block in series.blocks():
        total += np.nansum(block, axis=0)
        count += (~np.isnan(block)).sum(axis=0)
    mean = np.divide(total, count, out=np.full_like(total, np.nan), where=count > 0)
    latitude, longitude = series.latitude, _unwrapped(series.longitude)
    squeeze = max(0.25, math.cos(math.radians((latitude.min() + latitude.max()) / 2)))
    colours = matplotlib.colormaps["viridis"].with_extremes(bad="lightgrey")
    if at_points or not 1 < len(mean) <= MAX_TILED_CELLS:
        size = max(1.0, min(60.0, 60_000 / len(mean)))
        drawn: Collection = axes.scatter(
            longitude, latitude, size, mean, cmap=colours, linewidths=0, plotnonfinite=True
        )
    else:
        tiles = _tiles(longitude, latitude, squeeze)
        drawn = PolyCollection(tiles, array=mean, cmap=colours, edgecolors="face", linewidths=0.2)
        axes.add_collection(drawn)
    drawn.set_rasterized(len(mean) > 2000)
    if isinstance(result.feature, Polygons):
        axes.add_collection(_outline(result.feature, (longitude.min() + longitude.max()) / 2))
    if result.stations and len(mean) <= 30:
        for name, x, y in zip(result.stations, longitude, latitude, strict=True):
            axes.annotate(name, (x, y), (5, 5), textcoords="offset points", fontsize="small")
    axes.autoscale_view()
    axes.set_aspect(1 / squeeze, adjustable="datalim")
    axes.set(title=_title(series, keys), xlabel="longitude", ylabel="latitude")
    axes.figure.colorbar(drawn, ax=axes, label=_quantity(series), shrink=0.85)


def _unwrapped(longitude: Floats) -> Floats:
    """Cut the circle at its widest gap, so that an area across a meridian stays whole."""
    ordered = np.unique(longitude % 360)
    gaps = np.diff(ordered, append=ordered[0] + 360)
    west = ordered[(gaps.argmax() + 1) % len(ordered)] if gaps.max() > 20 else -180.0
    west -= 360 * (west >= 180)
    return west + (longitude - west + 1e-9) % 360


def _tiles(longitude: Floats, latitude: Floats, squeeze: float) -> list[Floats]:
    """Around each centre, the ground nearest to it, out to about one cell's width."""
    centres = np.column_stack([longitude * squeeze, latitude])
    reach = _reach(centres)
    far = centres.mean(axis=0) + 2000 * np.array([[-1, -1], [-1, 1], [1, 1], [1, -1]])
    diagram = Voronoi(np.concatenate([centres, far]))
    regions = [diagram.regions[region] for region in diagram.point_region[: len(centres)]]
    owners = np.repeat(np.arange(len(regions)), list(map(len, regions)))
    corners = shapely.multipoints(diagram.vertices[np.concatenate(regions)], indices=owners)
    limits = shapely.box(*(centres - reach).T, *(centres + reach).T)
    tiles = shapely.intersection(shapely.convex_hull(corners), limits)
    return [shapely.get_coordinates(tile) / [squeeze, 1] for tile in tiles]


def _reach(centres: Floats) -> Floats:
    """Half-widths that close the gaps along and between rows, which widen towards the poles."""

    def nearest(points: Floats) -> Floats:
        return cKDTree(points).query(points, k=2)[0][:, 1]

    usual = max(float(np.median(nearest(centres))), 1e-6)
    along = nearest(centres * [1, 1e6])  # only a cell of the same row is near
    between = np.median(np.diff(np.unique(centres[:, 1]), prepend=centres[:, 1].min()))
    width = np.where(along < 5 * usual, np.maximum(0.55 * along, 0.75 * usual), 0.75 * usual)
    return np.column_stack([width, np.full(len(width), max(0.8 * between, 0.75 * usual))])


def _outline(feature: Polygons, middle: float) -> LineCollection:
    ends = np.cumsum(np.frombuffer(feature.ring_lengths, np.int32))
    rings = []
    for ring in np.split(feature.coordinates[:, ::-1], ends[:-1]):
        turns = round((middle - ring[:, 0].mean()) / 360)
        rings.append(np.concatenate([ring, ring[:1]]) + np.array([360 * turns, 0]))
    return LineCollection(rings, colors="black", linewidths=0.6)
