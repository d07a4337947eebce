"""Joins streams end to end, so that thousands of forecast starts are cut and judged as one series.

A chain is a Stream that only a plan knows. Streams with a past to tell stay as they are.
"""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterable, Iterator
from functools import lru_cache
from itertools import compress
from operator import attrgetter, not_

import numpy as np

from cubelake.catalog.state.extents import AT, EXTENT, FIRST, LENGTH, SPACING
from cubelake.catalog.state.schema import Schema
from cubelake.catalog.state.spans import Bound, Streams
from cubelake.catalog.state.stream import EXPIRED, STRETCH, STRETCH_ROW, Stream
from cubelake.model.arrays import Ints
from cubelake.model.run_names import EACH_START, run_name
from cubelake.model.slices import table_of

FEWEST_LINKS = 8  # Fewer streams are quicker to cut one by one.
MOST_STEPS = 1 << 18  # in a chain, which is cut without a pause
_LIVE = np.float64(np.inf).tobytes()
_NAME, _LAST, _BEGINS, _ENDS = map(attrgetter, ("name", "last", "begins", "ends"))
Ends = tuple[Bound, Bound]


def announced_name(stream: Stream) -> str:
    """The starts of a forecast share one, since their own names follow from their moments."""
    source, (base, _), names = stream.source, stream.begins, stream.default_names
    is_start = base == stream.ends[0] and names and source == run_name(names[0], base)
    return names[0] + EACH_START if is_start else source


def chained(
    streams: Streams, ends: Ends, variables: Iterable[int], leads: tuple[int, int] | None, most: int
) -> tuple[list[Stream], dict[str, list[str]]]:
    """Between the ends: chains, the streams that are in none, and the names of each chain's links.

    A chain has at most so many steps, and only the tracks of these variables. It may lack steps
    outside `leads`.
    """
    if len(near := streams.reaching(*ends)) < FEWEST_LINKS:
        return near, {}
    chains, links, linked = [], {}, []
    for name, row, names in _known(streams, streams.last_changed, min(most, MOST_STEPS)).rows(
        *ends
    ):
        own = slice(bisect_left(row, ends[0], key=_ENDS), bisect_right(row, ends[1], key=_BEGINS))
        if own.stop - own.start >= FEWEST_LINKS:
            tracks = {place.track for place in map(row[0].schema.column_of, variables) if place}
            linked += names[own]
            if chain := _joined(row[own], name, tracks, leads):
                chains.append(chain)
                links[chain.name] = names[own]
    is_linked = set(linked).__contains__
    return chains + list(compress(near, map(not_, map(is_linked, map(_NAME, near))))), links


class _KnownRows:
    """Which streams follow each other, at the dates that have been asked for."""

    def __init__(self, streams: Streams, changed: int, most_steps: int) -> None:
        self._streams, self._most_steps = streams, most_steps
        self._ends: Ends | None = None
        self._rows: list[tuple[str, list[Stream], list[str]]] = []

    def rows(self, first: Bound, last: Bound) -> list[tuple[str, list[Stream], list[str]]]:
        """Each with the name that it is announced under, and its streams' own."""
        if (known := self._ends) and first <= known[1] and known[0] <= last:
            first, last = min(first, known[0]), max(last, known[1])
        if (first, last) != known:
            alike = defaultdict[tuple[str, Schema], list[Stream]](list)
            for one in sorted(_without_a_past(self._streams.reaching(first, last)), key=_BEGINS):
                alike[announced_name(one), one.schema].append(one)
            rows = (
                (n, row) for (n, _), own in alike.items() for row in _rows(own, self._most_steps)
            )
            self._ends = first, last
            self._rows = [(name, row, list(map(_NAME, row))) for name, row in rows]
        return self._rows


_known = lru_cache(8)(_KnownRows)  # until any of the streams has changed


def _without_a_past(streams: list[Stream]) -> Iterator[Stream]:
    """Those of which no field has ever been hidden or left over, and no step has expired."""
    plain = [s for s in streams if s.first_kept == 1 <= s.last and not (s.hidings or s.leftovers)]
    expiries = list(map(attrgetter("expiries"), plain))
    expired = np.flatnonzero(np.frombuffer(b"".join(expiries), "<f8") == EXPIRED)
    is_live = np.ones(len(plain), bool)
    is_live[(_counts(expiries, 8).cumsum()).searchsorted(expired, "right")] = False
    return compress(plain, is_live.tolist())


