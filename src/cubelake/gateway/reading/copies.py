"""A result's part of runs that other sites have too: its versions, and the rows that need no read.

See journal/reading-copies-once.md.
"""

import functools
from collections.abc import Collection
from itertools import pairwise
from typing import NamedTuple

import msgspec
import numpy as np
import xxhash

from cubelake.catalog.state.stream import Stream
from cubelake.catalog.view import View
from cubelake.gateway.reading.calls import CopiedSeries, Nearer, TimeSpan
from cubelake.gateway.reading.planning.plan import Plan
from cubelake.model.arrays import Ints
from cubelake.model.moments import ROW, Moments, ends_of
from cubelake.model.run_names import simulation_name
from cubelake.model.slices import picked, rows_of, spans_of
from cubelake.runs.orders import Origin, code_of


class Copied(NamedTuple):
    series: dict[int, CopiedSeries]  # by their places in the result
    slices: dict[str, Ints]  # by grid, of the rows that are left to read


def copied_in(view: View, plan: Plan, nearer: Nearer, placed: Collection[str] = ()) -> Copied:
    """Each grid that is `placed` by a file keeps one row, so that the sites' cells are compared."""
    result, found = plan.site_result, {}
    alike: dict[object, CopiedSeries] = {}

    @functools.cache
    def links(source: str) -> list[Stream]:
        """None of them if one has been forgotten meanwhile."""
        found = list(filter(None, map(view.stream, names := plan.streams_in(source))))
        return found if len(found) == len(names) else []

    for place, (series, (number, name)) in enumerate(zip(result.series, plan.sources, strict=True)):
        if not (series.timeline and (streams := links(name))):
            continue
        variable, names = view.variable(number), streams[0].default_names
        run = names[0] if len(names) == 1 else simulation_name(variable)
        if run in nearer.spans:
            spans = (
                () if nearer.wanted and code_of(variable) in nearer.wanted else nearer.spans[run]
            )
            groups = (part for stream in streams for part in stream.versions.groups_of(number))
            kind = name, series.timeline, spans, *groups
            if kind not in alike:
                timeline = result.timelines[series.timeline]
                versions = _versions_in(streams, number, timeline)
                alike[kind] = CopiedSeries(versions, _rows_within(timeline, spans))
            found[place] = alike[kind]
    for grid in placed:
        on_it = (at for at in found if result.series[at].variable.key["gridspec"] == grid)
        if (first := next(on_it, None)) is not None and found[first].skipped is None:
            rest = np.arange(
                1, len(Moments.unpack(result.timelines[result.series[first].timeline]))
            )
            found[first] = CopiedSeries(found[first].versions, spans_of(rest) if len(rest) else b"")
    return Copied(found, _slices_left(plan, found))


def _versions_in(streams: list[Stream], variable: int, timeline: bytes) -> bytes:
    """Of a chain, or of one stream."""
    if len(streams) == 1:
        return _versions(streams[0], variable, timeline)
    moments = Moments.unpack(timeline)
    edges = moments.sortable().searchsorted([complex(*one.begins) for one in streams]).tolist()
    parts = [
        _versions(stream, variable, moments[start:stop].pack())
        for stream, (start, stop) in zip(streams, pairwise([*edges, len(moments)]), strict=True)
        if start < stop
    ]
    return b"".join(parts) if all(parts) else b""


def _versions(stream: Stream, variable: int, timeline: bytes) -> bytes:
    first, last = map(stream.first_from, ends_of(timeline))
    count = last + 1 - first
    has_every_step = sum(memoryview(timeline).cast("q")[::5]) == count
    if has_every_step and (rows := stream.versions.rows_between(variable, first, last)):
        return b"".join(
            ROW.pack(size, _code(origin), 0, *numbers) for size, origin, *numbers in rows
        )
    steps = np.arange(first, last + 1)
    steps = steps[
        stream.moments(steps).sortable().searchsorted(Moments.unpack(timeline).sortable())
    ]
    origins, numbers = np.zeros((2, len(steps)), np.int64)
    for origin, sequences, own in stream.versions_of(variable, steps):
        places = steps.searchsorted(sequences)
        origins[places], numbers[places] = _code(origin), own
    return Moments(origins, numbers).pack() if origins.all() else b""  # Format 4 has none.


@functools.lru_cache(4096)
def _code(origin: Origin) -> int:
    return xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(origin)) >> 2 | 1


def _rows_within(timeline: bytes, spans: tuple[TimeSpan, ...]) -> bytes | None:
    first, last = ends_of(timeline)
    if not (reaching := [(low, high) for low, high in spans if low <= last and first <= high]):
        return b""
    if any(low <= first and last <= high for low, high in reaching):
        return None
    times = Moments.unpack(timeline).sortable()
    inside = np.any(
        [(times >= complex(*low)) & (times <= complex(*high)) for low, high in reaching], 0
    )
    return None if inside.all() else spans_of(np.flatnonzero(inside))


def _slices_left(plan: Plan, copied: dict[int, CopiedSeries]) -> dict[str, Ints]:
    result = plan.site_result
    skipped = {place: own.skipped for place, own in copied.items() if own.skipped != b""}
    if not skipped:
        return plan.slices
    rows: dict[str, list[Ints]] = {}
    for place, series in enumerate(result.series):
        if series.timeline and (spans := skipped.get(place, b"")) is not None:
            count = len(Moments.unpack(result.timelines[series.timeline]))
            left = np.delete(np.arange(series.row, series.row + count), rows_of(spans))
            rows.setdefault(series.variable.key["gridspec"], []).append(left)
    return {grid: picked(plan.slices[grid], np.concatenate(own)) for grid, own in rows.items()}
