"""Which of a stream's fields later uploads have sent again.

An upload that brought nothing new has the entry 0, since it counts as having saved nothing.
"""

from collections.abc import Iterator, Sequence

import msgspec
import numpy as np

from cubelake.catalog.state.hiding_codes import Ranges
from cubelake.model.arrays import Ints, aranges, distinct

ROW = np.dtype([("first", "<i4"), ("last", "<i4"), ("entry", "<i8"), ("upload", "<u8")])
REPLAYS_KEPT = 1024  # rows with the entry 0, for each set of variables


class Repeats(msgspec.Struct, frozen=True, array_like=True, gc=False):
    rows: tuple[tuple[frozenset[int], bytes], ...] = ()  # for each set of variables

    def plus(
        self, variables: frozenset[int], steps: Ranges, entry: int, uploads: Sequence[int]
    ) -> "Repeats":
        rows, new = dict(self.rows), [(*ends, entry, one) for ends in steps for one in uploads]
        rows[variables] = rows.get(variables, b"") + np.array(new, ROW).tobytes()
        if not entry:
            own = np.frombuffer(rows[variables], ROW)
            oldest = np.flatnonzero(own["entry"] == 0)[: -REPLAYS_KEPT - len(new)]
            rows[variables] = np.delete(own, oldest).tobytes()
        return Repeats(tuple(rows.items()))

    def from_step(self, first: int) -> "Repeats":
        kept = ((own, rows[rows["last"] >= first].tobytes()) for own, rows in self._arrays())
        return Repeats(tuple((own, rows) for own, rows in kept if rows))

    def steps_since(self, entry: int, variable: int) -> Ints:
        """Returns the steps in which the variable was repeated after that entry."""
        later = (rows[rows["entry"] > entry] for own, rows in self._arrays() if variable in own)
        rows = np.concatenate([np.zeros(0, ROW), *later])
        first = rows["first"].astype(np.int64)
        return distinct(aranges(first, rows["last"] + 1 - first))

    def variables_of(self, upload: int, step: int) -> frozenset[int]:
        """Returns the variables that an upload repeated in a step."""
        found = frozenset[int]()
        for own, rows in self._arrays():
            if upload in rows["upload"][(rows["first"] <= step) & (step <= rows["last"])].tolist():
                found |= own
        return found

    def groups_of(self, variable: int) -> list[bool]:
        """Equal for variables that were always repeated together."""
        return [variable in own for own, _ in self.rows]

    def _arrays(self) -> Iterator[tuple[frozenset[int], np.ndarray]]:
        return ((own, np.frombuffer(packed, ROW)) for own, packed in self.rows)


NO_REPEATS = Repeats()
