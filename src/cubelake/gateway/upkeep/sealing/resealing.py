"""Finds the stripes that cannot be repaired, are too narrow for the site, or are partly dead."""

import math
from collections.abc import Iterator

from cubelake.config import Settings
from cubelake.gateway.locator import Locator
from cubelake.gateway.upkeep.sealing import plan
from cubelake.gateway.upkeep.sealing.assigning import Round
from cubelake.gateway.upkeep.sealing.backlog import Backlog
from cubelake.gateway.upkeep.sealing.plan import Decay, Unit
from cubelake.layout import SealedLayout
from cubelake.layout.health import WAITED_FOR
from cubelake.membership.nodes import Nodes
from cubelake.runtime import runtime

STRIPES_A_LOOK = 64
CHEAP_PAUSE = 4  # times `seal_after`


class Reviewer:
    def __init__(
        self, backlog: Backlog, nodes: Nodes, locator: Locator, settings: Settings
    ) -> None:
        self._backlog, self._nodes, self._locator = backlog, nodes, locator
        self._settings = settings

    def due_again(self, site: Round, hurried_before: int) -> Iterator[tuple[int, Unit]]:
        """Reviews a few stripes, and yields the family and the parts of each one that is due."""
        backlog = self._backlog
        for number in backlog.to_review.next_few(STRIPES_A_LOOK):
            volume, layout = site.view.volumes.get(number), self._locator.layout_of(number)
            unit = backlog.stripe_unit(number)
            if not (volume and volume.stripe and isinstance(layout, SealedLayout) and unit.volumes):
                del backlog.to_review[number]
                continue
            outgrown, dead = site.code.is_wider_than(layout.code), 1 - unit.fields / volume.fields
            if plan.is_decayed(dead, unit.bytes, site_is_full=site.is_full):
                backlog.dead_since.setdefault(number, runtime().monotonic())
            elif not (outgrown or number in backlog.broken_since):
                del backlog.to_review[number]
                continue
            if (
                (outgrown and site.code_for([unit]).is_wider_than(layout.code))
                or self._is_beyond_repair(site, number, layout)
                or self._has_decayed(site, unit, is_hurried=number < hurried_before)
            ):
                yield from ((volume.stripe.family, part) for part in self._free_parts(site, unit))

    def _is_beyond_repair(self, site: Round, number: int, layout: SealedLayout) -> bool:
        """Unless the site has shrunk, repair may yet succeed, and is far cheaper."""
        has_shrunk = site.code.shards < len(layout.disks)
        patience = 0 if has_shrunk else min(self._settings.repair_after, WAITED_FOR)
        return self._backlog.broken_since.get(number, math.inf) + patience <= runtime().monotonic()

    def _has_decayed(self, site: Round, unit: Unit, *, is_hurried: bool) -> bool:
        if (since := self._backlog.dead_since.get(unit.number)) is None:
            return False
        settings, stored = self._settings, site.view.volumes[unit.number].fields
        lives_for = max(map(site.view.last_expiry, unit.volumes)) - self._nodes.now()
        decay = Decay(
            1 - unit.fields / stored, unit.bytes, runtime().monotonic() - since, lives_for
        )
        pause = 0 if is_hurried else CHEAP_PAUSE * settings.seal_after
        # A deep stripe took longer to write, so in a rolling window it takes longer to expire.
        depth = max(1, unit.bytes * stored / unit.fields / settings.volume_bytes)
        grace = depth * settings.abandon_after
        return plan.is_worth_rewriting(decay, pause, grace, site_is_full=site.is_full)

    def _free_parts(self, site: Round, live: Unit) -> list[Unit]:
        """A deep stripe is too large to seal again. What cannot be copied goes volume by volume."""
        backlog, stripe = self._backlog, live.number
        free = tuple(filter(backlog.is_free, live.volumes))
        if not free or not backlog.busy.isdisjoint(live.volumes):
            return []
        unit = backlog.unit(stripe, free)
        if unit.depth or unit.bytes <= site.most_bytes or not backlog.depth_of(stripe):
            return [unit]
        alone = [backlog.unit(stripe, (number,)) for number in free]
        parts = [one for one in alone if not one.depth]
        if copyable := tuple(one.volumes[0] for one in alone if one.depth):
            parts.append(backlog.unit(stripe, copyable))
        return parts
