"""The table of a Result as CSV. A label is spelled once, however many rows repeat it."""

from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np
import orjson
from numpy.typing import NDArray

from cubelake.client.export.labels import place_labels
from cubelake.client.export.table import Block, Kind, RowTable
from cubelake.client.progress import Progress
from cubelake.client.results.extraction import Extraction
from cubelake.client.results.marks import filling_marks
from cubelake.client.results.ordering import natural
from cubelake.client.results.times import as_text
from cubelake.errors import BadRequest
from cubelake.geometry import is_points

ALWAYS = ("model", "experiment", "levelist", "number")  # CSV has no place for attributes.
FIRST_TIME, LAST_TIME = np.array(["0001", "9999"], "M8[s]")  # of those that orjson writes
OF_VALUES = ("value", "share", "latitude", "longitude", "distance_km")
MARKS = ("partial", "missing", "filled_in", "unheard")
ROWS_AT_ONCE, VALUES_AT_ONCE = 1024, 8192  # whose text stays in the processor's cache


def write_csv(result: Extraction, path: Path, progress: Progress | None) -> None:
    table, inferred = RowTable(result, ALWAYS), _inferred(result)

    def rows(end: str) -> Iterator[str]:
        for block in table.blocks(progress):
            yield from _rows(block, table.columns, ",".join(["", *inferred.values()]) + end)

    _write(result, path, [*table.columns, *inferred], rows)


