"""Applies a log's entries: by the present rules, or by those of the format that they are of."""

from cubelake.catalog import records as r
from cubelake.catalog.entries import decode_entry
from cubelake.catalog.migrations import replaying
from cubelake.catalog.rules import apply as rules
from cubelake.catalog.state.indexed import State
from cubelake.errors import CubelakeError


class HalfApplied(CubelakeError):
    """A rule raised. The state may hold part of the entry, and must never be used again."""

    def __init__(self, index: int) -> None:
        super().__init__(f"entry {index} of the catalog cannot be applied")
        self.index = index


def apply_entry(state: State, entry: bytes) -> list[int]:
    """The outcome of each record: 0 if it was turned down, any new volume's number, else 1."""
    records = decode_entry(entry)
    state.index += 1
    try:
        return [int(apply(state, record)) for record in records]
    except Exception as error:
        raise HalfApplied(state.index) from error


def apply(state: State, record: r.AnyRecord) -> int:
    return (replaying if replaying.is_older(state, record) else rules).apply(state, record)
