"""One stream's steps and where their fields lie, in space that follows its irregularities."""

import bisect
import math
import struct

import msgspec
import numpy as np
from numpy.typing import NDArray

from cubelake.model.moments import Ints, Moments, ramps
from cubelake.model.pieces import Address, table_of

Moment = tuple[int, int]

# A stretch of evenly spaced steps: first sequence, base, lead, base stride, lead stride.
STRETCH = struct.Struct("<5q")
# A run of one variable's fields at consecutive positions of one column. Volume 0 is reclaimed.
RUN = struct.Struct("<6q")
FIRST, LENGTH, SPACING, IN_VOLUME, IN_COLUMN, AT = range(6)
EXPIRED = 0.0


def add_run(runs: bytes, run: tuple[int, ...]) -> bytes:
    """Lengthens the last run where the new one continues it."""
    if runs:
        first, length, spacing, volume, column, at = RUN.unpack_from(runs, len(runs) - RUN.size)
        gap = run[FIRST] - first - (length - 1) * spacing
        even = (length == 1 or gap == spacing) and (run[LENGTH] == 1 or gap == run[SPACING])
        if even and run[IN_VOLUME:] == (volume, column, at + length if volume else 0):
            joined = RUN.pack(first, length + run[LENGTH], gap, volume, column, at)
            return runs[: -RUN.size] + joined
    return runs + RUN.pack(*run)


def sequences_of(runs: Ints) -> Ints:
    lengths = runs[:, LENGTH]
    return np.repeat(runs[:, FIRST], lengths) + ramps(lengths) * np.repeat(
        runs[:, SPACING], lengths
    )


class Stream(msgspec.Struct, array_like=True, gc=False):
    name: str
    last: int = 0  # sequence
    stretches: bytes = b""
    first_kept: int = 1  # every earlier step has expired
    expiries: bytes = b""  # float64 for each step from `first_kept`
    next_expiry: float = math.inf
    runs: dict[int, bytes] = {}  # by variable
    volumes: dict[int, tuple[int, int]] = {}  # first and last sequence, in order of the first
    key: dict[str, str] = {}  # what all its variables share
    axes: tuple[str, ...] = ()
    changed: int = 0  # the index of the last entry that touched it
    reshaped: int = 0  # and of the last that added a variable or doubled its length

    def moment(self, sequence: int) -> Moment:
        count = len(self.stretches) // STRETCH.size
        at = bisect.bisect_right(range(count), sequence, key=lambda i: self._stretch(i)[0]) - 1
        first, base, lead, base_stride, lead_stride = self._stretch(at)
        return base + (sequence - first) * base_stride, lead + (sequence - first) * lead_stride

    def moments(self, sequences: Ints) -> Moments:
        stretches = table_of(self.stretches, 5)
        if len(stretches) > 1:
            stretches = stretches[np.searchsorted(stretches[:, 0], sequences, "right") - 1]
        first, base, lead, base_stride, lead_stride = stretches.T
        ramp = sequences - first
        return Moments(base + ramp * base_stride, lead + ramp * lead_stride)

    def first_from(self, moment: tuple[float, float]) -> int:
        """The sequence of the first step at or after a moment, or `last + 1`."""
        if not self.last or moment > self.moment(self.last):
            return self.last + 1
        if moment <= self.moment(1):
            return 1
        return bisect.bisect_left(range(self.last + 1), moment, lo=1, key=self.moment)

    def accepts(self, moment: Moment) -> bool:
        return not self.last or moment > self.moment(self.last)

    def find(self, moment: Moment) -> int | None:
        sequence = self.first_from(moment)
        return sequence if sequence <= self.last and self.moment(sequence) == moment else None

    def address(self, variable: int, sequence: int) -> Address | None:
        runs = self.runs.get(variable, b"")
        starts = range(0, len(runs), RUN.size)
        found = bisect.bisect_right(starts, sequence, key=lambda at: RUN.unpack_from(runs, at)[0])
        if not found:
            return None
        first, length, spacing, volume, column, at = RUN.unpack_from(runs, starts[found - 1])
        steps, rest = divmod(sequence - first, spacing)
        return None if rest or steps >= length else (volume, column, at + steps)

    def expiry(self, sequence: int) -> float:
        kept = sequence - self.first_kept
        return struct.unpack_from("<d", self.expiries, 8 * kept)[0] if kept >= 0 else EXPIRED

    def expiry_array(self) -> NDArray[np.float64]:
        return np.frombuffer(self.expiries, "<f8")

    def are_live(self, sequences: Ints) -> NDArray[np.bool_]:
        if not self.expiries:
            return np.zeros(len(sequences), bool)
        kept = sequences - self.first_kept
        return (kept >= 0) & (self.expiry_array().take(kept, mode="clip") != EXPIRED)

    def add_steps(self, moments: Moments, expires: list[float]) -> None:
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
        self.expiries += np.array(expires, "<f8").tobytes()
        self.next_expiry = min(self.next_expiry, *expires)

    def lengthen(self, first: int, last: int, expires: float) -> None:
        expiries = self.expiry_array().copy()
        part = expiries[max(first - self.first_kept, 0) : max(last + 1 - self.first_kept, 0)]
        part[(part != EXPIRED) & (part < expires)] = expires
        self._set_expiries(expiries)

    def expire(self, now: float) -> Ints:
        """Returns the sequences that this expired."""
        expiries = self.expiry_array().copy()
        due = np.flatnonzero((expiries != EXPIRED) & (expiries <= now))
        expiries[due] = EXPIRED
        sequences = due + self.first_kept
        self._set_expiries(expiries)
        return sequences

    def forget_volume(self, volume: int, variables: set[int]) -> None:
        del self.volumes[volume]
        for variable in variables & self.runs.keys():
            runs = self.runs[variable]
            held = np.flatnonzero(table_of(runs)[:, IN_VOLUME] == volume)
            if len(held):
                # One run beyond, which may be a reclaimed one that now joins these.
                start, stop = held[0] * RUN.size, (held[-1] + 2) * RUN.size
                merged = runs[:start]
                for run in RUN.iter_unpack(runs[start:stop]):
                    gone = run[IN_VOLUME] == volume
                    merged = add_run(merged, (*run[:IN_VOLUME], 0, 0, 0) if gone else run)
                self.runs[variable] = merged + runs[stop:]

    def _set_expiries(self, expiries: NDArray[np.float64]) -> None:
        live = np.flatnonzero(expiries != EXPIRED)
        gone = int(live[0]) if len(live) else len(expiries)
        self.first_kept += gone
        self.expiries = expiries[gone:].tobytes()
        self.next_expiry = float(expiries[live].min(initial=math.inf))

    def _stretch(self, number: int) -> tuple[int, ...]:
        return STRETCH.unpack_from(self.stretches, number * STRETCH.size)
