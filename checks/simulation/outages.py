"""After a whole site's power cut its steps expire late, until an operator accepts its clocks.

That would hide any delay from the sweep, so the delay is judged first. Some seeds have no operator.
Their sweep begins later by the delay that is allowed, and must find every step expired.
"""

import time
from collections.abc import Iterator
from functools import partial

from checks.promises.health import await_no_complaint
from checks.promises.judge.findings import Finding, Promise
from checks.promises.judge.history import History
from checks.promises.record import Fault
from checks.promises.workload.sweep import EXPIRY_LAG
from checks.simulation.machine.install import rebind
from checks.simulation.machine.scheduler import current
from checks.simulation.rig import SimulatedRig
from cubelake.catalog.log.replica import Replica
from cubelake.errors import Unavailable
from cubelake.gateway.upkeep.catalog import timekeeping
from cubelake.membership.clocks import SiteClock

NOTE_AGE = 20.0  # seconds between a site's notes of the time, so that an outage looks longer


def accept_clocks(rig: SimulatedRig) -> dict[str, float]:
    """Returns by how many seconds each of those sites' expiry was late."""
    delays, accept = dict[str, float](), timekeeping.accept_clocks

    async def measure_and_accept(catalog: Replica, clock: SiteClock) -> float:
        if (voted := clock.passed_by_most()) and (passed := clock.surely_passed()):
            delays.setdefault(str(current().process.site), voted - passed)
        return await accept(catalog, clock)

    def ask(site: str) -> str | None:
        try:
            rig.lakes[site].accept_clocks()
        except Unavailable as error:
            return str(error)
        return None

    rebind(accept, measure_and_accept)
    for site in sorted(rig.servers.blackouts):
        await_no_complaint(partial(ask, site))  # The sweep reports a site that stays down.
    return delays


def wait_out_delays(faults: list[Fault], blackouts: dict[str, list[float]]) -> None:
    time.sleep(max((_allowed(faults, site, blackouts) for site in blackouts), default=0.0))


def judge_delays(
    history: History, blackouts: dict[str, list[float]], delays: dict[str, float]
) -> Iterator[Finding]:
    for site, delay in delays.items():
        untimed = _allowed(history.all(Fault), site, blackouts)
        if delay > untimed + EXPIRY_LAG:
            detail = f"{site}: by {delay:.0f} s, for {untimed:.0f} s"
            yield Finding(Promise.EXPIRY, "expiry is later than power cuts explain", detail)


def _allowed(faults: list[Fault], site: str, blackouts: dict[str, list[float]]) -> float:
    own = [fault for fault in faults if fault.may_be_inside(site)]
    return sum(_untimed(own, at) for at in blackouts[site])


def _untimed(faults: list[Fault], restarted: float) -> float:
    """The length of an outage, with any fault just before it that may have held up a note."""
    began = min(
        (one.start for one in faults if one.start <= restarted <= one.end), default=restarted
    )
    near = [one for one in faults if began - NOTE_AGE < one.end and one.start <= restarted]
    times = [restarted, *(at for one in near for at in (one.start, one.end))]
    return NOTE_AGE + max(times) - min(times)
