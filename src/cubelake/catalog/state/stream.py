"""One stream's steps and where their fields lie. Regular steps take almost no memory."""

import bisect
import copy
import math
import struct
from collections import defaultdict
from collections.abc import Container, Iterable, Iterator, Sequence
from operator import attrgetter

import msgspec
import numpy as np
from numpy.typing import NDArray

from cubelake.catalog.state import hiding_codes
from cubelake.catalog.state.extents import (
    EXTENT,
    FIRST,
    IN_COLUMN,
    IN_VOLUME,
    add_extent,
    around,
    begun_by,
    count_held,
    sequences_of,
    without_volume,
)
from cubelake.catalog.state.hiding_codes import (
    KINDS,
    SHOWN,
    Hiding,
    HidingCodes,
    Leftover,
    Ranges,
    Variables,
)
from cubelake.catalog.state.lifetimes import Lifetimes
from cubelake.catalog.state.repeats import NO_REPEATS, Repeats
from cubelake.catalog.state.schema import NO_TRACK, TRACK, Schema
from cubelake.catalog.state.versions import NO_VERSIONS, StreamVersions
from cubelake.model.arrays import Flags, Ints, changes
from cubelake.model.moments import Beat, Moment, Moments
from cubelake.model.slices import Address, table_of
from cubelake.runs.orders import OrderName, Origin, Version
from cubelake.runs.record import SentFields

# A stretch of evenly spaced steps, from the sequence `first` on: as an array, and one at a time.
STRETCH_ROW = np.dtype(
    [(n, "<i8") for n in ("first", "base", "lead", "base_stride", "lead_stride")]
)
STRETCH = struct.Struct("<5q")
EXPIRED_CHECKSUMS = 1024  # that a stream keeps, to compare with uploads from behind a cut
EXPIRED = 0.0
_ENTRY = attrgetter("entry")
SHORT_TRACK = 16 * EXTENT.size  # quicker to take whole than to search


SAVING = np.dtype([("first", "<i8"), ("entry", "<i8")])  # the first sequence that an entry saved
UPLOAD = np.dtype([("first", "<i4"), ("last", "<i4"), ("upload", "<u8")])  # the steps that it saved
ENDING = np.dtype([("first", "<i4"), ("last", "<i4"), ("at", "<f8")])  # steps that expired then

PART = np.dtype([("sequence", "<i4"), ("checksum", "<u4")])  # as in Append


