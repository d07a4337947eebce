"""Fields that stand beside a higher attempt's, which saved part of their step unseen."""

import msgspec

from cubelake.catalog.state.hiding_codes import Ranges
from cubelake.runs.attempts import Attempt
from cubelake.runs.record import FieldSelection


class Leftover(msgspec.Struct, frozen=True, array_like=True, gc=False, forbid_unknown_fields=True):
    """They are not hidden, but no answer that has any of them is whole."""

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
