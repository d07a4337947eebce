"""Whether a gateway has missed a change of the config that bears on its answers. No I/O."""

from collections.abc import Callable, Mapping

import msgspec
from msgspec.structs import replace

from cubelake.config import LakeConfig
from cubelake.errors import Unavailable

OVERRULING = (
    "If this config is the right one, give `revision of {}` in its `routes` a number above {}"
)


class Edition(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """To a gateway, another config is later than its own if that has a higher revision for the
    gateway's site, or else a further site. So is one that has been revised and lacks the site."""

    revisions: dict[str, int] = {}  # of each of its sites
    fingerprint: int = 0
    nodes: int = 0  # at its gateway's site
    written: int = 0

    def supersedes(self, other: "Edition") -> bool:
        """Whether it was written after every change to the other, whatever its own revisions."""
        return self.written > max([other.written, *other.revisions.values()])


class Editions:
    """That of this gateway's config, and what it knows of other gateways'."""

    def __init__(self, gateway: str, config: LakeConfig) -> None:
        self.own = Edition()
        self.recorded: Callable[[], Mapping[str, Edition]] = dict  # in the catalog, by gateway
        self._gateway, self._site = gateway, config.locate(gateway).site
        self._stated = 0  # the site's revision in the file, which `own` may have passed
        self._known_sites: set[str] = set()  # also those that were taken out by hand
        self._siblings: set[str] = set()
        self._later: dict[str, Edition] = {}  # as heartbeats have shown them
        self.configure(config)

    @property
    def revision(self) -> int:
        return self._revision_in(self.own)

    def configure(self, config: LakeConfig) -> None:
        """A revision that was adopted lasts until the file's is set back again."""
        revisions = {site: config.revisions.get(site, 0) for site in config.sites}
        before, self._stated = self._stated, revisions[self._site]
        if self._stated >= before:
            revisions[self._site] = max(self._stated, self.revision)
        kept = self._known_sites if revisions[self._site] == self.revision else set()
        nodes = len(config.sites[self._site].disks())
        self.own = Edition(revisions, config.fingerprint(), nodes, config.written)
        self._known_sites = {*kept, *config.sites}
        self._siblings = {one.name for one in config.sites[self._site].gateways} - {self._gateway}
        self._later = {name: one for name, one in self._later.items() if self._is_later(one)}

    def note(self, gateway: str, edition: Edition | None) -> None:
        """Takes what another gateway says of its config, even one that this config lacks."""
        if edition and self._is_later(edition):
            self._later[gateway] = edition
        elif edition:
            self._later.pop(gateway, None)

    def is_to_be_recorded(self) -> bool:
        """A config that has been set back must not erase the sign of a later one."""
        recorded = self.recorded().get(self._gateway, Edition())
        is_of_use = bool(self._siblings or self.revision or recorded.nodes)
        return is_of_use and recorded != self.own and not self._is_revised(recorded)

    @property
    def is_outdated(self) -> bool:
        return bool(self._all_later())

    def lacks_nodes(self) -> bool:
        """Whether a sibling has recorded further nodes. None can leave without a new revision."""
        theirs = (one for name, one in self.recorded().items() if name in self._siblings)
        level = (one for one in theirs if self._revision_in(one) == self.revision)
        return any(one.nodes > self.own.nodes for one in level)

    def require_latest(self) -> None:
        """An outdated gateway may lack a site, use a node that has left, or honour old grants."""
        for gateway, edition in self._all_later().items():
            if self._site not in edition.revisions:
                raise Unavailable(
                    f"{self._site} has been removed from the lake, by the config of {gateway}."
                    " Use another site, or else deploy again"
                )
            lacking = sorted(edition.revisions.keys() - self._known_sites)
            revision = max(self._revision_in(edition), edition.written)
            has = f"the site {lacking[0]}" if lacking else f"revision {revision}"
            raise Unavailable(
                f"the config of {self._gateway} is out of date, since {gateway} has had one with"
                f" {has}. Deploy again. {OVERRULING.format(self._site, revision)}"
            )

    def _all_later(self) -> dict[str, Edition]:
        """The operator's folder may have come back from a backup, and count from there.

        So a config that lists the same as a later one has missed nothing, and takes its revision.
        One that was written since may differ in anything, and counts as revised at that time.
        """
        if not (later := self._find_later()):
            return later
        alike = [one for one in later.values() if one.fingerprint == self.own.fingerprint]
        revision = max(map(self._revision_in, [self.own, *alike]))
        if any(self.own.supersedes(one) and self._is_revised(one) for one in later.values()):
            revision = max(revision, self.own.written)
        self.own = replace(self.own, revisions=self.own.revisions | {self._site: revision})
        self._later = {name: one for name, one in self._later.items() if self._is_later(one)}
        return self._find_later()

    def _find_later(self) -> dict[str, Edition]:
        """A gateway that has left records nothing more, so its sites may have left too."""
        return self._later | {
            name: one
            for name, one in self.recorded().items()
            if one.revisions != self.own.revisions  # Every request asks, and most are the same.
            and (self._is_later if name in self._siblings else self._is_revised)(one)
        }

    def _revision_in(self, edition: Edition) -> int:
        return edition.revisions.get(self._site, 0)

    def _is_revised(self, edition: Edition) -> bool:
        return self._revision_in(edition) > self.revision

    def _is_later(self, edition: Edition) -> bool:
        if self._site not in edition.revisions:  # A site that leaves raises every revision.
            own = self.own.revisions
            has_risen = any(n > own.get(site, n) for site, n in edition.revisions.items())
            return has_risen and not self.own.supersedes(edition)
        has_more = not self._known_sites.issuperset(edition.revisions)
        is_level = edition.revisions.get(self._site) == self.revision
        is_no_older = is_level or edition.supersedes(self.own)
        return self._is_revised(edition) or (has_more and is_no_older)
