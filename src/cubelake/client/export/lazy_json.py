"""JSON whose arrays never pass through Python, and whose long lists are never held whole."""

from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import orjson

# Floats get the shortest digits that read back as the same float64, and NaN becomes null.
OPTIONS = orjson.OPT_SERIALIZE_NUMPY | orjson.OPT_NAIVE_UTC | orjson.OPT_UTC_Z
Write = Callable[[bytes], object]


@dataclass(frozen=True)
class Chained:
    """The items of many arrays as one list. Each array is made as it is needed."""

    arrays: Iterable[np.ndarray]


def encoded(value: Any) -> orjson.Fragment:
    """For a value that a document repeats."""
    return orjson.Fragment(_dumps(value))


def write_json(document: dict[str, Any], path: Path) -> None:
    """Iterators are written as lists."""
    with path.open("wb", buffering=1 << 20) as file:
        _write_members(document, file.write)
        file.write(b"\n")


def _dumps(value: Any) -> bytes:
    return orjson.dumps(value, _contiguous, OPTIONS | orjson.OPT_PASSTHROUGH_DATACLASS)


def _contiguous(value: Any) -> np.ndarray:
    if isinstance(value, np.ndarray) and not value.flags.c_contiguous:
        return np.ascontiguousarray(value)
    raise TypeError


def _write(value: Any, write: Write) -> None:
    if isinstance(value, Chained):
        lists = (_dumps(array)[1:-1] for array in value.arrays if len(array))
        _write_items(lists, write, write)
    elif isinstance(value, Iterator):
        _write_items(value, lambda item: _write(item, write), write)
    else:
        try:
            write(_dumps(value))
        except TypeError:
            if not isinstance(value, dict):
                raise
            _write_members(value, write)


def _write_items(items: Iterator[Any], write_item: Callable[[Any], object], write: Write) -> None:
    write(b"[")
    for number, item in enumerate(items):
        if number:
            write(b",")
        write_item(item)
    write(b"]")


def _write_members(members: dict[str, Any], write: Write) -> None:
    for number, (name, value) in enumerate(members.items()):
        # earthkit knows a document by its first bytes, this space included.
        write((b"," if number else b"{") + _dumps(name) + b": ")
        _write(value, write)
    write(b"}")
