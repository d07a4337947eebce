"""The demo's plot: the city's temperature through the years, and the basin's rain."""

from pathlib import Path

import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure

from cubelake.client import Result, Series
from cubelake.demo.places import BASIN, BASIN_OUTLINE, CITY

ZERO_CELSIUS = 273.15
DAY = 86400  # from kg m-2 s-1 to mm a day


def draw(city: Result, basin: Result, path: Path) -> None:
    figure = Figure(figsize=(13, 7.5), dpi=110, layout="constrained")
    figure.suptitle(
        f"Synthetic data: two requests of {len(city):,} fields each, across three sites"
    )
    axes = figure.subplot_mosaic([["city"] * 3, ["annual", "map", "seasons"]])
    rain = [series for series in basin.series() if series.name == "avg_tprate"]
    temperature = [series for series in city.series() if series.name == "2t"]
    _temperature(axes["city"], axes["annual"], temperature)
    _rain_map(axes["map"], rain[0])
    _seasons(axes["seasons"], rain)
    for panel in axes.values():
        panel.spines[["top", "right"]].set_visible(False)
    figure.savefig(path)


def _label(series: Series) -> str:
    return f"{series.key['model']} (held at {' and '.join(series.sites)})"


def _means(groups: np.ndarray, values: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    names, place = np.unique(groups, return_inverse=True)
    return names, np.bincount(place, values) / np.bincount(place)


def _temperature(axes: Axes, annual: Axes, models: list[Series]) -> None:
    for series in models:
        celsius = series.values[:, 0] - ZERO_CELSIUS
        axes.plot(series.times, celsius, linewidth=0.6, alpha=0.7, label=_label(series))
        years, means = _means(series.times.astype("M8[Y]"), celsius)
        annual.plot(years.astype(int) + 1970, means, "o-", markersize=4)
    axes.set(title=f"2 m temperature in {CITY}", ylabel="°C", xmargin=0.005, ymargin=0.15)
    annual.set(title=f"Annual mean in {CITY}", ylabel="°C")
    annual.locator_params("x", integer=True, nbins=6)
    for line in axes.legend(loc="upper left", ncols=len(models), frameon=False).get_lines():
        line.set_linewidth(2)


def _rain_map(axes: Axes, series: Series) -> None:
    longitude = (series.longitude + 180) % 360 - 180
    mean = series.values.mean(axis=0) * DAY
    cells = axes.scatter(
        longitude, series.latitude, 17_000 / len(mean), mean, marker="D", cmap="YlGnBu"
    )
    north, east = np.transpose(BASIN_OUTLINE)
    axes.plot(east, north, color="0.25", linewidth=1)
    title = f"Mean rain in {BASIN} ({series.key['model']})"
    axes.set(title=title, xlabel="longitude", ylabel="latitude", aspect="equal")
    axes.figure.colorbar(cells, ax=axes, label="mm a day")


def _seasons(axes: Axes, models: list[Series]) -> None:
    for series in models:
        months = series.times.astype("M8[M]").astype(int) % 12
        # HEALPix cells have equal areas, so the plain mean is the basin's.
        axes.plot(
            *_means(months, series.values.mean(axis=1) * DAY), "o-", label=series.key["model"]
        )
    axes.set_xticks(range(12), list("JFMAMJJASOND"))
    axes.set(title=f"Rain by month, over its {len(models[0].index)} cells", ylabel="mm a day")
    axes.legend(frameon=False)
