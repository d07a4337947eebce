"""A Result as a long table, a row for each value: pandas, CSV and Parquet."""

from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

from cubelake.client.export.labels import (
    ABSENT,
    Tally,
    cell_methods,
    is_forecast,
    partial_mark,
    provenance,
    shared_keys,
    varying_keys,
)
from cubelake.client.export.periods import period_bounds
from cubelake.client.progress import Progress
from cubelake.client.results.extraction import Extraction
from cubelake.client.results.series import Series, natural

if TYPE_CHECKING:
    import pandas

TEXT = pa.dictionary(pa.int32(), pa.string())
TIME = pa.timestamp("s")
ROW_GROUP = 1 << 18
ALWAYS_IN_CSV = ("model", "experiment", "levelist", "number")  # It has no place for attributes.


class _Table:
    def __init__(
        self, result: Extraction, spell: Callable[[str], str] = str, always: tuple[str, ...] = ()
    ) -> None:
        self._result, self._spell = result, spell
        series = result.series()
        self._keys = varying_keys(series)
        columns = dict.fromkeys(["variable", "param", *self._keys], TEXT) | {"time": TIME}
        if is_forecast(series):
            columns |= {"reference_time": TIME, "step_hours": pa.float64()}
        if any(period_bounds(each) is not None for each in series):
            columns |= {"period_start": TIME, "period_end": TIME}
        if any(each.whole is not None for each in series):
            columns |= {"steps": pa.int64(), "whole": pa.bool_()}
        if any(each.reduced for each in series):
            columns["cell_methods"] = TEXT
        regions = series[0].region.names if series and series[0].region else None
        self._places = "region" if regions else "station", regions or result.stations or []
        if self._places[1]:
            columns[self._places[0]] = TEXT
        if regions or any(each.share is not None and (each.share < 1).any() for each in series):
            columns["share"] = pa.float64()
        columns |= dict.fromkeys(["latitude", "longitude", "value"], pa.float64()) | {"units": TEXT}
        same = [name for name in always if name in shared_keys(series)]
        self._keys += same
        self.schema = pa.schema(columns | dict.fromkeys(same, TEXT))
        self.attributes = shared_keys(series) | partial_mark(result) | provenance(result)

    def batches(self, progress: Progress | None = None) -> Iterator[pa.RecordBatch]:
        tally = Tally(self._result, progress)
        stations = pa.array(map(self._spell, self._places[1]), pa.string())
        stations = stations.dictionary_encode()
        for series in self._result.series():
            labels = {name: series.key.get(name, ABSENT) for name in ["param", *self._keys]}
            labels |= {"variable": series.name, "units": series.variable.units}
            labels |= {"cell_methods": cell_methods(series)} if series.reduced else {}
            by_time = _by_time(series)
            for rows, block in tally.blocks(series):
                count, width = block.shape
                cells = np.tile(np.arange(width), count)
                same = np.zeros(block.size, np.int32)
                columns = {
                    name: pa.DictionaryArray.from_arrays(same, [self._spell(label)])
                    for name, label in labels.items()
                }
                for name in by_time.keys() & self.schema.names:
                    columns[name] = by_time[name][rows].repeat(width)
                if len(stations):
                    columns[self._places[0]] = stations.take(cells)
                if "share" in self.schema.names and series.share is not None:
                    columns["share"] = series.share[rows].ravel()
                columns["latitude"] = series.latitude[cells]
                columns["longitude"] = series.longitude[cells]
                columns["value"] = pa.array(block.ravel(), from_pandas=True)  # NaN is null
                batch = pa.RecordBatch.from_pydict(columns, self.schema)
                swept = series.on_path
                yield batch if swept is None else batch.filter(swept[rows].ravel())


def _by_time(series: Series) -> dict[str, np.ndarray]:
    bounds = period_bounds(series)
    if bounds is None:
        bounds = np.full((len(series), 2), np.datetime64("NaT", "s"))
    facts = {"steps": series.steps, "whole": series.whole}
    return {name: own for name, own in facts.items() if own is not None} | {
        "time": series.times,
        "reference_time": series.forecast.base.astype("datetime64[s]"),
        "step_hours": series.forecast.lead / 3600,
        "period_start": bounds[:, 0],
        "period_end": bounds[:, 1],
    }


def to_frame(result: Extraction) -> "pandas.DataFrame":
    table = _Table(result)
    frame = pa.Table.from_batches(table.batches(), table.schema).to_pandas()
    frame.attrs = table.attributes
    return frame


def write_parquet(result: Extraction, path: Path, progress: Progress | None) -> None:
    table = _Table(result)
    # pandas restores `attrs` from this key.
    metadata = table.attributes | {"PANDAS_ATTRS": msgspec.json.encode(table.attributes)}
    with pyarrow.parquet.ParquetWriter(path, table.schema.with_metadata(metadata)) as writer:
        group: list[pa.RecordBatch] = []
        rows = 0
        for batch in table.batches(progress):
            group.append(batch)
            rows += len(batch)
            if rows >= ROW_GROUP:
                writer.write_table(pa.Table.from_batches(group))
                group, rows = [], 0
        if group:
            writer.write_table(pa.Table.from_batches(group))


def write_csv(result: Extraction, path: Path, progress: Progress | None) -> None:
    """A partial result has two more columns, and ends with a row for each missing range."""
    table = _Table(result, inert, ALWAYS_IN_CSV)
    marks = {"partial": pa.bool_(), "missing": pa.string()} if result.partial else {}
    schema = pa.schema([*table.schema, *marks.items()])
    titles = [inert(name) for name in schema.names]
    with pyarrow.csv.CSVWriter(path, pa.schema(zip(titles, schema.types, strict=True))) as writer:
        for batch in table.batches(progress):
            if marks:
                batch = batch.append_column("partial", pa.repeat(True, len(batch)))
                batch = batch.append_column("missing", pa.nulls(len(batch), pa.string()))
            writer.write_batch(batch.rename_columns(titles))
        notes = [{"partial": True, "missing": str(missing)} for missing in result.missing]
        writer.write_batch(pa.RecordBatch.from_pylist(notes, schema).rename_columns(titles))


def inert(text: str) -> str:
    """A spreadsheet would run text that starts like a formula. An apostrophe keeps it text."""
    formula = text.lstrip().startswith(("=", "+", "-", "@")) or text.startswith(("\t", "\r"))
    return f"'{text}" if formula and natural(text)[0] else text
