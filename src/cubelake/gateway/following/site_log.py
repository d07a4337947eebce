"""One site's log of a simulation, as far as a subscriber has heard it. No I/O."""

import itertools
import math
from collections import Counter, defaultdict, deque
from collections.abc import Collection, Iterator
from typing import NamedTuple

import numpy as np

from cubelake.catalog.simulations.stamps import Stamps
from cubelake.catalog.simulations.whole_log import Act
from cubelake.gateway.following.calls import Entry, SiteSource
from cubelake.gateway.following.naming import Key, unpack_keys
from cubelake.model.caching import cached_property
from cubelake.model.moments import Moment, Moments

Variables = frozenset[int]  # by their hashes
NONE = Variables()
HIDES = Act.WITHDRAW, Act.SUPERSEDE
AT_ONCE = 1e-3  # seconds between the stamps of one call's orders to several sites, at most


class Deed(NamedTuple):
    """What one change does to the followed fields of its step."""

    number: int
    act: Act
    variables: Variables
    at: float = 0.0  # by its site's clock, or as near to that as is known


class Log:
    def __init__(self, site: str, source: SiteSource, mark: str, settled: int) -> None:
        self.site, self.source, self.mark = site, source, mark
        self.settled = settled  # Changes up to it were there before the other sites were asked.
        self.entries, self.heard = deque(source.entries), source.heard
        self.is_short = False  # whether the merge needs a change beyond `entries`
        # These three have only the steps that were unpacked.
        self.standing = defaultdict[Moment, Variables](Variables)  # heard, and not withdrawn
        self.deeds = defaultdict[Moment, list[Deed]](list)  # heard or not, in order
        self._live = defaultdict[Moment, Variables](Variables)

    @property
    def is_heard(self) -> bool:
        return self.heard.after >= self.source.last

    @property
    def is_settled(self) -> bool:
        return bool(self.entries) and self.entries[0].number <= self.settled

    @cached_property
    def variables(self) -> dict[str, Variables]:
        hashes = self.source.variables.items()
        return {name: frozenset(np.frombuffer(own, "<u8").tolist()) for name, own in hashes}

    @cached_property
    def keys(self) -> dict[int, Key]:
        return {code: key for own in self.source.keys for code, key in unpack_keys(own).items()}

    @cached_property
    def checksums(self) -> dict[int, int]:
        """By the number of a change."""
        return dict(np.frombuffer(self.source.checksums, "<u4").reshape(-1, 2).tolist())

    @cached_property
    def sent(self) -> dict[int, Entry]:
        return {entry.number: entry for entry in self.source.entries}

    def next_of(self, moment: Moment) -> Entry | None:
        """The step's next change. It returns None, and asks for more, if that has not been sent."""
        number = next(self.coming(moment)).number
        self.is_short |= number not in self.sent
        return self.sent.get(number)

    def unpack(self, wanted: Collection[Moment]) -> None:
        """Takes in these steps, and the latest other one that stands. The source is `in_full`."""
        source, times = self.source, Moments.of(wanted).sortable()
        for name, packed in source.standing.items():
            moments = Moments.unpack(packed)
            if len(others := np.flatnonzero(~(taken := np.isin(moments.sortable(), times)))):
                taken[others[moments[others].sortable().argmax()]] = True
            for moment in moments[taken].pairs():
                self.standing[moment] |= self.variables[name]
        for name, packed in source.live.items():
            for moment in _among(packed, times):
                self._live[moment] |= self.variables[name]
        if source.history is None:
            return self._unpack_older(times)
        found, stamps = (
            defaultdict[Moment, dict[tuple[int, Act], Deed]](dict),
            Stamps(source.stamps),
        )
        for acts in source.history:
            moments, variables = Moments.unpack(acts.moments), self.variables[acts.variables]
            taken = np.isin(moments.sortable(), times)
            numbers = Moments.unpack(acts.numbers).base[taken]
            made = stamps.nearest(numbers, early=acts.act in (Act.SAVE, Act.SUPERSEDE)).tolist()
            for number, moment, at in zip(
                numbers.tolist(), moments[taken].pairs(), made, strict=True
            ):
                part = found[moment].get((number, acts.act))
                own = variables | part.variables if part else variables
                found[moment][number, acts.act] = Deed(number, acts.act, own, at)
        self.deeds.update((moment, sorted(own.values())) for moment, own in found.items())

    def _unpack_older(self, times: np.ndarray) -> None:
        """A gateway from before format 4 says less of the changes beyond its entries."""
        source, every = self.source, NONE.union(*self.variables.values())
        beyond = Counter((Act.WITHDRAW, at) for at in _among(source.withdrawing, times))
        beyond.update((Act.SAVE, at) for at in _among(source.saving, times))
        beyond.update((Act.COPY, at) for at in _among(source.copying, times))
        known: dict[int, tuple[Moment, Deed]] = {}
        for entry in source.entries:
            if not (entry.moment and entry.selected):
                continue
            act, own = Act.COPY if entry.copied else Act.SAVE, self.variables[entry.stream]
            if entry.kind == "withdrawn":
                act, own = Act.WITHDRAW, self.variables.get(entry.lost, every)
            known[entry.number] = entry.moment, Deed(entry.number, act, own, entry.saved_by or 0.0)
            if end := entry.undone_by:
                known.setdefault(end, (entry.moment, Deed(end, Act.WITHDRAW, every)))
        for _, (moment, deed) in sorted(known.items()):
            beyond[deed.act, moment] -= not self.heard.has(deed.number)
            self.deeds[moment].append(deed)
        for act, moment in +beyond:
            self.deeds[moment].append(Deed(source.last + 1, act, every))
        for packed in source.readable:
            self._live.update(dict.fromkeys(_among(packed, times), every))

    def coming(self, moment: Moment) -> Iterator[Deed]:
        return (one for one in self.deeds.get(moment, ()) if not self.heard.has(one.number))

    def next_deeds(self, moment: Moment, variables: Variables, after: int = 0) -> Iterator[Deed]:
        """Yields the next unheard change of each of these fields, with those that it is for."""
        for deed in self.coming(moment):
            if deed.number > after and (own := deed.variables & variables):
                yield deed._replace(variables=own)
                if not (variables := variables - own):
                    return

    def hidden_next(self, moment: Moment, variables: Variables, after: int = 0) -> Variables:
        deeds = self.next_deeds(moment, variables, after)
        return NONE.union(*(one.variables for one in deeds if one.act in HIDES))

    def reinstated_at(self, moment: Moment, at: float) -> Variables:
        """The heard and standing fields that the call of that time is known to have reinstated."""
        deeds, stamps = self.deeds.get(moment, ()), Stamps(self.source.stamps)
        heard = (one for one in deeds if one.act == Act.REINSTATE and self.heard.has(one.number))
        own = (one for one in heard if abs((stamps.of(one.number)[0] or math.inf) - at) < AT_ONCE)
        return NONE.union(*(one.variables for one in own)) & self.standing.get(moment, NONE)

    def copies(self, moment: Moment) -> Variables:
        """The fields that were last heard to be saved as copies."""
        copies = NONE
        for number, act, own, _ in self.deeds.get(moment, ()):
            if act in (Act.SAVE, Act.COPY) and self.heard.has(number):
                copies = copies | own if act == Act.COPY else copies - own
        return copies

    def readable(self, moment: Moment) -> Variables:
        return self._live.get(moment, NONE)

    def holding(self, moment: Moment) -> Variables:
        """The fields that stand and have not expired. Only live fields are ever hidden."""
        if not (held := self.standing.get(moment, NONE)):
            return NONE
        deeds = list(self.next_deeds(moment, held))
        leaving = NONE.union(*(one.variables for one in deeds if one.act in HIDES))
        staying = held.difference(*(one.variables for one in deeds))
        # An older gateway says what can be read only if it knows that other sites have had steps.
        source = self.source
        is_known = source.history is not None or (source.seen and source.written_at[1:])
        return leaving | (staying & self.readable(moment) if is_known else staying)

    def earlier_step(self, than: Entry) -> Moment | None:
        """The first earlier step that the change would overtake, if it were brought forward."""
        before = itertools.takewhile(lambda entry: entry is not than, self.entries)
        steps = (one.moment for one in before if one.selected and one.kind != "withdrawn")
        return next((at for at in steps if at and than.moment and at < than.moment), None)

    def bring_forward(self, entry: Entry) -> None:
        self.entries.remove(entry)
        self.entries.appendleft(entry)

    def hear(self, number: int) -> None:
        self.heard = self.heard.adding(number)
        while self.entries and self.heard.has(self.entries[0].number):
            self.entries.popleft()


def _among(packed: bytes, times: np.ndarray) -> list[Moment]:
    moments = Moments.unpack(packed)
    return moments[np.isin(moments.sortable(), times)].pairs()