def _rows(streams: list[Stream], most_steps: int) -> Iterator[list[Stream]]:
    """In a row, each stream begins after the one before has ended. One that overlaps is in none."""
    row, steps = streams[:1], streams[0].last
    for stream in streams[1:]:
        if stream.begins > row[-1].ends:
            if steps + stream.last > most_steps:
                yield row
                row, steps = [], 0
            row.append(stream)
            steps += stream.last
    yield row


def _joined(
    row: list[Stream], name: str, tracks: set[int], leads: tuple[int, int] | None
) -> Stream | None:
    packed = list(map(attrgetter("stretches"), row))
    stretches = np.frombuffer(b"".join(packed), STRETCH_ROW).copy()
    owner = np.arange(len(row)).repeat(_counts(packed, STRETCH.size))
    ends = np.fromiter(map(_LAST, row), np.int64, len(row)) + 1
    # A snapshot's stream may have stretches and extents beyond its last step.
    firsts, following = stretches["first"], np.append(stretches["first"][1:], 1)
    counts = (np.where(following > 1, following, ends[owner]).clip(max=ends[owner]) - firsts).clip(
        0
    )
    starts, stops = (
        _steps_within(stretches, counts, owner, leads) if leads else (ends * 0 + 1, ends)
    )
    shifts = (stops - starts).cumsum() - stops + 1  # from each stream's sequences to the chain's
    if not (last := int((stops - starts).sum())):
        return None
    skipped = (starts[owner] - firsts).clip(0)
    is_kept = skipped < np.minimum(counts, stops[owner] - firsts)
    stretches["base"] += skipped * stretches["base_stride"]
    stretches["lead"] += skipped * stretches["lead_stride"]
    stretches["first"] += skipped + shifts[owner]
    chain = Stream(f"{row[0].name}\nand on", last, schema=row[0].schema, simulation=name)
    chain.stretches, chain.expiries = stretches[is_kept].tobytes(), _LIVE * last
    chain.begins, chain.ends = chain.moment(1), chain.moment(last)
    chain.tracks = tuple(
        _joined_track([one.tracks[at] for one in row], starts, stops, shifts)
        if at in tracks
        else b""
        for at in range(max(tracks) + 1)
    )
    return chain


def _steps_within(
    stretches: np.ndarray, counts: Ints, owner: Ints, leads: tuple[int, int]
) -> tuple[Ints, Ints]:
    """For each stream, a range of sequences that holds all its steps with such a lead."""
    firsts, lead, stride = stretches["first"], stretches["lead"], stretches["lead_stride"]
    # A stretch whose lead falls is taken whole, and so is one with a single lead that fits.
    rises, is_whole = stride > 0, (stride < 0) | ((leads[0] <= lead) & (lead <= leads[1]))
    start = np.where(rises, -((lead - leads[0]) // stride.clip(1)), 0).clip(0, counts)
    stop = np.where(rises, (leads[1] - lead) // stride.clip(1) + 1, counts * is_whole)
    stop = stop.clip(0, counts)
    heads, has_any = np.flatnonzero(firsts == 1), start < stop
    stops = np.maximum.reduceat(np.where(has_any, firsts + stop, 1), heads)
    return np.minimum.reduceat(np.where(has_any, firsts + start, stops[owner]), heads), stops


def _joined_track(tracks: list[bytes], starts: Ints, stops: Ints, shifts: Ints) -> bytes:
    """Each one's extents in its steps [start, stop), shifted."""
    table = table_of(b"".join(tracks)).copy()
    owner = np.arange(len(tracks)).repeat(_counts(tracks, EXTENT.size))
    first, spacing = table[:, FIRST], table[:, SPACING]
    skipped = (-((first - starts[owner]) // spacing)).clip(0)
    table[:, LENGTH] = np.minimum(-((first - stops[owner]) // spacing), table[:, LENGTH]) - skipped
    table[:, FIRST] += skipped * spacing + shifts[owner]
    table[:, AT] += skipped
    table[table[:, LENGTH] == 1, SPACING] = 1
    return table[table[:, LENGTH] > 0].tobytes()


def _counts(packed: list[bytes], size: int) -> Ints:
    return np.fromiter(map(len, packed), np.int64, len(packed)) // size
