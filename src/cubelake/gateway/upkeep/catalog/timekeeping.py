"""Notes the site's time in the catalog, so that a jump of the clocks shows after a restart too."""

import logging

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import NoteClock
from cubelake.errors import Conflict, Unavailable
from cubelake.membership.clocks import ClockNote, SiteClock
from cubelake.membership.gateways import Gateways

log = logging.getLogger(__name__)


async def keep_time(catalog: Replica, clock: SiteClock, gateways: Gateways) -> None:
    if not catalog.ready:
        return
    note = clock.borne_out(_expiry_limits_elsewhere(gateways)) or clock.note_due()
    if catalog.view.clock is None:
        note = note or clock.judged()
    if note and gateways.leads():
        await catalog.propose(NoteClock(note))
        if note.jump:
            log.warning(
                "the site's clocks have jumped by %+.0f s, which is not believed", note.jump
            )


def _expiry_limits_elsewhere(gateways: Gateways) -> list[float | None]:
    """The least that each other site's gateways have said. They have come further since."""
    limits = []
    for site in gateways.by_site.keys() - {gateways.site}:
        heard = [link.presence for link in gateways.partners(site) if link.presence]
        limits.append(min(filter(None, (one.expiry_limit for one in heard)), default=None))
    return limits


async def accept_clocks(catalog: Replica, clock: SiteClock) -> float:
    """Takes an operator's word that the clocks are right. Returns the time that they show."""
    voted = clock.passed_by_most()
    if voted is None:
        raise Unavailable("too few of the site's machines answer to tell the time")
    if clock.is_split():
        raise Conflict(
            "no majority of the site's machines agrees on the time: put the wrong clocks right"
        )
    await catalog.propose(NoteClock(clock.stamped(ClockNote(voted))))
    return voted
