"""The version of each of a stream's fields. A regular run needs one row, and so does its copy."""

import bisect
import struct
from collections.abc import Iterable, Iterator

import msgspec
import numpy as np

from cubelake.catalog.state.hiding_codes import Variables
from cubelake.model.arrays import Ints
from cubelake.runs.orders import Origin, Version

# Consecutive steps from the sequence `first` on, whose numbers in one log are evenly spaced.
ROW = np.dtype([(name, "<i4") for name in ("first", "count", "origin", "number", "stride")])
ONE_ROW = struct.Struct("<5i")


class StreamVersions(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The rows of a set of variables take precedence over those of whole steps."""

    origins: tuple[Origin, ...] = ()
    of_steps: bytes = b""
    of_variables: tuple[tuple[frozenset[int], bytes], ...] = ()

    def plus(self, steps: Iterable[tuple[int, Variables, Version]]) -> "StreamVersions":
        """Adds later steps, in the order of their sequences."""
        places = {origin: place for place, origin in enumerate(self.origins)}
        whole = bytearray(self.of_steps)
        apart = {variables: bytearray(rows) for variables, rows in self.of_variables}
        for sequence, variables, (origin, number) in steps:
            rows = whole if variables is None else apart.setdefault(variables, bytearray())
            _add_step(rows, sequence, places.setdefault(origin, len(places)), number)
        of_variables = tuple((variables, bytes(rows)) for variables, rows in apart.items())
        return StreamVersions(tuple(places), bytes(whole), of_variables)

    def of(self, variable: int | None, sequences: Ints) -> Iterator[tuple[Origin, Ints, Ints]]:
        """Yields each origin, with its share of the steps and their numbers in it."""
        places, numbers = np.full(len(sequences), -1), np.zeros(len(sequences), np.int64)
        apart = (rows for variables, rows in self.of_variables if variable in variables)
        for packed in filter(None, (self.of_steps, *apart)):
            rows = np.frombuffer(packed, ROW)
            rows = rows[np.searchsorted(rows["first"], sequences, "right") - 1]
            offsets = sequences - rows["first"]
            inside = (offsets >= 0) & (offsets < rows["count"])
            places[inside] = rows["origin"][inside]
            numbers[inside] = (rows["number"] + offsets * rows["stride"])[inside]
        for place in np.unique(places[places >= 0]).tolist():
            yield self.origins[place], sequences[places == place], numbers[places == place]

    def at(self, variable: int | None, sequence: int) -> Version:
        """As `of`, but quicker for one field."""
        apart = (rows for variables, rows in self.of_variables if variable in variables)
        for packed in (*apart, self.of_steps):
            firsts = memoryview(packed).cast("i")[:: ONE_ROW.size // 4]
            if begun := bisect.bisect_right(firsts, sequence):
                row = ONE_ROW.unpack_from(packed, (begun - 1) * ONE_ROW.size)
                first, count, origin, number, stride = row
                if sequence < first + count:
                    return Version(self.origins[origin], number + (sequence - first) * stride)
        raise LookupError(f"step {sequence} has no version")

    def rows_between(
        self, variable: int, low: int, high: int
    ) -> list[tuple[int, Origin, int, int]]:
        """The count, origin, first number and stride of each row, cut to these steps.

        It gives none unless the rows of whole steps say it all.
        """
        firsts, rows = memoryview(self.of_steps).cast("i")[:: ONE_ROW.size // 4], []
        begun = bisect.bisect_right(firsts, low)
        for at in range(max(begun - 1, 0), bisect.bisect_right(firsts, high)):
            first, count, origin, number, stride = ONE_ROW.unpack_from(
                self.of_steps, at * ONE_ROW.size
            )
            start, stop = max(first, low), min(first + count, high + 1)
            if start < stop:
                number += (start - first) * stride
                rows.append((stop - start, self.origins[origin], number, stride))
        is_whole = sum(row[0] for row in rows) == high + 1 - low
        return rows if is_whole and not any(self.groups_of(variable)) else []

    def groups_of(self, variable: int) -> list[bool]:
        """Equal for variables that have the same version in every step."""
        return [variable in variables for variables, _ in self.of_variables]


def _add_step(rows: bytearray, sequence: int, origin: int, number: int) -> None:
    if rows:
        first, count, own, start, stride = ONE_ROW.unpack_from(rows, -ONE_ROW.size)
        stride = number - start if count == 1 else stride
        if (first + count, own, start + count * stride) == (sequence, origin, number):
            ONE_ROW.pack_into(rows, -ONE_ROW.size, first, count + 1, own, start, stride)
            return
    rows += ONE_ROW.pack(sequence, 1, origin, number, 0)


NO_VERSIONS = StreamVersions()
