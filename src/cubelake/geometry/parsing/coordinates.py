"""Checks users' numbers and packs them."""

import math
import re
import reprlib
from collections.abc import Sequence
from itertools import chain
from numbers import Real
from typing import Any

import msgspec
import numpy as np

from cubelake.errors import BadRequest
from cubelake.geometry.features import LAT, LON, Polygons, X
from cubelake.geometry.limits import MAX_LONGITUDE, MAX_VERTICES, check_limit
from cubelake.geometry.parsing.seam import (
    Counts,
    across_seam,
    around_a_pole,
    goes_round,
    holes_into_place,
)
from cubelake.model.arrays import Floats

LAT_LON = ("latitude", "longitude")
LON_LAT = ("longitude", "latitude")

_QUOTED = re.compile(r" *[-+]?([0-9]+(\.[0-9]*)?|\.[0-9]+)([eE][-+]?[0-9]+)? *")

_FEWEST_PACKED = 16
_PAIR = np.dtype([("list", "u1"), ("is_x", "u1"), ("x", ">f8"), ("is_y", "u1"), ("y", ">f8")])
_MARKS = {"list": 0x92, "is_x": 0xCB, "is_y": 0xCB}  # a list of two, and a float64

shown = reprlib.repr  # short, however large the input


def is_list(value: Any) -> bool:
    return isinstance(value, list | tuple) or (isinstance(value, np.ndarray) and value.ndim > 0)


def depth(value: Any) -> int:
    """How deeply the first element is nested."""
    levels = 0
    while is_list(value) and levels < 8:
        levels += 1
        value = value[0] if len(value) else None
    return levels


def _is_numeric(kind: type) -> bool:
    return issubclass(kind, Real) and kind is not bool


def _unquoted(value: Any) -> Any:
    """Forms, spreadsheets and YAML often leave a number as text."""
    return float(value) if isinstance(value, str) and _QUOTED.fullmatch(value) else value


def read_number(value: Any, what: str) -> float:
    value = _unquoted(value)
    if not _is_numeric(type(value)) or not abs(value) < 1e300:
        raise BadRequest(f"{what} must be a finite number, not {shown(value)}")
    return float(value)


def read_rows(rows: Any, axes: Sequence[str], what: str, *, heights: bool = False) -> Floats:
    """Rows of coordinates given in the order of `axes`, with latitude and longitude put first.

    With `heights`, as in GeoJSON, a row may have further numbers, which are dropped.
    """
    if len(axes) != 2 or (table := _pairs_of_floats(rows)) is None:
        table = read_numbers(_without_heights(rows) if heights else rows, axes, what)
    if tuple(axes) != LAT_LON:
        table = table[:, [axes.index(axis) for axis in canonical_axes(axes)]]
    _check_ranges(table, f"[{', '.join(axes)}]", what)
    return table


def _pairs_of_floats(rows: Any) -> Floats | None:
    """None for anything else. MessagePack checks and packs them 20 times as fast as Python does."""
    if type(rows) is not list or len(rows) < _FEWEST_PACKED:
        return None
    try:
        packed = msgspec.msgpack.encode(rows)
    except (TypeError, ValueError, OverflowError, RecursionError):
        return None
    start = len(packed) - len(rows) * _PAIR.itemsize
    if start != (3 if len(rows) < 1 << 16 else 5):
        return None
    pairs = np.frombuffer(packed, _PAIR, offset=start)
    if any((pairs[name] != mark).any() for name, mark in _MARKS.items()):
        return None
    return np.stack([pairs["x"], pairs["y"]], dtype=np.float64).T


def _without_heights(positions: Any) -> Any:
    if not is_list(positions) or (
        set(map(type, positions)) <= {list, tuple} and (max(map(len, positions), default=0) <= 2)
    ):
        return positions
    return [own[:2] if type(own) in (list, tuple) else own for own in positions]


def read_numbers(rows: Any, axes: Sequence[str], what: str) -> Floats:
    form = f"[{', '.join(axes)}]"
    if not is_list(rows) or not len(rows):
        raise BadRequest(f"{what} must be a list of {form}, not {shown(rows)}")
    plain = set(map(type, rows)) <= {list, tuple} and set(map(len, rows)) == {len(axes)}
    for row in () if plain else rows:
        if not is_list(row) or len(row) != len(axes):
            raise BadRequest(f"{what} must be a list of {form}, but holds {shown(row)}")
    flat = list(chain.from_iterable(rows))
    kinds = set(map(type, flat))
    if any(issubclass(kind, str) for kind in kinds):
        flat = list(map(_unquoted, flat))
        kinds = set(map(type, flat))
    if not kinds <= {float, int} and not all(map(_is_numeric, kinds)):
        wrong = next(value for value in flat if not _is_numeric(type(value)))
        raise BadRequest(f"{what} must be a list of {form}, but {shown(wrong)} is not a number")
    try:
        return np.array(flat, dtype=np.float64).reshape(-1, len(axes))
    except OverflowError:
        raise BadRequest(f"{what} holds a number too large to be a coordinate") from None


