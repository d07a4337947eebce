"""A stream's variables, with the track and the column of each."""

import bisect
import weakref
from functools import cached_property
from typing import ClassVar, NamedTuple

import numpy as np

from cubelake.model.arrays import Ints, aranges

VARIABLE, TRACK, COLUMN = range(3)  # the rows of a schema's table
NO_TRACK = -1


class VariableColumn(NamedTuple):
    track: int
    column: int


class Schema:
    """Each variable, in ascending order, with its track and its column on that track.

    It never changes. Equal ones are one object, so a thousand runs of a forecast pay for one.
    """

    _existing: ClassVar["weakref.WeakValueDictionary[bytes, Schema]"] = (
        weakref.WeakValueDictionary()
    )

    def __init__(self, packed: bytes) -> None:
        self.packed = packed
        self.table = np.frombuffer(packed, "<i4").reshape(3, -1)
        self.variables, self.tracks, self.columns = self.table
        self.sizes = np.bincount(self.tracks)  # variables on each track
        self._rows = [row.data for row in self.table]

    @classmethod
    def of(cls, packed: bytes = b"") -> "Schema":
        return cls._existing.get(packed) or cls._existing.setdefault(packed, cls(packed))

    def column_of(self, variable: int) -> VariableColumn | None:
        variables, tracks, columns = self._rows
        at = bisect.bisect_left(variables, variable)
        found = at < len(variables) and variables[at] == variable
        return VariableColumn(tracks[at], columns[at]) if found else None

    def with_variables(self, variables: Ints, columns: Ints) -> tuple[Ints, Ints]:
        """A copy of the table with any new variables added, and each variable's place in it."""
        table, at = self.table, np.searchsorted(self.variables, variables)
        known = self.variables.take(at, mode="clip") == variables if table.size else at < 0
        if known.all():
            return table.copy(), at
        added = np.stack([variables, np.full(len(variables), NO_TRACK), columns])[:, ~known]
        table = np.insert(table, at[~known], added, axis=1)
        return table, np.searchsorted(table[VARIABLE], variables)

    def columns_on(self, tracks: Ints) -> Ints:
        """The columns of each track's variables, end to end."""
        return self.columns[self.places_on(tracks)]

    def places_on(self, tracks: Ints) -> Ints:
        """Where the table has each track's variables, end to end."""
        counts, starts = self.sizes[tracks], np.cumsum(self.sizes) - self.sizes
        return self._places_by_track[aranges(starts[tracks], counts)]

    @cached_property
    def _places_by_track(self) -> Ints:
        return np.lexsort((self.columns, self.tracks))
