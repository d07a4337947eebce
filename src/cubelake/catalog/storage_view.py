"""The half of the catalog's view that says where bytes lie: volumes, disks and unfinished steps."""

import itertools
import math
from collections.abc import Collection, Iterable, Iterator, Mapping, Set
from operator import attrgetter
from typing import Any

import numpy as np
from numpy.typing import NDArray

from cubelake.catalog.rules import forgetting
from cubelake.catalog.state.extents import IN_VOLUME
from cubelake.catalog.state.indexed import Choice, State
from cubelake.catalog.state.rescued import Overdue
from cubelake.catalog.state.rows import Span, Staged, Volume, Writer
from cubelake.catalog.state.stream import EXPIRED
from cubelake.membership.clocks import ClockNote
from cubelake.membership.register import Enrolled
from cubelake.model.arrays import Flags, Ints
from cubelake.model.slices import COUNT
from cubelake.node.calls import HistoryMark, Vitals

SAMPLED_VOLUMES = 1000  # Of more, a sample tells what share has expired.


def from_tables(name: str) -> Any:
    """Returns a view's read-only attribute for one of the catalog's tables."""
    return property(attrgetter(f"_tables.{name}"))


def from_state(name: str) -> Any:
    """Likewise for one of its indexes."""
    return property(attrgetter(f"_state.{name}"))


