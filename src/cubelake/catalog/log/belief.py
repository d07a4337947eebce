"""Whether enough nodes have answered to rule out an acknowledged entry past the store's. No I/O.

Every such entry is on at least `least_copies` nodes. Any store can be an older copy, and so can a
node's journal, since they are restored together when they share a machine.
"""

from collections.abc import Sequence
from typing import NamedTuple


class ReplicaStanding(NamedTuple):
    """What one node can vouch for."""

    name: str
    up: bool
    overdue: bool = False  # silent for so long that its volumes would be copied elsewhere
    logged: int = 0  # the highest index in its journal
    restored: bool = False  # its files are copies
    confirmed: bool = False  # since it started, a gateway has told it how far the log had come

    @property
    def sound(self) -> bool:
        return self.up and (self.confirmed or (self.logged > 0 and not self.restored))


def doubt(nodes: Sequence[ReplicaStanding], least_copies: int, *, replicated: bool) -> str | None:
    """Why the log may go further than these nodes know, or None.

    `replicated`: the store is intact and has a quorum of its own, which no one machine sets back.
    """
    silent = [node for node in nodes if not node.up]
    if not silent:
        return None

    def suffice(heard: list[ReplicaStanding]) -> bool:
        by_majority = replicated and 2 * len(heard) >= len(nodes)
        return by_majority or len(nodes) - len(heard) < least_copies

    sound = [node for node in nodes if node.sound]
    if suffice([node for node in sound if node.confirmed]):
        return None
    # They have all started afresh, and a disk that was set back as a whole shows no sign of it.
    names = ", ".join(node.name for node in silent[:8]) + (" and more" if silent[8:] else "")
    waiting = f"it waits for {names}, which may hold later entries"
    restored = [node.name for node in nodes if node.up and node.restored and not node.sound]
    if restored and len(nodes) - len(sound) >= least_copies:
        return f"{waiting} than the restored disk of {restored[0]}"
    last = max((node.logged for node in sound), default=0)
    if not suffice(sound) or sum(node.logged == last for node in sound) < least_copies:
        return f"{waiting} than the {len(sound)} nodes that answer with their records"
    if not all(node.overdue for node in silent):
        return f"{waiting}, until `repair_after` has passed"
    return None
