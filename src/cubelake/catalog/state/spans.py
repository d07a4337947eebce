"""Finds the streams that reach into some times, without running Python for each of the others.

Every backfill or restart that goes back in time can open a stream, so one simulation may have
thousands. Their first and last moments are therefore also kept in arrays.
"""

import copy
import itertools
import math
from collections.abc import Container, Iterable, Iterator, Sequence

import numpy as np

from cubelake.catalog.state.stream import Stream
from cubelake.model.arrays import Ints
from cubelake.runs.orders import OrderName

Bound = tuple[float, float]  # a moment, or one with an infinite part
ALL_TIME = (-math.inf, -math.inf), (math.inf, math.inf)
FEW = 8  # streams, which are quicker to go through one by one

# How much of a stream is hidden. A buried one is hidden whole, and a later such stream has the
# same steps, so reads need not look at it even to say why a field is missing.
HIDDEN, BURIED, SUPERSEDED, TERMINATED = 1, 2, 4, 8
AMENDED = 16  # Any of its fields was ever hidden.


_COLUMNS = "begins", "ends", "flags", "kinds", "shapes", "changed", "live_bytes"


class Spans:
    """A slot for each stream of the site."""

    def __init__(self) -> None:
        self.slots: dict[str, int] = {}
        self.streams: list[Stream | None] = []
        self.begins, self.ends = np.zeros(64, complex), np.zeros(64, complex)
        self.flags = np.zeros(64, np.uint8)
        self.kinds = np.zeros(64, np.int64)  # equal for streams of the same variables
        self.shapes = np.zeros(64, np.int64)  # likewise, if those all have every step
        self.changed, self.live_bytes = np.zeros(64, np.int64), np.zeros(64, np.int64)
        self._latest_hidden: dict[tuple[object, ...], int] = {}

    def slot_of(self, stream: Stream) -> int:
        if (slot := self.slots.setdefault(stream.name, len(self.streams))) == len(self.streams):
            self.streams.append(stream)
            if slot == len(self.flags):
                for column in _COLUMNS:
                    setattr(self, column, np.tile(getattr(self, column), 2))
        return slot

    def note(self, stream: Stream) -> None:
        """Takes up a change of the stream."""
        slot, flags = self.slot_of(stream), TERMINATED * stream.terminated
        flags |= AMENDED * bool(stream.hidings)
        self.begins[slot], self.ends[slot] = complex(*stream.begins), complex(*stream.ends)
        self.kinds[slot] = kind = hash(stream.schema.variables.tobytes())
        shape = kind if len(stream.tracks) == 1 else ~slot
        self.shapes[slot], self.changed[slot] = shape, stream.changed
        self.live_bytes[slot] = stream.live_bytes
        if _is_hidden(stream):
            flags |= HIDDEN | SUPERSEDED * _is_hidden(stream.without_withdrawals())
            steps = stream.source, stream.stretches, stream.last, shape
            earlier = self._latest_hidden.get(steps, slot)
            self.flags[earlier] |= BURIED * (self.flags[earlier] & HIDDEN)
            self._latest_hidden[steps] = slot
        self.flags[slot] = flags

    def taken(self, slots: Ints) -> "Spans":
        """A copy of these slots' arrays, in which each has its place among them as its slot."""
        spans = Spans()
        for column in _COLUMNS:
            setattr(spans, column, getattr(self, column)[slots])
        return spans

    def forget(self, names: Iterable[str]) -> None:
        for name in names:
            self.streams[self.slots.pop(name)] = None
        kept = self._latest_hidden.items()
        self._latest_hidden = {steps: slot for steps, slot in kept if self.streams[slot]}


def _is_hidden(stream: Stream) -> bool:
    ends_hidden = stream.is_hidden(None, stream.last)
    return ends_hidden and not len(stream.unhidden(None, stream.all_steps()))


