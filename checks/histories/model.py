"""What docs/simulations.md says that a run holds. It imports nothing of the product."""

from dataclasses import dataclass, field
from itertools import product

Key = tuple[int, int, int]  # member, parameter, day
SITES = ("orca", "lynx")
MEMBERS, PARAMS, DAYS = (1, 2), (165, 167), (1, 2, 3)


@dataclass(frozen=True)
class Call:
    kind: str
    members: tuple[int, ...]
    params: tuple[int, ...]
    days: tuple[int, ...]
    site: str | None
    attempt: int

    @property
    def fields(self) -> list[Key]:
        return list(product(self.members, self.params, self.days))


@dataclass
class Run:
    """Only a key's last version can come back, so no earlier one is kept."""

    versions: dict[Key, int] = field(default_factory=dict)
    live: dict[Key, dict[str, bool]] = field(default_factory=dict)  # False where withdrawn
    attempts: dict[tuple[int, int], int] = field(default_factory=dict)  # by member and day

    def readable(self, site: str | None = None) -> dict[Key, int]:
        return {
            key: self.versions[key]
            for key, sites in self.live.items()
            if any(shown and site in (None, name) for name, shown in sites.items())
        }

    def apply(self, call: Call, version: int) -> bool:
        """Make the change, or return False if the lake must answer with a conflict."""
        if call.kind in ("ingest", "supersede", "replace"):
            return self._upload(call, version)
        for key in call.fields:
            sites = self.live.get(key, {})
            if call.kind != "copy":
                sites |= {s: call.kind == "reinstate" for s in sites if call.site in (None, s)}
            elif call.site and any(sites.values()):
                sites[call.site] = True
        return True

    def _upload(self, call: Call, version: int) -> bool:
        readable = self.readable()
        for key in call.fields:
            holder = self.attempts.get((key[0], key[2]), 0)
            if holder > call.attempt:
                return False
            if holder == call.attempt and key in readable and call.kind != "replace":
                return False
        onward = [day for day in DAYS if day >= min(call.days)]
        for member, day in product(call.members, onward if call.kind == "supersede" else call.days):
            if self.attempts.get((member, day), 0) < call.attempt:
                self.attempts[member, day] = call.attempt
                for param in PARAMS:
                    self.live.pop((member, param, day), None)
        for key in call.fields:
            self.versions[key], self.live[key] = version, {str(call.site): True}
        return True
