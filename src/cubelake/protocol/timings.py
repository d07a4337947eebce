"""Where an answer's time went. docs/monitoring.md says what each phase is."""

import math
from operator import itemgetter

import msgspec

from cubelake.scheduling.spent import Spent

# The machine, when it was asked, when it replied, and whether another had been asked in vain.
NodeCall = tuple[str, float, float, Spent, bool]
ACTIVITIES = "computing", "disk", "helpers", "waiting", "sending"
MOST = 0.9  # of the machines


class SiteTimings(msgspec.Struct, array_like=True):
    """Of one call to a site, or of all that an answer made."""

    seconds: dict[str, float] = {}  # by phase
    last_machine: str = ""  # the node that replied last
    calls: list[NodeCall] = []  # not yet summed up, since few answers' timings are ever read

    def summed_up(self) -> "SiteTimings":
        """A machine is done at its last reply, so that call stands for it."""
        if not self.calls:
            return self
        first, seconds = min(map(itemgetter(1), self.calls)), dict(self.seconds)
        latest = {call[0]: call for call in sorted(self.calls, key=itemgetter(2))}
        machines = sorted(latest.values(), key=itemgetter(2))
        most = machines[: math.ceil(MOST * len(machines))]
        last_machine, asked, ended, _, stood_in = machines[-1]
        seconds["machines.half"] = machines[(len(machines) - 1) // 2][2] - first
        seconds["machines.most"] = most[-1][2] - first
        seconds["machines.last"] = ended - first
        seconds["last.unasked"] = 0.0 if stood_in else asked - first
        seconds["last.standing_by"] = asked - first if stood_in else 0.0
        seconds |= _activities("most", most) | _activities("last", machines[-1:])
        return SiteTimings(seconds, last_machine)


def _activities(group: str, calls: list[NodeCall]) -> dict[str, float]:
    """The mean seconds of each."""
    computing = disk = helpers = inside = whole = 0.0
    for _, began, ended, spent, _ in calls:
        computing += spent.computing
        disk += spent.disk
        helpers += spent.helpers
        inside += spent.inside
        whole += ended - began
    waiting, sending = max(0.0, inside - computing - disk - helpers), max(0.0, whole - inside)
    sums = zip(ACTIVITIES, (computing, disk, helpers, waiting, sending), strict=True)
    return {f"{group}.{activity}": seconds / len(calls) for activity, seconds in sums}


class Timings(msgspec.Struct, array_like=True):
    entry: dict[str, float] = {}  # seconds by phase, at the entry gateway
    sites: dict[str, SiteTimings] = {}

    def seconds(self) -> dict[str, float]:
        """A site's phases are named SITE.PHASE."""
        return self.entry | {
            f"{site}.{phase}": seconds
            for site, own in self.sites.items()
            for phase, seconds in own.summed_up().seconds.items()
        }

    def last_site(self) -> str | None:
        """The one for which the answer waited longest."""

        def waited(site: str) -> tuple[float, float]:
            seconds = self.sites[site].seconds
            return seconds.get("relaying", 0.0), seconds["opening"]

        return max(self.sites, key=waited, default=None)

    def last_machine(self) -> str | None:
        """That site's node which replied last, if it asked any."""
        site = self.last_site()
        return (site and self.sites[site].summed_up().last_machine) or None
