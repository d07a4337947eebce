"""Whether a gateway has missed a change of the config that bears on its answers. No I/O."""

from collections.abc import Callable, Mapping

from cubelake.config import LakeConfig
from cubelake.errors import Unavailable

# Each site of a config, with its revision. To a gateway, another config is later than its own if
# that has a higher revision for the gateway's site, or else a further site.
Edition = dict[str, int]
OVERRULING = "If this config is the right one, raise its site's number in `revisions` above {}"


class Editions:
    """That of this gateway's config, and what it knows of other gateways'."""

    def __init__(self, gateway: str, config: LakeConfig) -> None:
        self.own: Edition = {}
        self.recorded: Callable[[], Mapping[str, Edition]] = dict  # in the catalog, by gateway
        self._gateway, self._site = gateway, config.locate(gateway).site
        self._known_sites: set[str] = set()  # also those that were taken out by hand
        self._siblings: set[str] = set()
        self._later: dict[str, Edition] = {}  # as heartbeats have shown them
        self.configure(config)

    @property
    def revision(self) -> int:
        return self.own.get(self._site, 0)

    def configure(self, config: LakeConfig) -> None:
        kept = self._known_sites if config.revisions.get(self._site, 0) == self.revision else set()
        self.own = {site: config.revisions.get(site, 0) for site in config.sites}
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
        """A config that has been set back must not erase the sign of that."""
        recorded = self.recorded().get(self._gateway, {})
        is_of_use = bool(self._siblings or self.revision)
        return is_of_use and recorded != self.own and not self._is_revised(recorded)

    @property
    def is_outdated(self) -> bool:
        return bool(self._all_later())

    def require_latest(self) -> None:
        """An outdated gateway may lack a site, use a node that has left, or honour old grants."""
        for gateway, edition in self._all_later().items():
            lacking, revision = sorted(edition.keys() - self._known_sites), edition[self._site]
            has = f"the site {lacking[0]}" if lacking else f"revision {revision}"
            raise Unavailable(
                f"the config of {self._gateway} is out of date, since {gateway} has had one with"
                f" {has}. Deploy again. {OVERRULING.format(revision)}"
            )

    def _all_later(self) -> dict[str, Edition]:
        """A gateway that has left records nothing more, so its sites may have left too."""
        return self._later | {
            name: one
            for name, one in self.recorded().items()
            if (self._is_later if name in self._siblings else self._is_revised)(one)
        }

    def _is_revised(self, edition: Edition) -> bool:
        return edition.get(self._site, 0) > self.revision

    def _is_later(self, edition: Edition) -> bool:
        has_more = not self._known_sites.issuperset(edition)
        return self._is_revised(edition) or (has_more and edition.get(self._site) == self.revision)
