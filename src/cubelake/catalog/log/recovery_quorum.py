"""Whether enough nodes have answered to rule out an acknowledged entry past the store's. No I/O.

Suppose that the store is an older copy. The first entry that it lacks was synced on a quorum of
the holders that the store's own last entry leaves named. So nothing is missing if the ones that
cannot vouch for the log are too few to be a quorum, or if all answer and one of them vouches.
If none vouches, or a quorum shows signs of a loss, that entry may be left only as a spare copy on
any other disk, so all are awaited. So they are if a holder is empty, as its disk may be anywhere.
A disk that the store's last entry leaves written off was given no spare copy of the next one.

A node vouches only if a gateway has told it since it started how far the log had come. Any other
may have been set back together with the store, and a snapshot of a disk leaves no sign of that.
"""

from collections.abc import Iterable, Sequence
from typing import NamedTuple, Protocol

NAMES_SHOWN = 8


class InDomain(Protocol):
    @property
    def domain(self) -> str: ...


class Quorum(NamedTuple):
    """So many nodes, in so many failure domains."""

    nodes: int
    domains: int

    @classmethod
    def of(cls, copies: int, site: Iterable[InDomain]) -> "Quorum":
        """Asks for a domain for each copy, as far as the site has them."""
        domains: set[str] = set()
        for node in site:
            domains.add(node.domain)
            if len(domains) == copies:
                break
        return cls(copies, len(domains))

    def is_met_by(self, nodes: Sequence[InDomain]) -> bool:
        return len(nodes) >= self.nodes and len({node.domain for node in nodes}) >= self.domains


class ReplicaStanding(NamedTuple):
    """What one node can vouch for."""

    name: str
    domain: str
    up: bool
    logged: int = 0  # the highest index in its journal
    restored: bool = False  # its files are copies
    confirmed: bool = False  # since it started, a gateway has told it how far the log had come
    blank: bool = False  # it has no records for a rebuild
    serial: str = ""  # of its disk
    is_holder: bool = True
    is_reserve: bool = False  # a holder that is seldom given an entry
    is_written_off: bool = False
    served: int = 0  # an index that had been committed in its disk's history

    @property
    def sound(self) -> bool:
        """Whether it answers, and shows no sign of having lost entries."""
        return self.up and (self.confirmed or (self.logged > 0 and not self.restored))


def list_names(names: Sequence[str]) -> str:
    return ", ".join(names[:NAMES_SHOWN]) + (" and more" if names[NAMES_SHOWN:] else "")


def doubt(
    nodes: Sequence[ReplicaStanding], quorum: Quorum, *, never_restored: bool = False
) -> str | None:
    """Returns why the log may go further than the nodes that answer know, or None.

    With `never_restored`, a holder that has restarted vouches too, unless it shows signs of a loss.
    """
    holders = [node for node in nodes if node.is_holder]
    unsure = [node for node in holders if not node.confirmed]
    if all(node.up for node in nodes) or not quorum.is_met_by(unsure):
        return None
    silent = [node for node in holders if not node.up]
    if not (never_restored or any(node.confirmed and not node.is_reserve for node in holders)):
        silent += [node for node in nodes if not (node.up or node.is_holder or node.is_written_off)]
    awaited = list_names([node.name for node in silent or nodes if not node.up])
    waiting = f"it waits for {awaited}, which may hold later entries"
    if quorum.is_met_by(unsound := [node for node in holders if not node.sound]):
        if restored := [node.name for node in unsound if node.restored]:
            return f"{waiting} than the restored disk of {restored[0]}"
        sound = len(holders) - len(unsound)
        return f"{waiting} than the {sound} nodes that answer with their records"
    if silent and not never_restored:
        return doubt_after_restart(waiting)
    if empty := [node.name for node in unsound if node.up and not node.logged]:
        return f"{waiting} if the earlier disk of {empty[0]} was moved there"
    return None


def rests_on_copies(nodes: Sequence[ReplicaStanding], quorum: Quorum) -> bool:
    """Whether the holders show signs of a restore, and are enough to have lost an entry by it."""
    unsound = [node for node in nodes if node.is_holder and node.up and not node.sound]
    return any(node.restored for node in unsound) and quorum.is_met_by(unsound)


def doubt_after_restart(waiting: str) -> str | None:
    """The nodes that answer agree with the store, but they would after a snapshot too."""
    return f"{waiting} if a machine that has restarted was set back to a snapshot"
