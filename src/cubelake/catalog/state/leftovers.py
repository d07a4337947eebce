"""Fields that stand beside a higher attempt's, since it replaced only part of their step."""

import msgspec

from cubelake.catalog.state.veils import Ranges
from cubelake.simulations.attempts import Attempt


class Leftover(msgspec.Struct, frozen=True, array_like=True, gc=False, forbid_unknown_fields=True):
    """They are not hidden, but no answer that has any of them is whole."""

    steps: Ranges
    variables: frozenset[int]
    attempt: Attempt  # the higher one
    entry: int
    ended: int = 0  # the entry at which an attempt that is at least as high brought their keys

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
        f"attempt {attempt} has replaced only part of the step. Send the whole step with"
        f" attempt={attempt} or a higher one, or call `restart`"
    )
