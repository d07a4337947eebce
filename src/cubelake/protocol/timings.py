"""Where an answer's time went. docs/monitoring.md says what each phase is."""

import msgspec


class SiteTimings(msgspec.Struct, array_like=True):
    """Of one call to a site, or of all that an answer made."""

    seconds: dict[str, float] = {}  # by phase
    last_machine: str = ""  # the node that replied last


class Timings(msgspec.Struct, array_like=True):
    entry: dict[str, float] = {}  # seconds by phase, at the entry gateway
    sites: dict[str, SiteTimings] = {}

    def seconds(self) -> dict[str, float]:
        """A site's phases are named SITE.PHASE."""
        return self.entry | {
            f"{site}.{phase}": seconds
            for site, own in self.sites.items()
            for phase, seconds in own.seconds.items()
        }

    def last_site(self) -> str:
        """The one for which the answer waited longest. Empty if none answered."""

        def waited(site: str) -> tuple[float, float]:
            seconds = self.sites[site].seconds
            return seconds.get("relaying", 0.0), seconds["opening"]

        return max(self.sites, key=waited, default="")
