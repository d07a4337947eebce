"""This gateway among the others: all of this site's, and a few partners at each other site."""

import asyncio
import functools
import math
from collections.abc import Callable, Collection

import msgspec

from cubelake.config import GatewayConfig, LakeConfig, Settings
from cubelake.host.process import Background
from cubelake.membership.editions import Edition, Editions
from cubelake.membership.link import Link, look_for_restarts
from cubelake.protocol.status import Coverage, Losses
from cubelake.runtime import runtime
from cubelake.scheduling.hedging import HedgeBudget
from cubelake.transport import Call, Credentials, Peer

PARTNERS = 2
# One lost packet stalls a connection for a round trip, so a long link gets several.
DISTANT_LINES = 8
BULK_LINES = 12  # With those of its first batch, they carry a full basin in one flight.
BATCH_WINDOW = 2 << 20  # of TCP, on each. Use widens it to the 4 MB that Linux allows.


class Presence(msgspec.Struct):
    incarnation: int
    ready: bool
    oldest_pin: int | None
    revocations: tuple[int, float]  # their count, and a hash of them
    repairs_waiting: int
    repairs_sweeping: int
    config: int  # its fingerprint
    intake: float | None = None  # bytes a second, of uploads
    unwatched: list[str] = []  # nodes, by the janitor
    losses: Losses | None = None  # that its janitor knows of
    failures: dict[str, str] = {}  # the last error of each background job that is failing
    applied: tuple[int, int] | None = None  # the generation and index of its catalog
    edition: Edition | None = None  # of its config
    trouble: str | None = None  # why it cannot serve users
    expiry_limit: float | None = None  # the time by which its site lets fields expire
    knows_no_project: bool = False
    demand: list[
        tuple[str, list[int]]
    ] = []  # analysts, and families of stripes that they just read
    lag: float = 0.0  # seconds, of its event loop
    coverage: Coverage | None = None  # by second copies, if it is the janitor
    is_sure_of_no_project: bool = False  # None can have begun without its site's knowledge.


class Greet(Call[Presence]):
    caller: str = ""
    index: int = 0  # of the caller's catalog
    edition: Edition | None = None  # of its config


class Memory(msgspec.Struct):
    generation: int
    index: int
    ready: bool


class Recollect(Call[Memory]):
    """The reply's body is a checkpoint of the gateway's catalog."""


def identity_of(gateway: GatewayConfig) -> str:
    """No two processes can have the same at once."""
    return f"{gateway.name} at {gateway.host}:{gateway.peer_port}"


class GatewayLink(Link):
    def __init__(
        self,
        section: GatewayConfig,
        route: str | None,
        distant: bool,
        credentials: Credentials,
        settings: Settings,
        greeting: Callable[[], Greet],
    ) -> None:
        host, _, port = (route or f"{section.host}:{section.peer_port}").rpartition(":")

        peer = functools.partial(
            Peer, section.name, host, int(port), credentials, certified_as=section.host
        )
        if distant:
            self.small = peer(lines=DISTANT_LINES, distant=True, spread=True)
            wide = functools.partial(peer, distant=True, spread=True, window=BATCH_WINDOW)
            self.first_batches, self.bulk = wide(lines=DISTANT_LINES), wide(lines=BULK_LINES)
        else:
            self.small = peer()
            self.first_batches = self.bulk = peer()
        super().__init__(peer(), [self.small, self.first_batches, self.bulk], settings)
        self.address, self.identity = (section, route), identity_of(section)
        self.presence: Presence | None = None
        self.horizon = 0  # none of its requests reads a catalog state older than this
        self.requests = 0
        self.overtaken_at = -math.inf  # when another last answered a call in its place
        self.is_spare = False  # It gets no heartbeats, so it may well serve though it is not up.
        self.serving_since = math.inf  # without a break, as far as heartbeats show
        self._greeting = greeting
        self._calling_up: asyncio.Task[None] | None = None

    def call_up(self) -> asyncio.Task[None]:
        """Gives a spare its first heartbeat, which all who need it share."""

        async def check() -> None:
            await self.check()
            self.is_spare = False

        if not self._calling_up or self._calling_up.done():
            self._calling_up = asyncio.create_task(check())
        return self._calling_up

    async def beat(self, timeout: float) -> None:
        # A request that begins after the reply will see at least what is applied here now.
        greeting = self._greeting()
        presence = await self.control.ask(greeting, timeout)
        if not self.serving:
            self.serving_since = runtime().monotonic()
        self.presence, pin = presence, presence.oldest_pin
        self.horizon = greeting.index if pin is None else min(greeting.index, pin)

    @property
    def bulk_received(self) -> int:
        """A count that changes whenever bytes of a large reply arrive."""
        return self.first_batches.received + self.bulk.received

    def is_doubted(self) -> bool:
        """Whether it has been late with a call since its last heartbeat, or is with the next."""
        return self.overtaken_at > self.heard or self.is_late()

    def agrees_on(self, config: int) -> bool:
        """False only if it is known to run on a config with another fingerprint."""
        return not (self.up and self.presence and self.presence.config != config)

    @property
    def serving(self) -> bool:
        return self.up and self.presence is not None and self.presence.ready


