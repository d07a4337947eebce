"""What sealing remembers between two looks at the site.

All of it only saves time, so any gateway can take over at any moment.
"""

import itertools
from collections import OrderedDict
from collections.abc import Iterable
from typing import NamedTuple

from cubelake.catalog.log.replica import Replica
from cubelake.errors import Conflict, CubelakeError, PeerBug
from cubelake.gateway.upkeep.sealing.job import SealJob
from cubelake.gateway.upkeep.sealing.pacing import SitePace
from cubelake.gateway.upkeep.sealing.plan import Unit
from cubelake.host.process import Failures
from cubelake.runtime import runtime

ALONE_FROM, STUCK_FROM = 2, 4  # failures of a volume
LONGEST_REST = 600.0


class Rota(OrderedDict[int, None]):
    """Numbers that are looked at in turn, a few at each look."""

    def next_few(self, most: int) -> list[int]:
        """Returns the first few, and moves them to the back."""
        first = list(itertools.islice(self, most))
        for number in first:
            self.move_to_end(number)
        return first


class Setback(NamedTuple):
    failures: int
    until: float
    why: str


class Setbacks:
    """The volumes that could not be sealed. Each rests twice as long after each failure."""

    def __init__(self, status: Failures) -> None:
        self._status = status
        self._by_volume: dict[int, Setback] = {}

    def note(self, volumes: list[int], error: CubelakeError, first_rest: float) -> None:
        for number in volumes:
            count = self.failures(number) + 1
            rest = min(LONGEST_REST, first_rest * 2 ** min(count - 1, 20))
            self._by_volume[number] = Setback(count, runtime().monotonic() + rest, str(error))
        if isinstance(error, Conflict | PeerBug) and len(volumes) == 1:
            self._status.note(("sealing", volumes[0]), "sealing", error, 2 * LONGEST_REST)

    def failures(self, *volumes: int) -> int:
        """Returns the most that any of these volumes has had."""
        return max(
            (self._by_volume[n].failures for n in volumes if n in self._by_volume), default=0
        )

    def is_resting(self, number: int) -> bool:
        return number in self._by_volume and runtime().monotonic() < self._by_volume[number].until

    def stuck(self, before: int) -> dict[int, str]:
        """Returns why each of the older volumes keeps failing."""
        older = ((number, one) for number, one in self._by_volume.items() if number < before)
        return {number: one.why for number, one in older if one.failures >= STUCK_FROM}

    def try_all_again(self) -> None:
        now = runtime().monotonic()
        for number, (failures, _, why) in self._by_volume.items():
            self._by_volume[number] = Setback(min(failures, STUCK_FROM - 1), now, why)

    def forget(self, number: int) -> None:
        self._by_volume.pop(number, None)
        self._status.clear(("sealing", number))

    def clear_status(self, volumes: Iterable[int] | None = None) -> None:
        for number in self._by_volume if volumes is None else volumes:
            self._status.clear(("sealing", number))


class Backlog:
    def __init__(self, catalog: Replica, status: Failures) -> None:
        self._catalog = catalog
        self.setbacks = Setbacks(status)
        self.pace = SitePace()
        self.jobs: list[SealJob] = []  # that are running
        self.busy: set[int] = set()  # their volumes
        self.families: dict[int, int] = {}  # of the closed volumes that wait
        self.live_fields: dict[int, int] = {}  # of volumes that have expired ones
        self.dead_since: dict[int, float] = {}  # of stripes with many expired fields
        self.broken_since: dict[int, float] = {}  # of stripes that repair cannot make whole
        self.uncopyable: set[int] = set()  # volumes that share a layer of cubes with others
        self.to_review = Rota()  # stripes that may be due to be sealed again
        self.in_parts: dict[
            int, int
        ] = {}  # the live bytes of stripes that are due, and go in parts
        self.emptying: int | None = None  # the one of those that may borrow room

    def is_using(self, number: int) -> bool:
        """A job reads that volume, or writes that stripe, or may be about to learn that it does."""
        volume = self._catalog.view.volumes.get(number)
        if volume and volume.stripe and not volume.stripe.shard_bytes:
            return any(job.has_begun and job.stripe in (0, number) for job in self.jobs)
        return number in self.busy

    def is_building(self, stripe: int) -> bool:
        """Such a stripe is queued for reclaiming once its job ends, however that does."""
        return any(job.stripe == stripe for job in self.jobs)

    def is_free(self, number: int) -> bool:
        """Whether a new job may take the volume."""
        return number not in self.busy and not self.setbacks.is_resting(number)

    def note_live(self, number: int, fields: int) -> None:
        """Records how many fields a volume has left, after some have expired."""
        self.live_fields[number] = fields
        if stripe := self._catalog.view.volumes[number].sealed_in:
            self.review(stripe)

    def review(self, stripe: int, *, broken: bool | None = None) -> None:
        self.to_review[stripe] = None
        if broken:
            self.broken_since.setdefault(stripe, runtime().monotonic())
        elif broken is not None:
            self.broken_since.pop(stripe, None)

    def forget(self, number: int) -> None:
        for known in (self.live_fields, self.dead_since, self.broken_since, self.families):
            known.pop(number, None)
        self.in_parts.pop(number, None)
        self.uncopyable.discard(number)
        self.setbacks.forget(number)

    def depth_of(self, number: int) -> int:
        stripe = self._catalog.view.volumes[number].stripe
        return stripe.depth if stripe else 0

    def stripe_unit(self, number: int) -> Unit:
        """Returns a stripe's live part, without any volume that has copies again."""
        volumes = self._catalog.view.volumes
        stripe = volumes[number].stripe if number in volumes else None
        inside = [n for n in (stripe.volumes if stripe else ()) if n and not volumes[n].disks]
        return self.unit(number, tuple(n for n in inside if self.live_fields.get(n, 1)))

    def unit(self, number: int, inside: tuple[int, ...]) -> Unit:
        """Returns the live part of some volumes of a stripe, or of one volume by itself."""
        volumes, fields, size = self._catalog.view.volumes, 0, 0
        for one in inside:
            live = self.live_fields.get(one, volumes[one].fields)
            fields, size = fields + live, size + volumes[one].bytes * live // volumes[one].fields
        may_copy = self.setbacks.failures(*inside) < ALONE_FROM and self.uncopyable.isdisjoint(
            inside
        )
        if not (inside and may_copy):
            return Unit(number, inside, fields, size)
        held = volumes[number].fields
        is_whole = fields in (held, sum(volumes[one].fields for one in inside))
        depth = -(-self.depth_of(number) * fields // held) if is_whole and held else 0
        return Unit(number, inside, fields, size, depth)
