"""The table of a Result as CSV. A label is spelled once, however many rows repeat it."""

from pathlib import Path

import numpy as np
import orjson
from numpy.typing import NDArray

from cubelake.client.export.table import Block, Kind, Table
from cubelake.client.progress import Progress
from cubelake.client.results.extraction import Extraction
from cubelake.client.results.series import natural

ALWAYS = ("model", "experiment", "levelist", "number")  # CSV has no place for attributes.


def write_csv(result: Extraction, path: Path, progress: Progress | None) -> None:
    """A partial result has two more columns, and ends with a row for each missing range."""
    table = Table(result, ALWAYS)
    marks = ["partial", "missing"] * result.partial
    with path.open("wb") as file:
        file.write(b",".join(map(_quoted, [*table.columns, *marks])) + b"\n")
        for block in table.blocks(progress):
            file.write(_rows(block, table.columns, b",true,\n" if marks else b"\n"))
        for missing in result.missing:
            file.write(b"," * len(table.columns) + b"true," + _quoted(str(missing)) + b"\n")


def _rows(block: Block, columns: dict[str, Kind], end: bytes) -> bytes:
    """Each column is an array of bytes objects, which broadcasts to [time, place]."""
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
            own = _constant(_quoted(block.same[name]) if name in block.same else b"")
        parts += [own, _constant(b",")]
    parts[-1] = _constant(end)
    joined = parts[:1]
    for part in parts[1:]:
        together = np.broadcast_shapes(joined[-1].shape, part.shape)
        if together != shape or joined[-1].size == part.size == 1:
            joined[-1] = joined[-1] + part
        else:
            joined.append(part)
    rows = np.stack(np.broadcast_arrays(*joined), axis=-1).reshape(-1, len(joined))
    return b"".join((rows if block.kept is None else rows[block.kept]).ravel().tolist())


def _constant(text: bytes) -> NDArray:
    return np.array([[text]], object)


def _spelled(values: NDArray, kind: Kind) -> NDArray:
    """Floats get the shortest digits that read back the same. NaN and NaT are empty."""
    if kind == "text":
        return np.array(list(map(_quoted, values)), object)
    if kind == "time" and not np.isnat(values).any():
        text = orjson.dumps(np.ascontiguousarray(values), option=orjson.OPT_SERIALIZE_NUMPY)
        text = text[2:-2].replace(b'","', b",").replace(b"T", b" ")
    elif kind == "time":  # several times as slow
        text = (
            b",".join(values.astype("S").tolist()).replace(b"NaT", b"").replace(b"T", b" ") + b","
        )
    else:
        text = orjson.dumps(np.ascontiguousarray(values), option=orjson.OPT_SERIALIZE_NUMPY)
        text = (text[1:-1] + b",").replace(b".0,", b",").replace(b"null", b"")
    spelled = np.fromiter(text.split(b","), object, len(values))
    if kind == "float":
        spelled[np.isposinf(values)], spelled[np.isneginf(values)] = b"inf", b"-inf"
    return spelled


def _quoted(text: str) -> bytes:
    """A spreadsheet would run text that starts like a formula. An apostrophe keeps it text."""
    formula = text.lstrip().startswith(("=", "+", "-", "@")) or text.startswith(("\t", "\r"))
    text = f"'{text}" if formula and natural(text)[0] else text
    return b'"' + text.replace('"', '""').encode() + b'"'
