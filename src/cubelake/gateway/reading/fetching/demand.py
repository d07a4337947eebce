"""A sample of who reads which series, from which the janitor learns what is popular."""

from collections import deque
from collections.abc import Collection

from cubelake.gateway.locator import Locator
from cubelake.model.arrays import Ints
from cubelake.node.calls import Read

ANALYSTS_A_BEAT, FAMILIES_A_BEAT = 8, 2048  # so that heartbeats stay small
BEATS_TOLD = 3  # for which each is told, since other gateways' heartbeats are not in step
Reads = Collection[tuple[Read, Ints, float]]


class Demand:
    def __init__(self, locator: Locator) -> None:
        self._locator, self._sample = locator, dict[str, Reads]()
        self._beats = deque[list[tuple[str, list[int]]]](maxlen=BEATS_TOLD)
        self.recent: list[tuple[str, list[int]]] = []  # analysts, and families of stripes

    def note(self, reads: Reads) -> None:
        """Of one request. Statistics and whole fields have no use for a second copy."""
        for call, _, _ in reads if len(self._sample) < ANALYSTS_A_BEAT else ():
            if call.want == "values" and not call.reduce:
                self._sample[call.analyst] = reads

    async def sum_up(self) -> None:
        sample, self._sample, found, room = self._sample, {}, [], FAMILIES_A_BEAT
        for analyst, reads in sample.items():
            volumes = (one for _, own, _ in reads for one in self._locator.locate(own).volumes)
            if room > 0 and (families := {v.stripe.family for v in volumes if v and v.stripe}):
                found.append((analyst, sorted(families)))
                room -= len(families)
        self._beats.append(found)
        self.recent = [one for beat in self._beats for one in beat]
