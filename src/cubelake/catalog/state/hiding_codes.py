"""Which of a stream's fields are hidden, and why.

A stream keeps a list of its hidings, for snapshots and reasons. Beside it are its hiding codes: for
each set of variables, an array that gives the last hiding of each step. Reads use only those, so
they cost the same however many hidings there have been.

From format 4 on, a hiding names exactly the fields whose state it changes, so each hidden field has
a code of its own. The array for whole steps then says only that none of a step's fields can be
read.
"""

import bisect
import math
from collections.abc import Iterable
from typing import Literal

import msgspec
import numpy as np

from cubelake.model.arrays import Ints, aranges
from cubelake.runs.attempts import Attempt
from cubelake.runs.orders import OrderName
from cubelake.runs.record import FieldSelection

Ranges = tuple[tuple[int, int], ...]  # of sequences: first and last, ascending
Variables = frozenset[int] | None  # None for whole steps
HidingCodes = tuple[tuple[Variables, bytes], ...]  # int32 codes, by sequence

# A code is a hiding's number, counted from 1, times KINDS, plus its kind. 0 is no hiding.
SHOWN, WITHDRAWN, SUPERSEDED, KINDS = 0, 1, 2, 4
_KIND = {
    "reinstated": SHOWN,
    "withdrawn": WITHDRAWN,
    "superseded": SUPERSEDED,
    "released": SUPERSEDED,
}


def ranges_of(sequences: Ints) -> Ranges:
    if not len(sequences):
        return ()
    leaps = np.flatnonzero(np.diff(sequences) != 1)
    firsts, lasts = sequences[np.append(0, leaps + 1)], sequences[np.append(leaps, -1)]
    return tuple(zip(firsts.tolist(), lasts.tolist(), strict=True))


def sequences_in(ranges: Ranges) -> Ints:
    first, last = np.array(ranges, np.int64).reshape(-1, 2).T
    return aranges(first, last + 1 - first)


class Hiding(msgspec.Struct, frozen=True, array_like=True, gc=False, forbid_unknown_fields=True):
    """Fields that answers leave out from some entry on, or that they have again."""

    steps: Ranges
    variables: Variables  # None only before format 4
    entry: int
    kind: Literal["withdrawn", "superseded", "reinstated", "released"]
    reason: str
    rivalled: Ranges = ()  # steps of the stream for which another site had other bytes then
    at: float = 0.0  # the stamp of the order that made it, which other sites can compare
    # The state in which it leaves the steps: the first of SHOWN, WITHDRAWN and SUPERSEDED that any
    # of their fields is in.
    leaves: int = SHOWN
    again: bool = False  # whether the fields were hidden already, so that answers lose nothing
    order: OrderName | None = None  # that made it, which is the same at every site
    attempt: int | None = None  # likewise, if no order did. It was not noted before format 5

    def has_step(self, sequence: int) -> bool:
        at = bisect.bisect_right(self.steps, (sequence, math.inf))
        return at > 0 and sequence <= self.steps[at - 1][1]


def drawn(hiding_codes: HidingCodes, hidings: Iterable[Hiding], earlier: int) -> HidingCodes:
    """Returns the codes after these further hidings, which so many came before."""
    packed, codes = dict(hiding_codes), dict[Variables, np.ndarray]()
    for number, hiding in enumerate(hidings, earlier + 1):
        kinds = {hiding.variables: _KIND[hiding.kind]}
        if hiding.leaves != SHOWN:
            kinds[None] = hiding.leaves
        for variables, kind in kinds.items():
            if (own := codes.get(variables)) is None:
                own = np.frombuffer(packed.get(variables, b""), "<i4").copy()
            # The last code stays 0, and stands for all later steps.
            if (lacking := hiding.steps[-1][1] + 2 - len(own)) > 0:
                own = np.append(own, np.zeros(lacking, "<i4"))
            for first, last in hiding.steps:
                own[first : last + 1] = number * KINDS + kind
            codes[variables] = own
    return tuple((packed | {variables: own.tobytes() for variables, own in codes.items()}).items())


def codes_at(hiding_codes: HidingCodes, variable: int | None, sequences: Ints) -> Ints:
    """Returns the code that decides each of a variable's fields, or with None, each whole step.

    A field that was hidden before the rest of its step keeps its own reason.
    """
    whole = own = np.zeros(len(sequences), np.int64)
    for variables, packed in hiding_codes:
        if variables is None or variable is None or variable in variables:
            codes = np.frombuffer(packed, "<i4").take(sequences, mode="clip")
            if variables is None:
                whole = codes
            else:  # A step is no longer hidden whole once any of its variables is reinstated.
                shown = codes % KINDS == SHOWN
                own = np.maximum(own, codes * shown if variable is None else codes)
    return np.where(own % KINDS != SHOWN, own, np.maximum(own, whole))


def without_withdrawals(hiding_codes: HidingCodes) -> HidingCodes:
    arrays = ((variables, np.frombuffer(packed, "<i4")) for variables, packed in hiding_codes)
    return tuple((own, (codes * (codes % KINDS == SUPERSEDED)).tobytes()) for own, codes in arrays)


class Leftover(msgspec.Struct, frozen=True, array_like=True, gc=False, forbid_unknown_fields=True):
    """Fields that stand beside a higher attempt's, which saved part of their step unseen.

    They are not hidden, but no answer that has any of them is whole.
    """

    steps: Ranges
    variables: frozenset[int]
    attempt: Attempt  # the lowest that can mend them
    entry: int
    ended: int = 0  # the entry from which it no longer holds
    is_presumed: bool = False  # It then ends too if the step turns out not to mix two attempts.

    def of(self, stream: str) -> FieldSelection:
        return FieldSelection(stream, self.steps, self.variables)

    def holds_at(self, entry: int | None) -> bool:
        """Whether it holds after that entry, or with None now."""
        if entry is None:
            return not self.ended
        return self.entry <= entry and not 0 < self.ended <= entry

    def has(self, variable: int, sequence: int) -> bool:
        """Whether that field is left over now."""
        is_named = not self.ended and variable in self.variables
        return is_named and any(first <= sequence <= last for first, last in self.steps)


def why_mixed(attempt: int) -> str:
    return (
        "a higher attempt has saved other fields of the step, or may have. Call `restart` for the"
        f" step with attempt={attempt} or a higher one, and send all of it"
    )