def canonical_axes(axes: Sequence[str]) -> tuple[str, ...]:
    return (*LAT_LON, *sorted(set(axes) - set(LAT_LON)))


def _check_ranges(table: Floats, form: str, what: str) -> None:
    latitude, longitude, *others = np.abs(table.T, order="C").max(axis=1).tolist()
    if not math.isfinite(latitude + longitude + sum(others)):
        raise BadRequest(f"{what} holds NaN or an infinite coordinate")
    if latitude > 90:
        worst = table[np.abs(table[:, LAT]).argmax(), LAT]
        message = f"{what}: latitude {worst:.12g} is outside -90 to 90"
        if longitude <= 90 and latitude <= 360:
            message += f"; are latitude and longitude swapped? The order here is {form}"
        elif latitude > MAX_LONGITUDE:
            message += "; coordinates must be degrees, not projected metres, unless a `crs` says so"
        raise BadRequest(message)
    if longitude > MAX_LONGITUDE:
        worst = table[np.abs(table[:, LON]).argmax(), LON]
        raise BadRequest(
            f"{what}: longitude {worst:.12g} is outside -{MAX_LONGITUDE:g} to {MAX_LONGITUDE:g}"
        )


def read_polygons(
    kind: str, parts: Sequence[Any], axes: Sequence[str], what: str, *, heights: bool = False
) -> Polygons:
    """`parts` holds lists of rings. A ring need not be closed."""
    for part in parts:
        if not is_list(part) or not len(part) or not all(map(is_list, part)):
            raise BadRequest(f"{what} must hold rings of coordinates, not {shown(part)}")
    rings = list(chain.from_iterable(parts))
    lengths: Counts = np.array([len(ring) for ring in rings], dtype=np.int32)
    check_limit(int(lengths.sum()), MAX_VERTICES, "vertices")
    vertices = read_rows(list(chain.from_iterable(rings)), axes, what, heights=heights)
    if lengths.min() < 3:
        raise BadRequest(f"{what}: a ring needs at least 3 vertices, and one has {lengths.min()}")
    owners: Counts = np.repeat(np.arange(len(parts), dtype=np.int32), list(map(len, parts)))
    if kind == "polygon" and np.ptp(vertices[:, LON]) > 180:
        edge = f"an edge of {what}"
        vertices, lengths, owners = _with_poles_enclosed(vertices, lengths, owners, edge)
        written = vertices[:, LON].copy()
        across_seam(vertices, lengths, True, edge)
        holes_into_place(vertices, lengths, owners, written)
    return Polygons(kind, vertices.tobytes(), lengths.tobytes(), owners.tobytes())


def _with_poles_enclosed(
    vertices: Floats, lengths: Counts, owners: Counts, what: str
) -> tuple[Floats, Counts, Counts]:
    """Redraws each part that has a ring around a pole, so that it runs along that pole."""
    starts = lengths.cumsum() - lengths
    east, west = (end.reduceat(vertices[:, LON], starts) for end in (np.maximum, np.minimum))
    polar = {
        owners.item(ring)
        for ring in np.flatnonzero(east - west > 180)
        if goes_round(vertices[starts[ring] :][: lengths[ring]], what)
    }
    if not polar:
        return vertices, lengths, owners
    parts: dict[int, list[Floats]] = {}
    for owner, ring in zip(owners.tolist(), np.split(vertices, starts[1:]), strict=True):
        parts.setdefault(owner, []).append(ring)
    for owner in polar:
        closed = [np.vstack([ring, ring[:1]])[:, ::-1] for ring in parts[owner]]
        for ring in closed:
            ring[:, X] += 360 * np.round((np.unwrap(ring[:, X], period=360) - ring[:, X]) / 360)
        parts[owner] = [np.array(ring)[:, ::-1] for part in around_a_pole(closed) for ring in part]
        if not parts[owner]:
            raise BadRequest(f"{what} is in a polygon around a pole that its holes wholly cover")
    rings = list(chain.from_iterable(parts.values()))
    owners = np.repeat(np.array(list(parts), np.int32), list(map(len, parts.values())))
    return np.concatenate(rings), np.array(list(map(len, rings)), np.int32), owners
