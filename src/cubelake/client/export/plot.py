"""Draws a Result: lines for points through time or levels, and maps for areas."""

import math
import textwrap
from pathlib import Path
from typing import Any

import matplotlib
import numpy as np
from matplotlib.axes import Axes
from matplotlib.dates import AutoDateLocator, ConciseDateFormatter
from matplotlib.figure import Figure

from cubelake.client.export.labels import by_quantity, period_bounds, varying_keys
from cubelake.client.export.maps import Spots, draw_cells, draw_points
from cubelake.client.export.places import patch_of
from cubelake.client.resources.files import drafting
from cubelake.client.results.extraction import Extraction
from cubelake.client.results.marks import filling_note
from cubelake.client.results.ordering import natural
from cubelake.client.results.series import Series
from cubelake.client.results.times import are_gregorian
from cubelake.errors import BadRequest
from cubelake.geometry import is_points
from cubelake.model.arrays import Floats
from cubelake.model.moments import iso_time
from cubelake.reductions.planning.calendar import years_of

SUFFIXES = (".png", ".svg", ".pdf")
MAX_PANELS = 12
MAX_LINES = 60  # in a panel
MAX_LEGEND = 12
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
        if result.filled_in:
            notes.insert(0, filling_note(result))
        if result.partial:
            more = f" (and {len(result.missing) - 1} more)" if len(result.missing) > 1 else ""
            notes.insert(0, textwrap.shorten(f"PARTIAL. {result.missing[0]}", 300) + more)
        if notes:
            lines = [line for note in notes for line in textwrap.wrap(note, 110)]
            figure.suptitle("\n".join(lines), color="firebrick", fontsize="small")
        figure.savefig(draft, dpi=130, bbox_inches="tight")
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
            _map(axes, each, result, keys)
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
    words = series.reduced.words if series.reduced else ""
    return name if words in name else f"{name}, {words}"


def _label(series: Series, keys: list[str]) -> list[str]:
    return [f"{name}={series.key[name]}" for name in keys if name in series.key]


def _place(series: Series, point: int, stations: list[str] | None) -> str:
    if series.region:
        return series.region.names[point] if series.region.names else "the area"
    if stations and stations[point]:
        return stations[point]
    north, east = series.latitude[point], (series.longitude[point] + 180) % 360 - 180
    return f"{abs(north):.2f}°{'SN'[int(north >= 0)]} {abs(east):.2f}°{'WE'[int(east >= 0)]}"


def _fit_matplotlib(times: np.ndarray) -> bool:
    """Its dates lie in the years 1 to 9999, and so must an axis's margins and ticks."""
    first, last = np.array([times.min(), times.max()], "M8[Y]").astype(int) + 1970
    return bool(min(first, 10000 - last) > 5 + (last - first) / 4)


def _lines(axes: Axes, variable: list[Series], stations: list[str] | None) -> int:
    keys, drawn = varying_keys(variable), 0
    has_dates = all(
        are_gregorian(each.seconds) and _fit_matplotlib(each.times) for each in variable
    )
    for each in variable:
        along = each.times if has_dates else 1970 + years_of(each.seconds)
        points = min(len(each.latitude), MAX_LINES - drawn)
        values = np.concatenate([block[:, :points] for _, block in each.blocks()])
        if each.whole is not None and not each.whole.all():
            short = along[~each.whole].repeat(points), values[~each.whole].ravel()
            axes.scatter(*short, marker="x", color="firebrick")
            values[~each.whole] = np.nan
        # Break the line at a gap, and between runs, so that it never draws what is missing.
        strides = np.diff(each.seconds)
        usual = np.median(strides) if len(strides) else 0
        gaps = np.flatnonzero((strides <= 0) | (strides > 1.5 * usual)) + 1
        times = np.insert(along, gaps, along[gaps])
        values = np.insert(values, gaps, np.nan, axis=0)
        for point in range(points):
            label = ", ".join([_place(each, point, stations), *_label(each, keys)])
            style = ".-" if len(each) <= 100 else "-"
            width = 1.3 if len(each) <= 1000 else 0.4
            axes.plot(times, values[:, point], style, linewidth=width, alpha=0.85, label=label)
        drawn += points
    if has_dates:
        locator = AutoDateLocator()
        axes.xaxis.set(major_locator=locator, major_formatter=ConciseDateFormatter(locator))
    else:  # Matplotlib's dates are Gregorian, but all calendars share their years.
        axes.ticklabel_format(axis="x", useOffset=False)
        axes.set_xlabel(f"year ({', '.join(sorted({each.calendar for each in variable}))})")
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
    bounds = period_bounds(series) if series.reduced else None
    ends = series.seconds[[0, -1]] if bounds is None else bounds[[0, -1], [0, 1]].view(np.int64)
    when = " to ".join(dict.fromkeys(iso_time(end)[:-3] for end in ends.tolist()))
    if len(series) > 1:
        which = "mean" if _has_a_mean(series) else "first"
        when = f"{which} of {len(series):,} {'steps' if bounds is None else 'periods'}, {when}"
    what = ", ".join([_long_name(series), *_label(series, keys)])
    return f"{textwrap.fill(what, 64)}\n{when.replace('T', ' ')}"


def _has_a_mean(series: Series) -> bool:
    return series.measure.quantity in ("number", "direction")


def _over_time(series: Series) -> Floats:
    """The mean of each cell, which for directions is that of vectors. Of codes, the first step."""
    if len(series) == 1 or not _has_a_mean(series):
        return series.read(0, 1)[0]
    are_directions = series.measure.quantity == "direction"
    total, count = np.zeros(len(series.latitude), complex), np.zeros(len(series.latitude))
    for _, block in series.blocks():
        total += np.nansum(np.exp(1j * np.radians(block)) if are_directions else block, axis=0)
        count += (~np.isnan(block)).sum(axis=0)
    mean = (
        np.angle(total, deg=True).round(9) % 360 if are_directions else total.real / count.clip(1)
    )
    return np.where(count > 0, mean, np.nan)


def _map(axes: Axes, series: Series, result: Extraction, keys: list[str]) -> None:
    mean = _over_time(series)
    if patch := patch_of(series):
        drawn = draw_cells(axes, patch, mean, result.feature)
    else:
        drawn = draw_points(axes, Spots(series.latitude, series.longitude, result.stations), mean)
    axes.set_title(_title(series, keys))
    bar = axes.inset_axes((1.03, 0, 0.03, 1))  # It is as tall as the map, whatever its shape.
    axes.figure.colorbar(drawn, bar, label=_quantity(series))