def write_wide_csv(result: Extraction, path: Path, progress: Progress | None) -> None:
    """Writes a row for each field, and a column for each point or region."""
    table = RowTable(result, ALWAYS)
    of_places = {*OF_VALUES, *place_labels(result)}
    columns = {name: kind for name, kind in table.columns.items() if name not in of_places}
    inferred = _inferred(result)
    titles = [*columns, *inferred, *_place_titles(result)]
    between = ",".join(["", *inferred.values(), ""])  # the labels and the values
    if repeated := [name for name, count in Counter([*titles, *MARKS]).items() if count > 1]:
        raise BadRequest(f"two columns would be named {repeated[0]!r}: rename that place")

    def rows(end: str) -> Iterator[str]:
        for block in table.blocks(progress):
            values = block.by_value["value"]
            labels = _cells(block._replace(by_value={"value": values[:, :1]}), columns, between)
            at_once = max(1, VALUES_AT_ONCE // values.shape[1])
            for start in range(0, len(values), at_once):
                some = values[start : start + at_once]
                texts = _spelled(some.ravel(), "float").reshape(some.shape).tolist()
                for label, own in zip(labels[start : start + at_once].tolist(), texts, strict=True):
                    yield "".join(label) + ",".join(own) + end

    _write(result, path, titles, rows)


def _inferred(result: Extraction) -> dict[str, str]:
    """The column, if any, of the keys that were checked only against an inferred schedule."""
    return {"inferred": _quoted(",".join(result.inferred))} if result.inferred else {}


def _place_titles(result: Extraction) -> list[str]:
    if titles := result.regions or result.ids or result.stations:
        return titles
    if not (series := result.series()):
        return []
    if series[0].region and series[0].region.is_zonal:
        if not all(np.array_equal(each.latitude, series[0].latitude) for each in series):
            raise BadRequest("these zonal means differ in their latitudes, so leave `wide` out")
        return [f"latitude {north:.10g}" for north in series[0].latitude]
    if series[0].region:
        return ["value"]
    if result.feature is None or not is_points(result.feature):
        raise BadRequest("a wide CSV needs points, or areas with a statistic such as `area-mean`")
    return [f"point {number + 1}" for number in range(len(series[0].latitude))]


def _write(
    result: Extraction, path: Path, titles: list[str], rows: Callable[[str], Iterator[str]]
) -> None:
    """A partial result has two more columns, and ends with a row for each missing range.

    One with keys that were filled in has two columns for that.
    """
    filling = filling_marks(result) if result.filled_in else {}
    marks = {name: _quoted(text) for name, text in filling.items()}
    marks |= {"partial": "true", "missing": ""} if result.partial else {}
    with path.open("w", encoding="utf-8", newline="") as file:
        file.write(",".join(map(_quoted, [*titles, *marks])) + "\n")
        file.writelines(rows(",".join(["", *marks.values()]) + "\n"))
        for missing in result.missing:
            file.write("," * (len(titles) + len(filling)) + f"true,{_quoted(str(missing))}\n")


def _rows(block: Block, columns: dict[str, Kind], end: str) -> Iterator[str]:
    rows = _cells(block, columns, end)
    rows = rows if block.kept is None else rows[block.kept]
    for start in range(0, len(rows), ROWS_AT_ONCE):
        yield "".join(rows[start : start + ROWS_AT_ONCE].ravel().tolist())


def _cells(block: Block, columns: dict[str, Kind], end: str) -> NDArray:
    """Returns the texts of each row. Each column is an array that broadcasts to [time, place]."""
    shape = block.by_value["value"].shape
    parts: list[NDArray] = []
    for name, kind in columns.items():
        if name in block.by_value:
            own = _spelled(block.by_value[name].ravel(), kind).reshape(shape)
        elif name in block.by_time:
            own = _spelled(block.by_time[name], kind)[:, None]
        elif name in block.by_place:
            own = _spelled(block.by_place[name], kind)[None]
        else:
            own = _constant(_quoted(block.same[name]) if name in block.same else "")
        parts += [own, _constant(",")]
    parts[-1] = _constant(end)
    joined = parts[:1]
    for part in parts[1:]:  # Neighbours are joined once where they repeat together.
        together = np.broadcast_shapes(joined[-1].shape, part.shape)
        if together != shape or joined[-1].size == part.size == 1:
            joined[-1] = joined[-1] + part
        else:
            joined.append(part)
    return np.stack(np.broadcast_arrays(*joined), axis=-1).reshape(-1, len(joined))


def _constant(text: str) -> NDArray:
    return np.array([[text]], object)


def _spelled(values: NDArray, kind: Kind) -> NDArray:
    """Floats get the shortest digits that read back the same. NaN and NaT are empty."""
    if kind == "text":
        return np.array(list(map(_quoted, values)), object)
    if kind == "cftime":
        return as_text(values.view(np.int64), " ").astype(object)
    if kind == "time":
        rare = (values < FIRST_TIME) | (values >= LAST_TIME)
        times = np.where(rare | np.isnat(values), FIRST_TIME, values)
        spelled = _array(_listed(times)[1:-1].replace("T", " ").split('","'))
        spelled[rare] = [str(own).replace("T", " ") for own in values[rare]]
        spelled[np.isnat(values)] = ""
        return spelled
    spelled = _array(_listed(values).split(","))
    if kind == "float":
        whole = (values == np.rint(values)) & (np.abs(values) < 1e15) & (values != 0)
        spelled[whole] = _array(_listed(values[whole].astype(np.int64)).split(","))
        spelled[(values == 0) & ~np.signbit(values)], spelled[np.isnan(values)] = "0", ""
        spelled[np.isposinf(values)], spelled[np.isneginf(values)] = "inf", "-inf"
    return spelled


def _listed(values: NDArray) -> str:
    text = orjson.dumps(np.ascontiguousarray(values), option=orjson.OPT_SERIALIZE_NUMPY)
    return text.decode()[1:-1]


def _array(texts: list[str]) -> NDArray:
    return np.fromiter(texts, object, len(texts))


def _quoted(text: str) -> str:
    """A spreadsheet would run text that starts like a formula. An apostrophe keeps it text."""
    formula = text.lstrip().startswith(("=", "+", "-", "@")) or text.startswith(("\t", "\r"))
    text = f"'{text}" if formula and natural(text)[0] else text
    return '"' + text.replace('"', '""') + '"'
