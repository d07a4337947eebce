"""A Result as one JSON document, written a block at a time."""

from pathlib import Path
from typing import Any

import numpy as np
import orjson
from msgspec import Raw
from msgspec.json import encode

from cubelake.client.export.labels import Tally, cell_methods
from cubelake.client.export.periods import period_bounds
from cubelake.client.progress import Progress
from cubelake.client.result import Result
from cubelake.client.series import Series


def write_json(result: Result, path: Path, progress: Progress | None) -> None:
    tally = Tally(result, progress)
    head = {"partial": result.partial, "missing": result.missing, "stations": result.stations}
    with path.open("wb") as file:
        file.write(_opening(head, "series"))
        for number, series in enumerate(result.series()):
            file.write(b"," * bool(number) + _opening(_labels(series), "values"))
            for rows, block in tally.blocks(series):
                file.write(b"," * bool(rows.start) + _array(block)[1:-1])
            file.write(b"]}")
        file.write(b"]}\n")


def _opening(members: dict[str, Any], last: str) -> bytes:
    """An object up to the opening bracket of its last member, a list."""
    return encode(members | {last: []}).removesuffix(b"]}")


def _labels(series: Series) -> dict[str, Any]:
    labels = {
        "key": series.key,
        "short_name": series.name,
        "long_name": series.variable.long_name,
        "units": series.variable.units,
        "latitude": series.latitude.tolist(),
        "longitude": series.longitude.tolist(),
        "times": _iso(series.times),
    }
    if series.moments.lead.any():
        labels["reference_times"] = _iso(series.moments.base.astype("datetime64[s]"))
    if (bounds := period_bounds(series)) is not None:
        labels["periods"] = _iso(bounds)
    if methods := cell_methods(series):
        labels["cell_methods"] = methods
    if series.steps is not None and series.whole is not None:
        labels |= {"steps": series.steps.tolist(), "whole": series.whole.tolist()}
    return labels


def _iso(times: np.ndarray) -> Raw:
    return Raw(_array(times))


def _array(values: np.ndarray) -> bytes:
    """Without a Python object for each element. Floats keep every bit, and NaN becomes null."""
    options = orjson.OPT_SERIALIZE_NUMPY | orjson.OPT_NAIVE_UTC | orjson.OPT_UTC_Z
    return orjson.dumps(np.ascontiguousarray(values), option=options)
