"""A Result as one JSON document, written a block at a time."""

from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from cubelake.client.export.labels import Tally, cell_methods, period_bounds, refuse_infinity
from cubelake.client.export.lazy_json import Chained, encoded, write_json
from cubelake.client.progress import Progress
from cubelake.client.results.extraction import Extraction
from cubelake.client.results.series import Series
from cubelake.client.results.times import are_gregorian, as_text
from cubelake.model.arrays import Ints


def write_document(result: Extraction, path: Path, progress: Progress | None) -> None:
    refuse_infinity(result.series())
    tally = Tally(result, progress)
    series = (
        _labels(each)
        | ({"distance_km": result.distance_km(each)} if result.takes_valid_cells else {})
        | {"values": Chained(block for _, block in tally.blocks(each))}
        for each in result.series()
    )
    head: dict[str, Any] = {
        "partial": result.partial,
        "missing": msgspec.to_builtins(result.missing),
        "inferred": result.inferred,
        "unheard": result.unheard,
        "filled_in": result.filled_in,
    }
    head |= {"request": result.request, "snapshot": result.snapshot}
    head |= {"credits": result.credits} if result.credits else {}
    head |= {"stations": result.stations} | ({"ids": result.ids} if result.ids else {})
    write_json(head | {"series": series}, path)


def _times(seconds: Ints) -> Any:
    """They count in the calendar that the series' key names, if it names one."""
    if are_gregorian(seconds):
        return encoded(seconds.astype("datetime64[s]"))
    return encoded(np.strings.add(as_text(seconds), "Z").tolist())


def _labels(series: Series) -> dict[str, Any]:
    labels = {
        "key": series.key,
        "short_name": series.name,
        "long_name": series.variable.long_name,
        "units": series.variable.units,
        "latitude": series.latitude,
        "longitude": series.longitude,
        "times": _times(series.seconds),
    }
    if per := series.measure.per:
        labels["per"] = per
    if series.forecast.lead.any():
        labels["reference_times"] = _times(series.forecast.base)
    if (bounds := period_bounds(series)) is not None:
        labels["periods"] = _times(bounds.view(np.int64))
    if methods := cell_methods(series):
        labels["cell_methods"] = methods
    if series.interpolation:
        labels["interpolation"] = series.interpolation
    if series.steps is not None and series.whole is not None:
        labels |= {"steps": series.steps, "whole": series.whole}
    if series.region and series.region.names:
        labels["regions"] = series.region.names
    if series.share is not None and ("regions" in labels or (series.share < 1).any()):
        labels["share"] = np.ascontiguousarray(series.share)
    return labels