class StorageView:
    """It follows the log: what it gives may change at the caller's next `await`."""

    generation: int = from_state("generation")
    # The index of the last entry.
    index: int = from_state("index")
    format: int = from_tables("format")
    lake: str = from_tables("lake")
    site: str = from_tables("site")
    # The enrolled disks, by serial.
    disks: Mapping[str, Enrolled] = from_tables("disks")
    draining: Set[str] = from_tables("draining")
    removed: Set[str] = from_tables("removed")
    # The nodes that an earlier release has left out of the log.
    retired: Set[str] = from_tables("retired")
    written_off: frozenset[str] = from_tables("written_off")
    # The nodes that the catalog names to hold its log. None are named before format 5.
    log_holders: tuple[str, ...] = from_tables("log_holders")
    overdue: Overdue | None = from_tables("overdue")
    clock: ClockNote | None = from_tables("clock")
    volumes: Mapping[int, Volume] = from_tables("volumes")
    next_volume: int = from_tables("next_volume")
    open_volumes: Set[int] = from_state("open_volumes")
    opened_by: Mapping[Writer, Set[int]] = from_state("opened_by")
    # The volumes on each disk. Empty for a disk that the catalog does not know.
    volumes_on: Mapping[str, Set[int]] = from_state("volumes_on")
    # The unsealed volumes, by the number of disks that they are on.
    by_holders: Mapping[int, Set[int]] = from_state("by_holders")
    # The volumes that have copies.
    unsealed: Collection[int] = from_state("unsealed")
    # The stripes of each family, which is the lowest variable of their volumes.
    stripes_of: Mapping[int, Set[int]] = from_state("stripes_of")
    staged: Mapping[str, Staged] = from_tables("staged")

    def __init__(self, state: State) -> None:
        self._state, self._tables = state, state.tables

    @property
    def predates_format_5(self) -> bool:
        """Whether any of its fields may have been saved in an earlier format."""
        return bool(self._tables.format_before)

    @property
    def awaits_eras(self) -> bool:
        """Whether a disk may lack an era only because it is from an older release."""
        return self._tables.awaits_eras or self.format < 6

    @property
    def history(self) -> HistoryMark:
        """What disks note, to be told from those of a copy of the lake."""
        return self._state.mark()

    def disowns(self, vitals: Vitals) -> bool:
        return self._state.disowns(vitals)

    def holdings(self, disk: str) -> int:
        return self._state.holdings(disk)

    def contents(self, number: int) -> tuple[Ints, Ints]:
        """The slices of a volume that must be kept, and those that have expired."""
        return self._state.contents(number)

    def needed_in(self, number: int) -> Ints:
        """The slices whose loss counts. A released field stays with its step, but is never read."""
        return self._state.contents(number, released=False)[0]

    def chosen_in(self, number: int, choice: Choice) -> Ints:
        """Returns the chosen slices, of those that are needed and belong to a saved step."""
        return self._state.contents(number, staged=False, released=False, only=choice)[0]

    def count_released(self, number: int) -> int:
        kept, needed = self.contents(number)[0], self.needed_in(number)
        return int(kept[:, COUNT].sum() - needed[:, COUNT].sum())

    def discarded_in(self, number: int) -> Ints:
        return self._state.discarded_in(number)

    def staged_in(self, number: int) -> Ints:
        return self._state.staged_in(number)

    def mean_field_bytes(self, number: int) -> int:
        """Of a volume that is not empty. Its own counts leave out the parts that still wait."""
        volume, staged = self._tables.volumes[number], self._state.staged_fields()
        waiting = staged["size"][staged["volume"] == number]
        return (volume.bytes + int(waiting.sum())) // (volume.fields + len(waiting))

    def staging(self) -> set[int]:
        """The volumes that hold parts of unfinished steps."""
        return set(self._state.staged_fields()["volume"].tolist())

    def unsealed_bytes(self) -> int:
        """About how many bytes of GRIB that has not expired are in volumes that have copies."""
        volumes = [self._tables.volumes[number] for number in self.unsealed]
        sample = volumes[:: len(volumes) // SAMPLED_VOLUMES + 1]
        live = sum(volume.bytes * self._live_share(volume) for volume in sample)
        share = live / max(1, sum(volume.bytes for volume in sample))
        return round(share * sum(volume.bytes for volume in volumes))

    def _live_share(self, volume: Volume) -> float:
        """Of the steps that may have a field in the volume."""
        steps = sum(last + 1 - first for _, first, last in volume.spans)
        live = sum(np.count_nonzero(self._expiries(span) != EXPIRED) for span in volume.spans)
        return int(live) / max(1, steps)

    def _expiries(self, span: Span) -> NDArray[np.float64]:
        """Of its steps, leaving out those before the stream's first live one."""
        name, first, last = span
        stream = self._tables.streams[name]
        start, stop = max(0, first - stream.first_kept), max(0, last + 1 - stream.first_kept)
        return stream.expiry_array()[start:stop]

    def empty_stripes(self) -> list[int]:
        """The stripes that no volume is in any more, or yet."""
        return sorted(self._state.empty_stripes)

    def first_variable(self, number: int) -> int:
        """The lowest variable that has a field in the volume."""
        lowest = []
        for name, first, last in self._tables.volumes[number].spans:
            stream = self._tables.streams[name]
            extents, tracks = stream.extents_around(first, last)
            own = np.isin(stream.schema.tracks, tracks[extents[:, IN_VOLUME] == number])
            lowest += stream.schema.variables[own][:1].tolist()
        return int(min(lowest, default=0))

    def last_expiry(self, number: int) -> float:
        """The latest expiry of any step that may have a field in the volume."""
        spans = self._tables.volumes[number].spans
        return max((float(self._expiries(span).max(initial=0)) for span in spans), default=0.0)

    def first_expiry(self, number: int) -> float:
        """From when on a copy of the volume, or a shard of the stripe, holds an expired field.

        A copy can free those that have expired so far, and a shard cannot.
        """
        volume = self._tables.volumes[number]
        if volume.stripe:
            is_whole = all(n and not len(self.contents(n)[1]) for n in volume.stripe.volumes)
            return min(map(self.first_expiry, volume.stripe.volumes)) if is_whole else EXPIRED
        expiries = np.concatenate([np.zeros(0), *map(self._expiries, volume.spans)])
        return float(expiries[expiries != EXPIRED].min(initial=np.inf))

    def is_spent(self, volume: Volume) -> bool:
        """A quick test: it is closed, and each of its streams has expired past its last step."""
        streams = self._tables.streams
        return not volume.writer and all(
            last < streams[name].first_kept for name, _, last in volume.spans
        )

    def shrunk_since(self, index: int) -> list[int]:
        """The volumes in which that entry, or a later one, left space to free."""
        shrunk = self._state.shrunk
        return [*itertools.takewhile(lambda number: shrunk[number] >= index, reversed(shrunk))]

    def missing_copies(self, up: set[str], copies: int) -> int:
        """How many copies and shards the site lacks, if only these disks count.

        A stripe also lacks any parity that `copies` has come to ask for since it was sealed.
        """
        missing = len(self.unsealed) * copies + self._state.shard_count
        missing += sum(
            max(0, copies - 1 - parity) * n for parity, n in self._state.by_parity.items()
        )
        missing -= sum(len(self.volumes_on[disk]) for disk in up)
        for count, numbers in self.by_holders.items():
            for number in numbers if count > copies else ():  # A surplus makes up for no other.
                missing += max(0, len(up.intersection(self.volumes[number].disks)) - copies)
        return missing

    def least_parity(self) -> int | None:
        """Of any stripe that holds a volume."""
        return min(+self._state.by_parity, default=None)

    def most_shards_on(self, disks: Iterable[str]) -> int:
        """Of any stripe that has a shard on these disks."""
        volumes = (self.volumes[number] for disk in disks for number in self.volumes_on[disk])
        return max((len(one.disks) for one in volumes if one.stripe), default=0)

    def estimate_bytes(self, slices: Ints) -> int:
        """The GRIB in these fields, taking each at its volume's mean size."""
        return round(self._state.whereabouts.bytes_in(slices))

    def into_stripes(self, slices: Ints, *, despite_copies: bool = False) -> Ints:
        """The same fields, at their addresses in stripes."""
        return self._state.whereabouts.into_stripes(slices, despite_copies=despite_copies)

    def are_sealed(self, volumes: Ints) -> Flags:
        return self._state.whereabouts.of(volumes)["stripe"] != 0

    def volumes_with_expired_steps(self) -> Iterator[list[int]]:
        """Yields one stream's volumes at a time, so that the caller can pause."""
        for stream in list(self._tables.streams.values()):
            yield sorted(stream.volumes_with_expired_steps())
        yield sorted(self._tables.given_up)

    def expiries_due(self, now: float) -> list[float]:
        """The first expiry of each stream that has one due, ascending."""
        return [when for when, _ in self._state.live_streams.up_to(now) if when < math.inf]

    def due_to_be_forgotten(self, live_elsewhere: Set[str]) -> list[str]:
        return forgetting.due(self._state, live_elsewhere)
