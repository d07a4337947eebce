"""Which fields have a cached copy. A replaced copy is kept for them, and shrinks as they go."""

import functools
from collections.abc import Collection, Mapping

import numpy as np
import xxhash
from cachetools import LRUCache
from msgspec.structs import replace

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.view import View
from cubelake.config import CacheRule
from cubelake.gateway.reading.fetching.cached import CachedReads
from cubelake.host.process import Pacer
from cubelake.membership.node_link import NodeLink
from cubelake.membership.nodes import Nodes
from cubelake.model.arrays import Flags, Ints, distinct
from cubelake.model.field import Variable
from cubelake.model.moments import Moment
from cubelake.node.calls import Delete, TrimCached
from cubelake.scheduling.tasks import answers_from

CALL_WAIT = 60.0
VOLUMES_A_CALL = 64
CUTOFFS_KEPT = 10_000
Basis = tuple[int, ...]  # what a copy's trimming depends on, apart from expiry


def matches(rule: CacheRule, variable: Variable) -> bool:
    return all(
        variable.key.get(name) in (values := wanted.split("/"))
        or (name == "param" and variable.short_name in values)
        for name, wanted in rule.keys.items()
    )


class Caching:
    def __init__(
        self, catalog: Replica, nodes: Nodes, cached: CachedReads, rules: Collection[CacheRule]
    ) -> None:
        self._catalog, self._nodes, self._cached, self._rules = catalog, nodes, cached, rules
        self._cutoffs = LRUCache[tuple[str, int, int], Moment | None](CUTOFFS_KEPT)
        self._trimmed: dict[int, tuple[str, Basis]] = {}  # each volume's disk, as last trimmed
        self._view: View | None = None
        self._unseen_entry = 0

    def deletions(self, call: Delete, nodes: Mapping[str, NodeLink]) -> dict[str, Delete]:
        """Returns the call for each disk with a replaced copy. One may keep a part of it."""
        view, (number,), calls = self._catalog.view, call.volumes, dict.fromkeys(nodes, call)
        staying = sorted(disk for disk, node in nodes.items() if node.name not in view.draining)
        if self._rules and staying and number not in self._trimmed:
            keeper = staying[xxhash.xxh32_intdigest(b"", number) % len(staying)]
            calls[keeper] = replace(call, cached=self._wanted_of(view, number))
        return calls

    def stand_down(self) -> None:
        self._view = None

    async def trim(self) -> None:
        """Frees the fields that have expired, or that no rule chooses any more."""
        view, pacer, seen = self._catalog.view, Pacer(), set[int]()
        if view is not self._view:
            self._view, self._trimmed = view, {}
            self._cutoffs.clear()
        for number in view.shrunk_since(self._unseen_entry):
            self._trimmed.pop(number, None)
        self._unseen_entry, listings = view.index + 1, dict(self._cached.by_disk)
        nodes, due = self._nodes.answering(listings), dict[str, dict[int, Basis]]()
        for disk, node in nodes.items():
            is_draining = node.name in view.draining
            for number in sorted(listings[disk].volumes):
                is_spare = is_draining or number in seen
                basis = () if is_spare else self._basis(view, number, node)
                is_due = not basis or self._trimmed.get(number) != (disk, basis)
                if is_due and number < view.next_volume:
                    due.setdefault(disk, {})[number] = basis
                seen.update([number] * (not is_draining))
                await pacer.rest()
        self._trimmed = {number: own for number, own in self._trimmed.items() if number in seen}
        await answers_from(due, lambda disk: self._trim_on(disk, nodes[disk], due[disk]))

    async def _trim_on(self, disk: str, node: NodeLink, due: dict[int, Basis]) -> None:
        """A copy with no basis goes whole."""
        some, wanted, pacer = dict([*due.items()][:VOLUMES_A_CALL]), {}, Pacer()
        for number, basis in some.items():
            wanted[number] = self._wanted_of(self._catalog.view, number) if basis else b""
            await pacer.rest()
        await node.control.ask(TrimCached(wanted), CALL_WAIT)
        self._trimmed |= {number: (disk, basis) for number, basis in some.items() if basis}

    def _basis(self, view: View, number: int, node: NodeLink) -> Basis:
        """It is empty for a volume that was dropped. A restarted disk may have lost a trimming."""
        if not ((volume := view.volumes.get(number)) and node.vitals):
            return ()
        firsts = (
            min(max(first, self._first_of_newest(view, stream, rule.newest)), last + 1)
            for rule in self._rules
            if rule.newest
            for name, first, last in volume.spans
            if (stream := view.stream(name))
        )
        return node.vitals.incarnation, *firsts

    def _wanted_of(self, view: View, number: int) -> bytes:
        if number not in view.volumes:
            return b""
        return view.chosen_in(number, functools.partial(self._are_wanted, view)).tobytes()

    def _are_wanted(self, view: View, stream: Stream, variables: Ints, sequences: Ints) -> Flags:
        wanted = np.zeros(len(variables), bool)
        for rule in self._rules:
            own = [n for n in distinct(variables).tolist() if matches(rule, view.variable(n))]
            first = self._first_of_newest(view, stream, rule.newest) if rule.newest else 0
            wanted |= np.isin(variables, own) & (sequences >= first)
        return wanted

    def _first_of_newest(self, view: View, stream: Stream, count: int) -> int:
        """Returns the stream's first step that is among its simulation's newest, by their times."""
        streams = list(view.streams_in(stream.source)) or [stream]
        key = stream.source, count, max(one.changed for one in streams)
        if key not in self._cutoffs:
            self._cutoffs[key] = _cutoff(streams, count)
        cutoff = self._cutoffs[key]
        return stream.first_from(cutoff) if cutoff else stream.last + 1


def _cutoff(streams: list[Stream], count: int) -> Moment | None:
    """Returns the earliest of the newest moments that can be read, if any can."""
    moments = set[Moment]()
    for stream in streams:
        steps = stream.readable(None, np.arange(stream.first_kept, stream.last + 1))
        moments.update(stream.moments(steps[-count:]).pairs())
    return min(sorted(moments)[-count:], default=None)
