"""Labels that every format shares."""

from collections.abc import Container, Iterable, Iterator

import msgspec
import numpy as np
from numpy.typing import NDArray

from cubelake.client.export.cf import udunits
from cubelake.client.progress import Progress
from cubelake.client.results.extraction import Extraction
from cubelake.client.results.marks import filling_marks
from cubelake.client.results.series import Series
from cubelake.client.results.statistics import METHODS
from cubelake.errors import BadRequest
from cubelake.model.arrays import Floats

ABSENT = ""  # the label of a key that a series does not have


def partial_mark(result: Extraction) -> dict[str, str]:
    """As text, which every format can hold: `missing` is a JSON list."""
    mark = {
        "partial": "true" if result.partial else "false",
        "missing": msgspec.json.encode(result.missing).decode(),
    }
    mark |= {"inferred": ",".join(result.inferred)} if result.inferred else {}
    return mark | filling_marks(result)


def refuse_infinity(series: Iterable[Series]) -> None:
    """For JSON, in which it would look like a missing value."""
    for each in series:
        if any(np.isinf(block).any() for _, block in each.blocks()):
            raise BadRequest(
                f"{each.name} has infinite values here, which JSON cannot hold."
                " Ask for NetCDF, CSV or Parquet"
            )


def provenance(result: Extraction) -> dict[str, str]:
    """With these the same file can be made again: `request` is JSON, and `snapshot` its `as_of`."""
    keys = {name: value for name, value in result.request.items() if name != "as_of"}
    request = {"request": msgspec.json.encode(keys).decode()}
    return request | ({"snapshot": result.snapshot} if result.snapshot else {})


def credits(result: Extraction) -> dict[str, str]:
    """Under the names that CF and ACDD give them. Where runs differ, each has a line."""
    found, runs = {}, result.credits
    for name in dict.fromkeys(name for own in runs.values() for name in own):
        texts = {run: own[name] for run, own in sorted(runs.items()) if name in own}
        is_shared = len(texts) == len(runs) and len(set(texts.values())) == 1
        lines = (f"{run}: {text}" for run, text in texts.items())
        text = next(iter(texts.values())) if is_shared else "\n".join(lines)
        found["license" if name == "licence" else name] = text
    return found


def varying_keys(series: Iterable[Series]) -> list[str]:
    """The keys other than `param` that tell these series apart."""
    keys = [each.key for each in series]
    names = dict.fromkeys(name for key in keys for name in key if name != "param")
    return [name for name in names if len({key.get(name) for key in keys}) > 1]


def shared_keys(series: list[Series]) -> dict[str, str]:
    first = series[0].key if series else {}
    return {k: v for k, v in first.items() if all(each.key.get(k) == v for each in series)}


def by_quantity(series: Iterable[Series]) -> list[list[Series]]:
    """Grouped by parameter, statistic and units. A probability has units of its own."""
    groups: dict[tuple[str, str, str], list[Series]] = {}
    for each in series:
        statistic = each.reduced.words if each.reduced else ""
        groups.setdefault((each.key["param"], statistic, _units(each)), []).append(each)
    return list(groups.values())


def _units(series: Series) -> str:
    return udunits(series.units) or series.units


def cell_methods(series: Series) -> str:
    """In CF's words, and in the order applied: the field's own, then each stage's."""
    own = METHODS.get(series.meaning.statistic)
    stored = series.variable.cell_methods or (own and f"time: {own}")
    boxes = "area: mean" * (series.interpolation == "conservative")
    stages = series.reduced.methods if series.reduced else []
    return " ".join(filter(None, [stored, boxes, *stages]))


def is_forecast(series: Iterable[Series]) -> bool:
    return any(each.forecast.lead.any() for each in series)


class Tally:
    """Counts a result's fields as they are written."""

    def __init__(self, result: Extraction, progress: Progress | None) -> None:
        self._progress, self._done, self._total = progress, 0, len(result)

    def blocks(self, series: Series) -> Iterator[tuple[slice, Floats]]:
        for rows, block in series.blocks():
            yield rows, block
            self._done += len(block)
            if self._progress:
                self._progress(self._done, self._total)


def key_label(key: str, taken: Container[str]) -> str:
    """A key may have any name, even that of a column or a coordinate."""
    return f"key_{key}" if key in taken else key


def place_labels(result: Extraction) -> dict[str, list[str]]:
    """What users call each point or region, by the name of the column or coordinate."""
    if result.regions:
        return {"region": result.regions}
    return {name: own for name, own in (("station", result.stations), ("id", result.ids)) if own}


def period_bounds(series: Series) -> NDArray[np.datetime64] | None:
    """The period that an accumulation, mean or extreme covers.

    [time, 2] of each field's or reduced period's start and end. None for instants. They count as
    `Series.seconds` do, and so are dates only if the series is Gregorian.
    """
    own = series.reduced.bounds if series.reduced else None
    own = own or series.meaning.dating.periods(series.moments)
    return None if own is None else series.as_shown(np.stack(own, axis=1)).astype("M8[s]")
