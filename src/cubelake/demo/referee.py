"""The slow way to the same answer: download whole fields, decode them with ecCodes, cut."""

from collections.abc import Callable, Mapping
from concurrent.futures import Executor
from datetime import datetime
from functools import partial
from pathlib import Path

import numpy as np
import shapely
from numpy.typing import NDArray

from cubelake.client import Result, connect
from cubelake.demo.archive import Archive, Year
from cubelake.demo.places import BASIN, BASIN_OUTLINE, CITY, CITY_POINT
from cubelake.errors import CubelakeError
from cubelake.grib.codes import library, opened
from cubelake.local import LocalCluster
from cubelake.model.arrays import Ints

# By model and param: the dates, and for each place its values[date, cell].
Cut = dict[tuple[str, str], tuple[list[int], dict[str, NDArray[np.float64]]]]


def check(
    lake: Path,
    archive: Archive,
    results: Mapping[str, Result],
    pool: Executor,
    progress: Callable[[int], object],
) -> int:
    """Raise unless every value of `results` has the same bits. Returns the bytes downloaded."""
    cells = _cells(archive.message(archive.models[0], archive.params[0], datetime(2000, 1, 1)))
    downloaded = fields = 0
    for size, cut in pool.map(partial(_download_and_cut, lake, archive, cells), archive.files()):
        for place, result in results.items():
            compare(result, place, cut)
        count = sum(len(dates) for dates, _ in cut.values())
        downloaded, fields = downloaded + size, fields + count
        progress(count)
    if {fields, *map(len, results.values())} != {archive.fields}:
        raise CubelakeError(f"an answer does not hold the {archive.fields:,} fields ingested")
    return downloaded


def compare(result: Result, place: str, cut: Cut) -> None:
    by_name = {(series.key["model"], series.name): series for series in result.series()}
    for name, (dates, values) in cut.items():
        times = np.array([f"{d // 10000}-{d // 100 % 100:02}-{d % 100:02}" for d in dates], "M8[s]")
        series = by_name.get(name)
        got = series.values[np.isin(series.times, times)].tobytes() if series else None
        if got != values[place].tobytes():
            raise CubelakeError(
                f"{' '.join(name)} of {place} differs from ecCodes, from {dates[0]}"
            )


def _cells(message: bytes) -> dict[str, Ints]:
    """From ecCodes' coordinates, without the lake's own geometry."""
    with opened(message) as handle:
        latitude = library().codes_get_array(handle.raw, "latitudes")
        longitude = (library().codes_get_array(handle.raw, "longitudes") + 180) % 360 - 180
    north, east = np.radians([latitude, longitude])
    city_north, city_east = np.radians(CITY_POINT)
    closeness = np.sin(north) * np.sin(city_north)
    closeness += np.cos(north) * np.cos(city_north) * np.cos(east - city_east)
    inside = shapely.intersects_xy(shapely.Polygon(BASIN_OUTLINE), latitude, longitude)
    return {CITY: np.array([closeness.argmax()]), BASIN: np.flatnonzero(inside)}


def _download_and_cut(
    folder: Path, archive: Archive, cells: dict[str, Ints], file: Year
) -> tuple[int, Cut]:
    with connect(folder, token=LocalCluster(folder).token) as lake:
        whole = lake.download(archive.request(file))
    assert isinstance(whole, bytes)
    rows: dict[str, list[tuple[int, NDArray[np.float64]]]] = {}
    for message in whole.messages():
        with opened(message) as handle:
            row = handle.integers("dataDate")[0], library().codes_get_values(handle.raw)
            rows.setdefault(str(handle.text("shortName")), []).append(row)
    cut: Cut = {}
    for param, own in rows.items():
        values = {place: np.array([field[at] for _, field in own]) for place, at in cells.items()}
        cut[file.model, param] = [date for date, _ in own], values
    return len(whole), cut