class Gateways:
    def __init__(
        self,
        config: LakeConfig,
        name: str,
        credentials: Credentials,
        background: Background,
        greeting: Callable[[], Greet],
    ) -> None:
        self.name, self.site = name, config.locate(name).site
        [self.identity] = [
            identity_of(g) for g in config.sites[self.site].gateways if g.name == name
        ]
        self.incarnation = runtime().random.getrandbits(48)
        self.config, self.fingerprint = config, config.fingerprint()  # as last loaded
        self.editions = Editions(name, config)
        self.by_site: dict[str, list[GatewayLink]] = {}
        self.siblings: list[GatewayLink] = []
        self.hedges = HedgeBudget()
        self._seniors: list[GatewayLink] = []
        self._credentials = credentials
        self._background = background
        self._greeting = greeting
        self._heartbeats: dict[GatewayLink, asyncio.Task[None]] = {}

    def configure(self, config: LakeConfig) -> None:
        self.editions.configure(config)
        self.config, self.fingerprint = config, config.fingerprint()
        place = [g.name for g in config.sites[self.site].gateways].index(self.name)
        before = {link.name: link for link in self._heartbeats}
        self.by_site = {}
        for site_name, site in config.sites.items():
            links = []
            for section in site.gateways:
                if section.name == self.name:
                    continue
                route = config.routes.get(f"{self.site}>{section.name}")
                if section.name in before and before[section.name].address == (section, route):
                    links.append(before.pop(section.name))
                else:
                    links.append(self._connect(config, site_name, section, route))
            if site_name == self.site:
                self.siblings, self._seniors = links, links[:place]
            start = place % max(len(links), 1)  # Each gateway prefers different partners.
            self.by_site[site_name] = links[start:] + links[:start]
        for link in before.values():
            self._heartbeats.pop(link).cancel()
            link.close()

    def partners(self, site: str) -> list[GatewayLink]:
        """The least busy first, and one that may have fallen silent last."""
        serving = [link for link in self.by_site[site] if link.serving]
        if len(serving) > PARTNERS:
            serving = sorted(serving, key=GatewayLink.is_late)[:PARTNERS]
        return sorted(serving, key=lambda link: (link.is_doubted(), link.requests))

    async def look_for_starts(self, site: str) -> None:
        """Asks again the gateways that were not listening, or not ready, at the last heartbeat."""
        idle = [link for link in self.by_site[site] if not link.serving]
        starting = [link.check() for link in idle if link.up]
        await asyncio.gather(look_for_restarts(idle), *starting)

    async def stand_in(self, site: str, failed: Collection[GatewayLink]) -> GatewayLink | None:
        """Returns any other gateway of the site that serves, even one that was not watched."""
        others = [link for link in self.by_site[site] if link not in failed]
        while not (found := next((link for link in others if link.serving), None)):
            if not (spares := [link.call_up() for link in others if link.is_spare]):
                return None
            await asyncio.wait(spares, return_when=asyncio.FIRST_COMPLETED)
        return found

    def siblings_agree(self) -> bool:
        return all(link.agrees_on(self.fingerprint) for link in self.siblings)

    def knows_all_nodes(self) -> bool:
        """False if a sibling has, or has had, a config that may list further nodes."""
        return self.siblings_agree() and not self.editions.lacks_nodes()

    def leads(self) -> bool:
        """Whether this gateway does the site's upkeep. Two may for a while, which is harmless."""
        is_first = all(link.tried.is_set() and not link.serving for link in self._seniors)
        return is_first and not self.editions.is_outdated

    def _connect(
        self, config: LakeConfig, site: str, section: GatewayConfig, route: str | None
    ) -> GatewayLink:
        distant = site != self.site
        link = GatewayLink(
            section,
            route,
            distant,
            self._credentials,
            config.settings,
            self._greeting,
        )

        async def check() -> None:
            links = self.by_site[site]
            before = links[: links.index(link)]
            spare = sum(other.serving and not other.is_late() for other in before) >= PARTNERS
            if link.requests or not (distant and spare):  # Only a heartbeat ends a hung call.
                await (link.call_up() if link.is_spare else link.check())
                self.editions.note(link.name, link.presence.edition if link.presence else None)
            elif not link.is_spare:
                link.close()
                link.is_spare = True

        self._heartbeats[link] = self._background.repeat(check, config.settings.heartbeat)
        return link
