"""Tells a step that lacks fields from one of a model that writes some variables less often.

Such a model also leaves a variable out of one of the two steps before, or of the two after.
"""

from collections import defaultdict, deque
from collections.abc import Hashable, Iterator
from dataclasses import dataclass
from typing import Generic, Protocol, TypeVar

from cubelake.model.field import Identity
from cubelake.model.moments import Moment

NEIGHBOURS = 2  # on each side


class Written(Protocol):
    moment: Moment
    variables: set[Identity]

    @property
    def series(self) -> Hashable: ...
    def put_aside(self) -> None: ...
    def discard(self) -> None: ...


S = TypeVar("S", bound=Written)


@dataclass
class _Doubt:
    lacking: set[Identity]
    neighbours_to_come: int = NEIGHBOURS


class ShortSteps(Generic[S]):
    def __init__(self) -> None:
        self.held: dict[S, _Doubt] = {}
        self._recent = defaultdict[Hashable, deque[set[Identity]]](lambda: deque(maxlen=NEIGHBOURS))
        self._leads: dict[Hashable, int] = {}  # of each series' last step

    def is_like_the_last(self, step: S) -> bool:
        recent = self._recent[step.series]
        return bool(recent) and step.variables >= recent[-1]

    def to_save(self, ended: S, *, may_be_short: bool) -> Iterator[S]:
        """Yields the held steps that this one explains, and then itself unless it is held."""
        recent, lead = self._recent[ended.series], ended.moment[1]
        # Many variables have no step 0, so a forecast's first step is nobody's neighbour.
        begins_anew = lead < self._leads.get(ended.series, lead)
        self._leads[ended.series] = lead
        for step, doubt in [own for own in self.held.items() if own[0].series == ended.series]:
            if step.moment == ended.moment and step.variables <= ended.variables:
                del self.held[step]  # A restarted job has written it again.
                step.discard()
            elif doubt.neighbours_to_come and not begins_anew:
                doubt.neighbours_to_come -= 1
                doubt.lacking &= ended.variables
                if not doubt.lacking:
                    yield step
                    del self.held[step]
                elif not doubt.neighbours_to_come:
                    step.put_aside()
        if begins_anew:
            recent.clear()
        is_smaller = may_be_short and recent and ended.variables < recent[-1]
        lacking = set.intersection(*recent) - ended.variables if is_smaller else set()
        recent.append(ended.variables)
        if lacking:
            self.held[ended] = _Doubt(lacking)
        else:
            yield ended
