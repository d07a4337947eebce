"""Sets of keys, written as few requests that cover exactly those keys."""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from itertools import compress
from math import prod
from typing import Any, NamedTuple

import numpy as np

from cubelake.errors import Missing
from cubelake.model.arrays import Ints, distinct, stride_starts
from cubelake.model.calendars import dates_of
from cubelake.model.moments import TIME_AXES
from cubelake.query.limits import MAX_VALUES
from cubelake.query.parse.spelling import axis_text
from cubelake.query.selection import ALL, stride_text

_LONGEST_LIST = MAX_VALUES // 2  # values, so that an entry is never too long to be a request
_SHORTEST_RANGE = 3


class TimeBox(NamedTuple):
    """A cross product on the time axes."""

    key: dict[str, str]
    moments: int | None  # None if an axis is `all`

    def times(self, variables: int) -> int | None:
        return None if self.moments is None else self.moments * variables


def boxes(columns: dict[str, Ints]) -> list[TimeBox]:
    """Cover distinct points, given as a column for each axis and sorted by them in turn."""
    return [box for product in _products(columns) for box in spell_product(product)]


def _products(columns: dict[str, Ints]) -> Iterator[dict[str, Ints]]:
    if len(columns) < 2:
        yield columns
        return
    # Cutting along the axis with the fewest values gives the fewest pieces.
    values = {name: distinct(column) for name, column in columns.items()}
    cut = min(values, key=lambda name: len(values[name]))
    order = np.argsort(columns[cut], kind="stable")
    names = [name for name in columns if name != cut]
    rest = np.stack([columns[name][order] for name in names])
    starts = np.searchsorted(columns[cut][order], values[cut][1:])
    alike: dict[bytes, list[int]] = defaultdict(list)
    for value, piece in zip(values[cut].tolist(), np.split(rest, starts, axis=1), strict=True):
        alike[piece.tobytes()].append(value)
    for packed, shared in alike.items():
        piece = np.frombuffer(packed, np.int64).reshape(len(names), -1)
        for product in _products(dict(zip(names, piece, strict=True))):
            yield product | {cut: np.array(shared)}


def spell_product(product: dict[str, Ints]) -> list[TimeBox]:
    spelled = [TimeBox({}, 1)]
    for name in TIME_AXES:
        if name in product:
            lists = list(_spell_lists(name, product[name]))
            spelled = [
                TimeBox(box.key | {name: text}, (box.moments or 0) * count)
                for box in spelled
                for text, count in lists
            ]
    return spelled


def _spell_lists(axis: str, values: Ints) -> Iterator[tuple[str, int]]:
    starts = stride_starts(values)
    counts = np.diff(starts, append=len(values))
    words = np.cumsum(np.where(counts < _SHORTEST_RANGE, counts, 5))
    cuts = starts[np.flatnonzero(np.diff(words // _LONGEST_LIST)) + 1]
    for piece in np.split(values, cuts):
        yield _spell_list(axis, piece), len(piece)


def _spell_list(axis: str, values: Ints) -> str:
    """Ascending values. Ranges always have `by`, so that their meaning rests on no cadence."""
    starts = stride_starts(values)
    counts = np.diff(starts, append=len(values))
    ranged = counts >= _SHORTEST_RANGE
    firsts = starts[ranged]
    shown = ~np.repeat(ranged, counts)
    shown[firsts] = True
    words = _labels(axis, values[shown])
    lasts = _labels(axis, values[firsts + counts[ranged] - 1])
    strides = (values[firsts + 1] - values[firsts]).tolist()
    by = {stride: stride_text(axis, stride) for stride in set(strides)}
    places = (np.cumsum(shown)[firsts] - 1).tolist()
    for place, last, stride in zip(places, lasts, strides, strict=True):
        words[place] += f"/to/{last}/by/{by[stride]}"
    return "/".join(words)


def _labels(axis: str, values: Ints) -> list[str]:
    if axis in ("time", "step"):
        return [axis_text(axis, value) for value in values.tolist()]
    if axis != "date":
        return list(map(str, values.tolist()))
    year, month, day = dates_of(values)
    digits = year * 10000 + month * 100 + day
    return [str(number).zfill(8) for number in digits.tolist()]


def key_products(columns: Mapping[str, Sequence[Any]]) -> Iterator[tuple[dict[str, str], int]]:
    """Cover distinct variables, given as a column for each key. Also says how many each covers."""
    values = {name: list(dict.fromkeys(column)) for name, column in columns.items()}
    count = max(map(len, columns.values()), default=1)
    if prod(map(len, values.values())) == count:
        yield {name: _join(name, own) for name, own in values.items()}, count
        return
    varying = (name for name, own in values.items() if len(own) > 1)
    cut = min(varying, key=lambda name: len(values[name]))
    for value in values[cut]:
        chosen = list(map(value.__eq__, columns[cut]))
        yield from key_products({k: list(compress(own, chosen)) for k, own in columns.items()})


def merge_missing(entries: list[Missing]) -> list[Missing]:
    """Join entries that differ in one key other than time, until none do."""
    if len(entries) < 2:
        return entries
    kinds: dict[tuple[object, ...], list[Missing]] = defaultdict(list)
    for entry in entries:
        kinds[entry.reason, entry.site, entry.count is None, frozenset(entry.key)].append(entry)
    return [merged for kind in kinds.values() for merged in _merge_alike(kind)]


def _merge_alike(entries: list[Missing]) -> Iterator[Missing]:
    model = entries[0]
    spread = {name: len({entry.key[name] for entry in entries}) for name in model.key}
    names = sorted((name for name in spread if spread[name] > 1), key=lambda name: -spread[name])
    rows = {tuple([entry.key[name] for name in names]): entry.count or 0 for entry in entries}
    for at, name in enumerate(names):
        if name in TIME_AXES:
            continue
        groups: dict[tuple[str, ...], dict[str, int]] = defaultdict(dict)
        for row, count in rows.items():
            groups[row[:at] + row[at + 1 :]][row[at]] = count
        rows = {
            (*rest[:at], _join(name, list(counts)), *rest[at:]): sum(counts.values())
            for rest, counts in groups.items()
        }
    for row, count in rows.items():
        key = model.key | dict(zip(names, row, strict=True))
        yield Missing(key, model.reason, None if model.count is None else count, model.site)


def _join(name: str, values: list[str]) -> str:
    if len(values) == 1 or ALL in values:
        return values[0] if len(values) == 1 else ALL
    plain = all(v.isascii() and v.isdigit() and len(v) < 16 and v == str(int(v)) for v in values)
    if not plain:
        return "/".join(sorted(values))
    numbers = np.array(sorted(map(int, values)))
    # Parameter ids that happen to be evenly spaced are no range to a reader.
    return "/".join(map(str, numbers)) if name == "param" else _spell_list(name, numbers)