class Streams(Sequence[Stream]):
    """Some streams, such as all those of a variable. Which ones never changes."""

    __slots__ = "_slots", "_spans", "_streams", "sources"

    def __init__(self, streams: Iterable[Stream] = (), spans: Spans | None = None) -> None:
        """Without `spans` they may be copies, and are gone through one by one."""
        self._streams, self._spans = tuple(streams), spans
        self._slots = np.array([*map(spans.slot_of, self._streams)] if spans else [], np.int64)
        self.sources = frozenset(stream.source for stream in self._streams)  # their simulations

    def __len__(self) -> int:
        return len(self._streams)

    def __iter__(self) -> Iterator[Stream]:
        return iter(self._streams)

    def __getitem__(self, place):  # type: ignore[no-untyped-def]
        return self._streams[place]

    def plus(self, streams: Iterable[Stream], spans: Spans) -> "Streams":
        both = Streams(streams, spans)
        both._streams, both.sources = self._streams + both._streams, self.sources | both.sources
        both._slots = np.concatenate([self._slots, both._slots])
        return both

    def as_of(
        self, entry: int, orders: Container[OrderName | None] = (), *, kept: bool = False
    ) -> "Streams":
        """As they were after that entry. Only those that have changed since are visited.

        The result is only for reading steps, and its `sources` may include later simulations.
        """
        if self._spans is None or len(self) <= FEW:
            each = (one.as_of(entry, orders, kept=kept) for one in self._streams)
            return Streams(one for one in each if one.last)
        spans, streams = self._spans.taken(self._slots), list(self._streams)
        is_unchanged, begun = spans.changed <= entry, np.ones(len(self), bool)
        for at in np.flatnonzero(~is_unchanged).tolist():
            if spans.flags[at] & HIDDEN:  # The last stream that it buried may be needed.
                duplicates = (spans.begins == spans.begins[at]) & (spans.ends == spans.ends[at])
                duplicates &= is_unchanged & (spans.shapes == spans.shapes[at])
                spans.flags[np.flatnonzero(duplicates)[-1:]] &= ~np.uint8(BURIED)
            streams[at] = then = streams[at].as_of(entry, orders, kept=kept)
            begun[at], spans.ends[at] = then.last > 0, complex(*then.ends)
            spans.flags[at] &= TERMINATED
        earlier = copy.copy(self)
        earlier._streams = tuple(itertools.compress(streams, begun.tolist()))
        earlier._spans, earlier._slots = spans.taken(np.flatnonzero(begun)), np.arange(begun.sum())
        return earlier

    def of_sources(self, names: Iterable[str]) -> "Streams":
        """Those that belong to these simulations."""
        if (kept := frozenset(names)) >= self.sources:
            return self
        return Streams((one for one in self._streams if one.source in kept), self._spans)

    @property
    def any_terminated(self) -> bool:
        if self._spans is None or len(self) <= FEW:
            return any(stream.terminated for stream in self._streams)
        return bool((self._spans.flags[self._slots] & TERMINATED).any())

    @property
    def any_amended(self) -> bool:
        if self._spans is None or len(self) <= FEW:
            return any(stream.hidings for stream in self._streams)
        return bool((self._spans.flags[self._slots] & AMENDED).any())

    @property
    def last_changed(self) -> int:
        """The last entry that touched any of them."""
        if self._spans is None or len(self) <= FEW:
            return max((stream.changed for stream in self._streams), default=0)
        return int(self._spans.changed[self._slots].max())

    @property
    def last_base(self) -> int:
        """The latest that any of them reaches, even with a hidden step."""
        if self._spans is None or len(self) <= FEW:
            return max(stream.ends[0] for stream in self._streams)
        return int(self._spans.ends[self._slots].real.max())

    @property
    def live_bytes(self) -> int:
        if self._spans is None or len(self) <= FEW:
            return sum(stream.live_bytes for stream in self._streams)
        return int(self._spans.live_bytes[self._slots].sum())

    def earliest_first(self) -> Iterator[Stream]:
        """Those that begin first come first. Streams in which all is hidden may be left out."""
        if self._spans is None or len(self) <= FEW:
            return iter(sorted(self._streams, key=lambda one: one.begins))
        places = self._places(self._spans, *ALL_TIME, HIDDEN)
        return self._by_rank(places, -self._spans.begins[self._slots[places]])

    def of_each_kind(self) -> list[Stream]:
        """At least one stream for each set of variables that any of them has."""
        if self._spans is None or len(self) <= FEW:
            return list(self._streams)
        kinds = self._spans.kinds[self._slots]
        places = [0] if (kinds == kinds[0]).all() else np.unique(kinds, return_index=True)[1]
        return [self._streams[place] for place in places]

    def reaching(self, first: Bound, last: Bound, without: int = BURIED) -> list[Stream]:
        """Those that begin by `last` and end from `first` on.

        Streams with a flag of `without` may be left out.
        """
        if self._spans is None or len(self) <= FEW:
            return [one for one in self._streams if one.begins <= last and first <= one.ends]
        return [
            self._streams[at] for at in self._places(self._spans, first, last, without).tolist()
        ]

    def reaches(self, first: Bound, last: Bound) -> bool:
        """Whether any of them does, however much of it is hidden."""
        if self._spans is None or len(self) <= FEW:
            return bool(self.reaching(first, last))
        return bool(len(self._places(self._spans, first, last, 0)))

    def latest_first(self, first: Bound, last: Bound, without: int = HIDDEN) -> Iterator[Stream]:
        """As `reaching`, but those that end last come first, and each is found only if wanted."""
        if self._spans is None or len(self) <= FEW:
            yield from sorted(self.reaching(first, last), key=lambda one: one.ends, reverse=True)
            return
        places = self._places(self._spans, first, last, without)
        yield from self._by_rank(places, self._spans.ends[self._slots[places]])

    def ending_before(self, moment: Bound) -> Iterator[Stream]:
        """Those that could take a step at that moment, the latest first."""
        if self._spans is None or len(self) <= FEW:
            earlier = (one for one in self._streams if one.ends < moment)
            return iter(sorted(earlier, key=lambda one: (one.ends, one.born), reverse=True))
        places = np.flatnonzero(self._spans.ends[self._slots] < complex(*moment))
        return self._by_rank(places, self._spans.ends[self._slots[places]])

    def _places(self, spans: Spans, first: Bound, last: Bound, without: int) -> Ints:
        places = np.flatnonzero(spans.flags[self._slots] & without == 0)
        slots = self._slots[places]
        # Bases alone rule out most, and are far quicker to compare.
        near = (spans.begins.real[slots] <= last[0]) & (spans.ends.real[slots] >= first[0])
        places, slots = places[near], slots[near]
        return places[
            (spans.begins[slots] <= complex(*last)) & (spans.ends[slots] >= complex(*first))
        ]

    def _by_rank(self, places: Ints, ranks: np.ndarray) -> Iterator[Stream]:
        """The highest come first."""
        if len(places):  # The first is usually enough, and needs no sorting.
            yield self._streams[places[highest := ranks.argmax()]]
            order = np.argsort(ranks)[::-1]
            yield from map(self._streams.__getitem__, places[order[order != highest]])


NO_STREAMS = Streams()