class Stream(msgspec.Struct, array_like=True, gc=False, forbid_unknown_fields=True):
    """Variables that are written together share a track, and differ only by their column.

    A field's column is that of its extent plus that of its variable. Members are replaced and never
    changed in place, so a shallow copy is a snapshot.
    """

    name: str
    last: int = 0  # sequence
    begins: Moment = (0, 0)
    ends: Moment = (0, 0)
    stretches: bytes = b""
    first_kept: int = 1  # every earlier step has expired
    expiries: bytes = b""  # float64 for each step from `first_kept`
    next_expiry: float = math.inf
    schema: Schema = msgspec.field(default_factory=Schema.of)
    tracks: tuple[bytes, ...] = ()
    live_fields: int = 0
    live_bytes: int = 0
    key: dict[str, str] = {}  # what all its variables share
    axes: tuple[str, ...] = ()
    changed: int = 0  # the index of the last entry that touched it
    terminated: bool = False  # by a rescue, since later steps may have been saved and lost
    # The rest is kept only from format 2 on.
    simulation: str = ""  # its name; empty where that is the stream's own
    default_names: tuple[str, ...] = ()  # that its variables' keys give, without any run's time
    savings: bytes = b""  # SAVING rows, from the one that has `first_kept`
    born: int = 0  # the entry that began it
    expired_at: int = 0  # the last entry that expired any step
    hidings: tuple[Hiding, ...] = ()
    # From format 3 on. Before, they are drawn anew when a checkpoint is read.
    hiding_codes: HidingCodes = ()
    freed: dict[int, float] = {}  # by sequence, the expiry that a step had until it was freed
    copied: Ranges = ()  # the steps that `copy` brought from another site
    # From format 4 on.
    uploads: bytes = b""  # UPLOAD rows, from the first that has `first_kept`
    checksums: bytes = b""  # uint32 for each of its last steps, or 0. See Append.
    sizes: bytes = b""  # int64 bytes of GRIB for each of its last steps, or 0 if that is not known
    mirrored: tuple[tuple[Variables, Ranges], ...] = ()  # as in Append
    # Steps that were saved as in `Commit.unchecked`: the first, the last, and when that was saved.
    unchecked: tuple[tuple[int, int, float], ...] = ()
    resaved: dict[int, tuple[tuple[str, int], ...]] = {}  # by sequence, the new steps of Resaved
    parts: bytes = b""  # PART rows, from the first that has `first_kept`
    # From format 5 on.
    versions: StreamVersions = NO_VERSIONS
    kept_at: int = 0  # the last entry at which another site came to rely on any of its fields
    lifetimes: Lifetimes | None = None  # of the steps that have expired
    leftovers: tuple[Leftover, ...] = ()
    repeats: Repeats = NO_REPEATS
    senders: tuple[SentFields, ...] = ()  # from format 6 on: see runs/field_attempts.py
    held: Ranges = ()  # steps that do not expire for now. See rules/backlogs.py.
    unasked: dict[str, Ranges] = {}  # by site: the steps that were saved while it was silent
    endings: bytes = b""  # ENDING rows, for its latest expiries

    @property
    def source(self) -> str:
        """The name that users know it by."""
        return self.simulation or self.name

    def last_at(self, entry: int) -> int:
        """Its last sequence as of that entry. Expired steps count as saved long before."""
        if entry < self.born:
            return 0
        savings = np.frombuffer(self.savings, SAVING)
        later = savings[np.searchsorted(savings["entry"], entry, "right") :]
        return int(later["first"][0]) - 1 if len(later) else self.last

    def version(self, variable: int | None, sequence: int) -> Version:
        return self.versions.at(variable, sequence)

    def versions_of(
        self, variable: int | None, sequences: Ints
    ) -> Iterator[tuple[Origin, Ints, Ints]]:
        """Yields each origin of these fields, with its share of the steps and their numbers."""
        return self.versions.of(variable, sequences)

    def checksum(self, sequence: int) -> int:
        at = len(self.checksums) - 4 * (self.last + 1 - sequence)
        return struct.unpack_from("<I", self.checksums, at)[0] if at >= 0 else 0

    def has_part(self, sequence: int, checksum: int) -> bool:
        rows = np.frombuffer(self.parts, PART)
        return bool(checksum) and checksum in rows["checksum"][rows["sequence"] == sequence]

    def is_saved_by(self, upload: int, sequence: int) -> bool:
        rows = np.frombuffer(self.uploads, UPLOAD)
        start, stop = (
            rows["last"].searchsorted(sequence),
            rows["first"].searchsorted(sequence, "right"),
        )
        return upload in rows["upload"][start:stop].tolist()

    def has_from(self, upload: int, variable: int, sequence: int) -> bool:
        """Whether the field is among those that an upload saved or repeated in its step."""
        if self.is_saved_by(upload, sequence):
            return bool(self.address(variable, sequence))
        return variable in self.repeats.variables_of(upload, sequence)

    def as_of(
        self, entry: int, orders: Container[OrderName | None] = (), *, kept: bool = False
    ) -> "Stream":
        """A copy without the steps of later entries, or their hidings but for those `orders`.

        What has expired stays so, unless the snapshot is `kept`.
        """
        earlier = copy.copy(self)
        if self.hidings and self.hidings[-1].entry > entry:
            earlier.hidings, earlier.hiding_codes = (), ()
            count = self.count_hidings_by(entry)
            later = (one for one in self.hidings[count:] if one.order in orders)
            # Without the hidings in between, one may no longer leave its steps empty.
            ordered = tuple(msgspec.structs.replace(one, leaves=SHOWN) for one in later)
            earlier.hide(self.hidings[:count] + ordered)
        if (last := self.last_at(entry)) < self.last:
            earlier.last, earlier.ends = last, self.moment(max(last, 1))
            earlier.expiries = self.expiries[: 8 * max(last + 1 - self.first_kept, 0)]
        if kept and self.lifetimes and len(since := self.lifetimes.live_after(entry)):
            earlier.first_kept = first = min(self.first_kept, int(since.min()))
            expiries = np.append(np.full(self.first_kept - first, EXPIRED), earlier.expiry_array())
            expiries[since - first] = math.inf
            earlier.expiries = expiries[: earlier.last + 1 - first].tobytes()
        return earlier

    def without_withdrawals(self) -> "Stream":
        """A copy in which only superseded fields are hidden."""
        return msgspec.structs.replace(
            self, hiding_codes=hiding_codes.without_withdrawals(self.hiding_codes)
        )

    def hide(self, hidings: tuple[Hiding, ...]) -> None:
        self.hiding_codes = hiding_codes.drawn(self.hiding_codes, hidings, len(self.hidings))
        self.hidings += hidings

    def count_hidings_by(self, entry: int) -> int:
        return bisect.bisect_right(self.hidings, entry, key=_ENTRY)

    def hidings_made_by(self, entry: int) -> tuple[Hiding, ...]:
        return self.hidings[self.count_hidings_by(entry - 1) : self.count_hidings_by(entry)]

    def codes_at(self, variable: int | None, sequences: Ints) -> Ints:
        """What hides each of the variable's fields, or with None each whole step."""
        return hiding_codes.codes_at(self.hiding_codes, variable, sequences)

    def hidings_of(self, variable: int, sequences: Ints) -> tuple[list[Hiding], Ints]:
        """The hidings of these hidden fields, and each field's place among them."""
        codes, places = np.unique(self.codes_at(variable, sequences), return_inverse=True)
        return [self.hidings[code // KINDS - 1] for code in codes.tolist()], places

    def are_released(self, variables: Ints, sequences: Ints) -> Flags:
        """Of each pair of a variable and a step."""
        is_release = np.array([False, *(one.kind == "released" for one in self.hidings)])
        found = np.zeros(len(sequences), bool)
        for variable in np.unique(variables).tolist() if is_release.any() else ():
            own = variables == variable
            found[own] = is_release[self.codes_at(variable, sequences[own]) // KINDS]
        return found

    def in_code_arrays(self, variable: int) -> list[bool]:
        """Equal for variables whose fields have always been hidden together."""
        return [own is None or variable in own for own, _ in self.hiding_codes]

    def is_hidden(self, variable: int | None, sequence: int) -> bool:
        return bool(self.hiding_codes) and not len(self.unhidden(variable, np.array([sequence])))

    def all_steps(self) -> Ints:
        """The sequences from 1 on, with those that have expired."""
        return np.arange(1, self.last + 1)

    def steps_between(self, first: tuple[float, float], last: tuple[float, float]) -> Ints:
        return np.arange(self.first_from(first), self.first_from((last[0], last[1] + 1)))

    def steps_at(self, moments: Moments) -> Ints:
        """The sequences of those of the ascending moments that it has."""
        if not len(moments):
            return np.zeros(0, np.int64)
        steps = self.steps_between(*moments.ends())
        return steps[np.isin(self.moments(steps).sortable(), moments.sortable())]

    def steps_of(self, variable: int, among: Ints) -> Ints:
        """Those of the ascending sequences that have the variable."""
        if not (len(among) and (place := self.schema.column_of(variable))):
            return among[:0]
        extents = table_of(around(self.tracks[place.track], int(among[0]), int(among[-1])))
        return among[np.isin(among, sequences_of(extents))]

    def unhidden(self, variable: int | None, sequences: Ints) -> Ints:
        if not self.hiding_codes:
            return sequences
        return sequences[self.codes_at(variable, sequences) % KINDS == SHOWN]

    def in_state(self, kind: int, variable: int, sequences: Ints) -> Ints:
        """The steps, live or not, whose field of the variable is SHOWN, WITHDRAWN or SUPERSEDED."""
        own = self.steps_of(variable, sequences)
        return own[self.codes_at(variable, own) % KINDS == kind]

    def readable(self, variable: int | None, sequences: Ints) -> Ints:
        """The steps in which the variable is live and not hidden. With None, any may be."""
        own = sequences if variable is None else self.steps_of(variable, sequences)
        return self.unhidden(variable, own[self.are_live(own)])

    def unfreed(self, variable: int | None, sequences: Ints) -> Ints:
        """The steps that can be read, or are withdrawn without having been freed."""
        own = self.without_withdrawals().readable(variable, sequences)
        return own[~np.isin(own, list(self.freed))] if self.freed else own

    def left_over(self, variable: int, as_of: int | None) -> Iterator[tuple[Leftover, Ints]]:
        """Yields each note on the variable that holds, with those of its steps that can be read."""
        for one in self.leftovers:
            if one.holds_at(as_of) and variable in one.variables:
                yield one, self.readable(variable, hiding_codes.sequences_in(one.steps))

    def alike(self, variables: Iterable[int]) -> list[list[int]]:
        """Groups those of the variables that it has, by tracks, hidings, versions and repeats."""
        groups: defaultdict[tuple[int, ...], list[int]] = defaultdict(list)
        for variable in variables:
            if place := self.schema.column_of(variable):
                kind = *self.in_code_arrays(variable), *self.versions.groups_of(variable)
                groups[place.track, *kind, *self.repeats.groups_of(variable)].append(variable)
        return list(groups.values())

    def moment(self, sequence: int) -> Moment:
        first, base, lead, base_stride, lead_stride = self._stretch(sequence)
        return base + (sequence - first) * base_stride, lead + (sequence - first) * lead_stride

    def beat(self, first: int, last: int) -> Beat | None:
        """The beat of these steps, if they make one."""
        start, base, lead, stride, lead_stride = self._stretch(last)
        if first < start or lead_stride or not stride:
            return None
        return Beat(base + (first - start) * stride, base + (last - start) * stride, stride, lead)

    def _stretch(self, sequence: int) -> tuple[int, ...]:
        if len(self.stretches) == STRETCH.size:
            return STRETCH.unpack(self.stretches)
        firsts = memoryview(self.stretches).cast("q")[:: STRETCH.size // 8]
        at = bisect.bisect_right(firsts, sequence) - 1
        return STRETCH.unpack_from(self.stretches, at * STRETCH.size)

    def moments(self, sequences: Ints) -> Moments:
        own = np.frombuffer(self.stretches, STRETCH_ROW)
        if len(own) > 1:
            own = own[np.searchsorted(own["first"], sequences, "right") - 1]
        ramp = sequences - own["first"]
        return Moments(
            own["base"] + ramp * own["base_stride"], own["lead"] + ramp * own["lead_stride"]
        )

    def first_from(self, moment: tuple[float, float]) -> int:
        """The sequence of the first step at or after a moment, or `last + 1`."""
        if not self.last or moment > self.ends:
            return self.last + 1
        if moment <= self.begins:
            return 1
        first, base, lead, stride, lead_stride = self._stretch(self.last)
        if stride and moment[0] > base:  # in its last stretch, which is mostly its only one
            steps = int(moment[0] - base) // stride
            return first + steps + ((base + steps * stride, lead + steps * lead_stride) < moment)
        return bisect.bisect_left(range(self.last + 1), moment, lo=1, key=self.moment)

    def find(self, moment: Moment) -> int | None:
        sequence = self.first_from(moment)
        return sequence if sequence <= self.last and self.moment(sequence) == moment else None

    def address(self, variable: int, sequence: int) -> Address | None:
        place = self.schema.column_of(variable)
        found = begun_by(self.tracks[place.track], sequence) if place else 0
        if not (place and found):
            return None
        extent = EXTENT.unpack_from(self.tracks[place.track], (found - 1) * EXTENT.size)
        first, length, spacing, volume, column, at = extent
        steps, rest = divmod(sequence - first, spacing)
        return None if rest or steps >= length else (volume, column + place.column, at + steps)

    def extents_around(self, first: int, last: int) -> tuple[Ints, Ints]:
        """All the extents that hold any of these steps, and perhaps more; and the track of each."""
        parts = [t if len(t) <= SHORT_TRACK else around(t, first, last) for t in self.tracks]
        counts = np.fromiter(map(len, parts), np.int64, len(parts)) // EXTENT.size
        return table_of(b"".join(parts)), np.repeat(np.arange(len(parts)), counts)

    def expiry(self, sequence: int) -> float:
        kept = sequence - self.first_kept
        return struct.unpack_from("<d", self.expiries, 8 * kept)[0] if kept >= 0 else EXPIRED

    def expiry_array(self) -> NDArray[np.float64]:
        return np.frombuffer(self.expiries, "<f8")

    def expiries_of(self, sequences: Ints) -> NDArray[np.float64]:
        return self.expiry_array()[sequences - self.first_kept]

    def are_live(self, sequences: Ints) -> NDArray[np.bool_]:
        if not self.expiries:
            return np.zeros(len(sequences), bool)
        kept = sequences - self.first_kept
        return (kept >= 0) & (self.expiry_array().take(kept, mode="clip") != EXPIRED)

    def add_steps(
        self,
        moments: Moments,
        expires: list[float],
        checksums: Sequence[int] = (),
        sizes: Sequence[int] = (),
    ) -> None:
        if sizes or self.sizes:
            self.sizes += np.array(sizes or [0] * len(moments), "<i8").tobytes()
        if checksums or self.checksums:
            self.checksums += np.array(checksums or [0] * len(moments), "<u4").tobytes()
        stretches = bytearray(self.stretches)
        for base, lead in zip(moments.base.tolist(), moments.lead.tolist(), strict=True):
            self.last += 1
            if stretches:
                tail = len(stretches) - STRETCH.size
                first, base0, lead0, base_stride, lead_stride = STRETCH.unpack_from(stretches, tail)
                steps = self.last - first
                if steps == 1:
                    stretches[tail:] = STRETCH.pack(first, base0, lead0, base - base0, lead - lead0)
                    continue
                if (base0 + steps * base_stride, lead0 + steps * lead_stride) == (base, lead):
                    continue
            stretches += STRETCH.pack(self.last, base, lead, 0, 0)
        self.stretches = bytes(stretches)
        self.begins, self.ends = self.moment(1), self.moment(self.last)
        self.expiries += np.array(expires, "<f8").tobytes()
        self.next_expiry = min(self.next_expiry, *expires)

    def note_copied(self, first: int) -> None:
        """The steps from that sequence on are copies."""
        self.copied = _lengthened(self.copied, first, self.last)

    def note_unchecked(self, first: int, at: float) -> None:
        """The steps from that sequence on were saved by then."""
        earlier = self.unchecked
        if earlier and earlier[-1][1] + 1 == first:
            first, earlier = earlier[-1][0], earlier[:-1]
        self.unchecked = (*earlier, (first, self.last, at))

    def note_unasked(self, first: int, sites: Sequence[str]) -> None:
        """These sites were silent when the steps from that sequence on were saved."""
        own = {site: _lengthened(self.unasked.get(site, ()), first, self.last) for site in sites}
        self.unasked = self.unasked | own

    def unasked_for(self, sequence: int) -> list[str]:
        ranges = ((site, one) for site, own in self.unasked.items() for one in own)
        return [site for site, (first, last) in ranges if first <= sequence <= last]

    def note_mirrored(self, fields: list[tuple[int, Variables]]) -> None:
        """Subscribers take them for copies."""
        noted = dict(self.mirrored)
        for sequence, variables in fields:
            noted[variables] = _lengthened(noted.get(variables, ()), sequence, sequence)
        self.mirrored = tuple(noted.items())

    def add_extents(self, variables: Ints, extents: Ints) -> list[int]:
        """Adds one extent for each of `variables`. Returns those that are new to it."""
        order = np.argsort(variables, kind="stable")
        bounds = np.concatenate([changes(variables[order]), [len(order)]])
        extents, distinct = extents[order], variables[order[bounds[:-1]]]
        table, places = self.schema.with_variables(distinct, extents[bounds[:-1], IN_COLUMN])
        _, were_on, columns = table[:, places]
        extents[:, IN_COLUMN] -= columns.repeat(bounds[1:] - bounds[:-1])
        packed, ends = extents.tobytes(), (bounds * EXTENT.size).tolist()
        alike: defaultdict[tuple[int, bytes], list[int]] = defaultdict(list)
        for at, (place, track) in enumerate(zip(places.tolist(), were_on.tolist(), strict=True)):
            alike[track, packed[ends[at] : ends[at + 1]]].append(place)
        tracks, staying = list(self.tracks), self.schema.sizes.tolist()
        for (track, added), members in alike.items():
            if track == NO_TRACK:
                tracks.append(b"")
            elif len(members) < staying[track]:  # These part from the others.
                staying[track] -= len(members)
                tracks.append(tracks[track])
            else:
                members = []
            if members:
                table[TRACK, members] = track = len(tracks) - 1
            for extent in EXTENT.iter_unpack(added):
                tracks[track] = add_extent(tracks[track], extent)
        if len(tracks) > len(self.tracks):
            self.schema = Schema.of(table.tobytes())
        self.tracks = tuple(tracks)
        return distinct[were_on == NO_TRACK].tolist()

    def lengthen(self, sequences: Ints, expires: float | NDArray[np.float64]) -> None:
        """Keeps those of the steps that are live until at least `expires`."""
        expiries, live = self.expiry_array().copy(), self.are_live(sequences)
        kept = sequences[live] - self.first_kept
        expiries[kept] = np.maximum(expiries[kept], np.broadcast_to(expires, len(live))[live])
        self._set_expiries(expiries)

    def shorten(self, sequences: Ints, expires: float) -> None:
        """Lets those of the steps that are live expire by then, and notes when they would have."""
        if self.held:
            held = hiding_codes.sequences_in(self.held)
            self.held = hiding_codes.ranges_of(held[~np.isin(held, sequences)])
            self.lengthen(sequences[np.isin(sequences, held)], expires)
        expiries, sequences = self.expiry_array().copy(), sequences[self.are_live(sequences)]
        kept = sequences - self.first_kept
        self.freed = (
            dict(zip(sequences.tolist(), expiries[kept].tolist(), strict=True)) | self.freed
        )
        expiries[kept] = np.minimum(expiries[kept], expires)
        self._set_expiries(expiries)

    def hold(self, steps: Ranges) -> None:
        """Keeps just these steps from expiring, unless they are freed or released."""
        self.held = steps
        self._set_expiries(self.expiry_array())

    def are_held(self, sequences: Ints) -> Flags:
        return np.isin(sequences, hiding_codes.sequences_in(self.held))

    def bytes_held_past(self, now: float) -> int:
        live = (expiries := self.expiry_array()) != EXPIRED
        held = np.flatnonzero(live & (expiries <= now) & ~self._may_expire())
        known = self._bytes_of(held, live)
        return self.live_bytes * len(held) // max(1, int(live.sum())) if known is None else known

    def _may_expire(self) -> Flags:
        """Of each step from `first_kept` on."""
        flags: Flags = self.expiry_array() != EXPIRED
        for first, last in self.held:
            flags[max(first - self.first_kept, 0) : max(last + 1 - self.first_kept, 0)] = False
        return flags

    def _due(self, now: float) -> Ints:
        return np.flatnonzero(self._may_expire() & (self.expiry_array() <= now)) + self.first_kept

    def restore_expiries(self, sequences: Ints) -> None:
        """Undoes `shorten`."""
        if own := [sequence for sequence in sequences.tolist() if sequence in self.freed]:
            self.freed = dict(self.freed)
            self.lengthen(np.array(own), np.array([self.freed.pop(sequence) for sequence in own]))

    def note_lifetimes(self, now: float, entry: int, kept_since: float = math.inf) -> None:
        """Call it before that entry expires the steps that are due."""
        due, savings = self._due(now), np.frombuffer(self.savings, SAVING)
        saved = np.append(0, savings["entry"])[np.searchsorted(savings["first"], due, "right")]
        known = self.lifetimes or Lifetimes(earlier=self.expired_at)
        self.lifetimes = known.plus(due, saved, entry, kept_since)

    def note_endings(self, now: float) -> None:
        """Call it before the steps that are due expire."""
        rows = np.array([(*one, now) for one in hiding_codes.ranges_of(self._due(now))], ENDING)
        self.endings = (self.endings + rows.tobytes())[-EXPIRED_CHECKSUMS * ENDING.itemsize :]

    def ended_at(self, sequence: int) -> float:
        """When the step expired, or 0 if it has not or that is not known."""
        rows = np.frombuffer(self.endings, ENDING)
        own = (rows["first"] <= sequence) & (sequence <= rows["last"])
        return float(rows["at"][own].max(initial=0.0))

    def has_lost_since(self, entry: int, expired: Ints) -> bool:
        """Whether any of these expired steps may have been live after that entry."""
        if self.expired_at <= entry:
            return False
        return not self.lifetimes or bool(self.lifetimes.may_have_lived(expired, entry).any())

    def expire(self, now: float) -> list[int]:
        """Expires the steps that are due, of which there must be one. Returns their volumes."""
        expiries, sequences = self.expiry_array().copy(), self._due(now)
        due = sequences - self.first_kept
        due_bytes = self._bytes_of(due, expiries != EXPIRED)
        expiries[due] = EXPIRED
        self._set_expiries(expiries)
        if self.freed:
            self.freed = {step: at for step, at in self.freed.items() if self.expiry(step)}
        if self.resaved:
            self.resaved = {step: own for step, own in self.resaved.items() if self.expiry(step)}
        extents, tracks = self.extents_around(int(sequences[0]), int(sequences[-1]))
        counts = count_held(extents, sequences)
        left = self.live_fields - int(counts @ self.schema.sizes[tracks])
        by_share = self.live_bytes * left // self.live_fields
        self.live_fields = left
        self.live_bytes = by_share if due_bytes is None else self.live_bytes - due_bytes
        return extents[counts > 0, IN_VOLUME].tolist()

    def _bytes_of(self, places: Ints, live: Flags) -> int | None:
        """Of live steps, by their places among the expiries. None if no step's size is known.

        Steps from before format 4 share alike what the others leave of the live bytes.
        """
        if not self.sizes:
            return None
        known = np.frombuffer(self.sizes, "<i8")
        sizes = np.concatenate([np.zeros(len(live) - len(known), np.int64), known])
        unknown, rest = live & (sizes == 0), self.live_bytes - int(sizes[live].sum())
        shared = rest * int(unknown[places].sum()) // max(1, int(unknown.sum()))
        return int(sizes[places].sum()) + shared

    def volumes_with_expired_steps(self) -> set[int]:
        """Those not yet dropped, which in a rolling stream are only the oldest few."""
        gaps = np.flatnonzero(self.expiry_array() == EXPIRED) + self.first_kept
        extents, _ = self.extents_around(1, int(gaps.max(initial=self.first_kept - 1)))
        spent = (extents[:, FIRST] < self.first_kept) | (count_held(extents, gaps) > 0)
        return set(extents[spent, IN_VOLUME].tolist()) - {0}

    def forget_volume(self, volume: int, first: int, last: int) -> None:
        extents, on_tracks = self.extents_around(first, last)
        tracks = list(self.tracks)
        for track in set(on_tracks[extents[:, IN_VOLUME] == volume].tolist()):
            tracks[track] = without_volume(tracks[track], volume)
        self.tracks = tuple(tracks)

    def _set_expiries(self, expiries: NDArray[np.float64]) -> None:
        live = np.flatnonzero(expiries != EXPIRED)
        gone = int(live[0]) if len(live) else len(expiries)
        self.first_kept += gone
        self.expiries = expiries[gone:].tobytes()
        firsts = np.frombuffer(self.savings, SAVING)["first"]
        passed = int(np.searchsorted(firsts, self.first_kept, "right"))
        self.savings = self.savings[max(passed - 1, 0) * SAVING.itemsize :]
        passed = int(np.frombuffer(self.uploads, UPLOAD)["last"].searchsorted(self.first_kept))
        self.uploads = self.uploads[passed * UPLOAD.itemsize :]
        if gone and self.repeats.rows and not self.hidings:  # A released field lives on elsewhere.
            self.repeats = self.repeats.from_step(self.first_kept)
        if self.parts:
            passed = int(np.frombuffer(self.parts, PART)["sequence"].searchsorted(self.first_kept))
            self.parts = self.parts[passed * PART.itemsize :]
        self.checksums = self.checksums[-(len(self.expiries) // 2 + 4 * EXPIRED_CHECKSUMS) :]
        self.sizes = self.sizes[max(len(self.sizes) - len(self.expiries), 0) :]
        self.next_expiry = float(expiries[gone:][self._may_expire()].min(initial=math.inf))


def _lengthened(ranges: Ranges, first: int, last: int) -> Ranges:
    if ranges and ranges[-1][1] + 1 == first:
        return (*ranges[:-1], (ranges[-1][0], last))
    return (*ranges, (first, last))
