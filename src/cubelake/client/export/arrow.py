"""The table of a Result, through Arrow: as a pandas frame, and as Parquet."""

from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet

from cubelake.client.export.table import RowTable
from cubelake.client.progress import Progress
from cubelake.client.results.extraction import Extraction
from cubelake.client.results.times import as_cftime, as_text

if TYPE_CHECKING:
    import pandas

ROW_GROUP = 1 << 18
_TYPES = {
    "text": pa.dictionary(pa.int32(), pa.string()),
    "time": pa.timestamp("s"),
    "float": pa.float64(),
    "count": pa.int64(),
    "flag": pa.bool_(),
}


def to_frame(result: Extraction) -> "pandas.DataFrame":
    table = RowTable(result)
    schema = _schema(table, pa.int64())
    frame = pa.Table.from_batches(_batches(table, schema, None), schema).to_pandas()
    for name in (name for name, kind in table.columns.items() if kind == "cftime"):
        frame[name] = as_cftime(frame[name].to_numpy())
    frame.attrs = table.attributes
    return frame


def write_parquet(result: Extraction, path: Path, progress: Progress | None) -> None:
    table = RowTable(result)
    # pandas restores `attrs` from this key.
    metadata = table.attributes | {"PANDAS_ATTRS": msgspec.json.encode(table.attributes)}
    schema = _schema(table, pa.string())  # Parquet's timestamps are Gregorian.
    with pyarrow.parquet.ParquetWriter(path, schema.with_metadata(metadata)) as writer:
        group: list[pa.RecordBatch] = []
        rows = 0
        for batch in _batches(table, schema, progress):
            group.append(batch)
            rows += len(batch)
            if rows >= ROW_GROUP:
                writer.write_table(pa.Table.from_batches(group))
                group, rows = [], 0
        if group:
            writer.write_table(pa.Table.from_batches(group))


def _schema(table: RowTable, cftime: pa.DataType) -> pa.Schema:
    types = _TYPES | {"cftime": cftime}
    return pa.schema({name: types[kind] for name, kind in table.columns.items()})


def _batches(
    table: RowTable, schema: pa.Schema, progress: Progress | None
) -> Iterator[pa.RecordBatch]:
    for block in table.blocks(progress):
        count, width = block.by_value["value"].shape
        places, same = np.tile(np.arange(width), count), np.zeros(count * width, np.int32)
        columns = {
            name: pa.DictionaryArray.from_arrays(same, [label])
            for name, label in block.same.items()
        }
        for name, own in block.by_time.items():
            if table.columns[name] != "cftime":
                columns[name] = own.repeat(width)
            elif schema.field(name).type == pa.string():
                texts = pa.array(as_text(own.view(np.int64)))
                columns[name] = texts.take(np.arange(count).repeat(width))
            else:
                columns[name] = own.view(np.int64).repeat(width)
        for name, own in block.by_place.items():
            is_text = table.columns[name] == "text"
            columns[name] = (
                pa.array(own).dictionary_encode().take(places) if is_text else own[places]
            )
        for name, own in block.by_value.items():
            columns[name] = pa.array(own.ravel(), from_pandas=True)  # NaN is null
        batch = pa.RecordBatch.from_pydict(columns, schema)
        yield batch if block.kept is None else batch.filter(block.kept)
