"""When a stream's expired steps were live, by entries, to tell which snapshots had them."""

import msgspec
import numpy as np

from cubelake.model.arrays import Flags, Ints

ROW = np.dtype([("first", "<i4"), ("last", "<i4"), ("saved", "<i8"), ("expired", "<i8")])
ROWS_KEPT = 1024


class Lifetimes(msgspec.Struct, frozen=True, array_like=True, gc=False):
    rows: bytes = b""  # in the order in which they expired
    earlier: int = 0  # No step without a row has expired after this entry.

    def plus(self, steps: Ints, saved: Ints, expired: int, kept_since: float) -> "Lifetimes":
        """Adds ascending steps, each with the entry that saved it.

        It forgets no step that expired after the entry `kept_since`.
        """
        starts = np.flatnonzero(
            (np.diff(steps, prepend=-1) != 1) | (np.diff(saved, prepend=-1) != 0)
        )
        new = np.zeros(len(starts), ROW)
        new["first"], new["last"] = steps[starts], steps[np.append(starts[1:], 0) - 1]
        new["saved"], new["expired"] = saved[starts], expired
        rows = np.concatenate([np.frombuffer(self.rows, ROW), new])
        kept = max(ROWS_KEPT, int((rows["expired"] > kept_since).sum()))
        earlier = int(rows["expired"][:-kept].max(initial=self.earlier))
        return Lifetimes(rows[-kept:].tobytes(), earlier)

    def live_after(self, entry: int) -> Ints:
        """Returns the expired steps that are known to have been live after that entry."""
        rows = np.frombuffer(self.rows, ROW)
        rows = rows[(rows["saved"] <= entry) & (entry < rows["expired"])]
        each = (np.arange(first, last + 1) for first, last in rows[["first", "last"]].tolist())
        return np.concatenate([np.zeros(0, np.int64), *each])

    def may_have_lived(self, steps: Ints, entry: int) -> Flags:
        """Whether each of these expired steps may have been live after that entry."""
        rows, has_row = self._rows_of(steps)
        lived = (rows["saved"] <= entry) & (entry < rows["expired"])
        return np.where(has_row, lived, entry < self.earlier)

    def may_have_expired_since(self, steps: Ints, entry: int) -> Flags:
        rows, has_row = self._rows_of(steps)
        return entry < np.where(has_row, rows["expired"], self.earlier)

    def _rows_of(self, steps: Ints) -> tuple[np.ndarray, Flags]:
        """Returns each step's row, and whether it has one."""
        rows = np.sort(np.frombuffer(self.rows, ROW), order="first")
        rows = rows[np.searchsorted(rows["first"], steps, "right") - 1]
        return rows, (rows["first"] <= steps) & (steps <= rows["last"])
