"""Finds the stripes that cannot be repaired, do not suit the site's domains, or are partly dead."""

import math
from collections.abc import Iterator

from cubelake.config import Settings
from cubelake.gateway.locator import Locator
from cubelake.gateway.upkeep.sealing import plan
from cubelake.gateway.upkeep.sealing.assigning import Round
from cubelake.gateway.upkeep.sealing.backlog import STUCK_FROM, Backlog
from cubelake.gateway.upkeep.sealing.plan import Decay, Unit
from cubelake.placement import SealedLayout
from cubelake.placement.health import WAITED_FOR
from cubelake.runtime import runtime

STRIPES_A_LOOK = 64
CHEAP_PAUSE = 4  # times `seal_after`


class Reviewer:
    def __init__(self, backlog: Backlog, locator: Locator, settings: Settings) -> None:
        self._backlog, self._locator, self._settings = backlog, locator, settings

    def due_again(self, site: Round, hurried_before: int) -> Iterator[tuple[int, Unit]]:
        """Reviews a few stripes, and yields the family and the parts of each one that is due.

        Of those that go in parts, the nearest to its end may borrow room, and so is sure to end.
        """
        backlog, due = self._backlog, list(self._due(site, hurried_before))
        for _, live in due:
            if (
                self._goes_in_parts(site, live)
                and backlog.setbacks.failures(*live.volumes) < STUCK_FROM
            ):
                backlog.in_parts[live.number] = live.bytes
        backlog.emptying = min(
            backlog.in_parts, key=lambda n: (backlog.in_parts[n], n), default=None
        )
        for family, live in due:
            for part in self._free_parts(site, live):
                if not part.is_part or part.number == backlog.emptying or site.has_room([part]):
                    yield family, part
                else:
                    site.waiting.append(part.volumes[0])

    def _due(self, site: Round, hurried_before: int) -> Iterator[tuple[int, Unit]]:
        """The family and the live part of each."""
        backlog = self._backlog
        for number in backlog.to_review.next_few(STRIPES_A_LOOK):
            backlog.in_parts.pop(number, None)
            volume, layout = site.view.volumes.get(number), self._locator.layout_of(number)
            unit = backlog.stripe_unit(number)
            if not (volume and volume.stripe and isinstance(layout, SealedLayout) and unit.volumes):
                del backlog.to_review[number]
                continue
            outgrown, dead = site.code.is_wider_than(layout.code), 1 - unit.fields / volume.fields
            # Repair spreads a crowded stripe if the site has a domain for each of its shards.
            too_wide = site.code.shards < len(layout.disks) and site.health.is_crowded(layout)
            if plan.is_decayed(dead, unit.bytes, site_is_full=site.is_full):
                backlog.dead_since.setdefault(number, runtime().monotonic())
            elif not (outgrown or too_wide or number in backlog.broken_since):
                del backlog.to_review[number]
                continue
            if (
                (outgrown and site.code_for([unit]).is_wider_than(layout.code))
                or (too_wide and not site.is_full)
                or self._is_beyond_repair(site, number, layout)
                or self._has_decayed(site, unit, is_hurried=number < hurried_before)
            ):
                yield volume.stripe.family, unit

    def _is_beyond_repair(self, site: Round, number: int, layout: SealedLayout) -> bool:
        """Unless the site has shrunk, repair may yet succeed, and is far cheaper."""
        has_shrunk = site.code.shards < len(layout.disks)
        patience = 0 if has_shrunk else min(self._settings.repair_after, WAITED_FOR)
        return self._backlog.broken_since.get(number, math.inf) + patience <= runtime().monotonic()

    def _has_decayed(self, site: Round, unit: Unit, *, is_hurried: bool) -> bool:
        if (since := self._backlog.dead_since.get(unit.number)) is None:
            return False
        settings, stored = self._settings, site.view.volumes[unit.number].fields
        lives_for = max(map(site.view.last_expiry, unit.volumes)) - site.site_time
        dead, dead_for = 1 - unit.fields / stored, runtime().monotonic() - since
        is_expiring = not is_hurried and site.is_expiring(unit)
        return plan.is_worth_rewriting(
            Decay(dead, unit.bytes, dead_for, lives_for, is_expiring),
            0 if is_hurried else CHEAP_PAUSE * settings.seal_after,
            site.grace(unit),
            site_is_full=site.is_full,
            room_left=site.room_left,
        )

    def _goes_in_parts(self, site: Round, live: Unit) -> bool:
        """A deep stripe is too large to seal again. So is its rest, beside the parts that left."""
        stripe = site.view.volumes[live.number].stripe
        is_large = live.bytes > site.most_bytes or bool(stripe and stripe.successors)
        return is_large and not live.depth and self._backlog.depth_of(live.number) > 0

    def _free_parts(self, site: Round, live: Unit) -> list[Unit]:
        """What cannot be copied goes volume by volume."""
        backlog, stripe = self._backlog, live.number
        free = tuple(filter(backlog.is_free, live.volumes))
        if not free or not backlog.busy.isdisjoint(live.volumes):
            return []
        if not self._goes_in_parts(site, live):
            return [backlog.unit(stripe, free)]
        alone = [backlog.unit(stripe, (number,)) for number in free]
        parts = [one for one in alone if not one.depth]
        if copyable := tuple(one.volumes[0] for one in alone if one.depth):
            parts.append(backlog.unit(stripe, copyable))
        return [part._replace(is_part=part.volumes != live.volumes) for part in parts]
