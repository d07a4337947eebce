"""Who a token names, and revocations, which spread from site to site.

A subject's revocations have rising numbers, and a token carries a number just above the last one
that its gateway knew. So no clock decides which tokens a revocation ends. The operator's token is
made without a gateway. It is named in a file that is deployed, and has a serial number of its own.
"""

import asyncio
import functools
import math
from collections.abc import Callable, Collection, Iterator
from pathlib import Path

import msgspec
import xxhash

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Revoke
from cubelake.config import LakeConfig
from cubelake.errors import Forbidden, Unauthorized, Unavailable
from cubelake.gateway.federation.routes import Routes
from cubelake.host.process import Background
from cubelake.membership.gateways import GatewayLink, Gateways
from cubelake.membership.nodes import Nodes
from cubelake.runtime import runtime
from cubelake.scheduling.tasks import answers_from
from cubelake.security import tokens
from cubelake.security.claims import (
    is_still_granted,
    with_grants_named,
    with_projects_left,
    without_grants,
)
from cubelake.security.provider import Provider, check_config
from cubelake.security.tokens import FOLDER_SUBJECT, KNOWN_TOKENS, SIGN_IN, Identity, Issuer
from cubelake.transport import Call, Credentials
from cubelake.transport.server import Handlers

LAST_FOLDER_TOKEN = "folder-token"  # The revocations hold the highest revoked serial by this name.
UNKNOWN_ISSUER = "?"  # in place of the id of the admin who issued a token before format 5
GATEWAY_WAIT = 3.0
VOTE_HOLDS_FOR, FAR_FROM_EXPIRY = 1.0, 60.0  # seconds. Nearer to it, each request takes a vote.
INSIDE, OUTSIDE = "inside:", "outside:"
LEASES_BEGAN = "leases-began"  # The revocations hold that time too, so an upgrade ends no lease.
RENEWALS_A_LEASE = 30


class MergeRevocations(Call[None]):
    tokens: dict[str, float]


class NameFolderToken(Call[str]):
    """Asks for the id of the admin token that was last deployed to the gateway's machine."""


def revocation_name(scope: str | None, token_id: str | None, subject: str | None) -> str:
    """With a site as its scope, a revocation touches only tokens that are confined to that site."""
    name = f"subject:{subject}" if token_id is None else f"id:{token_id}"
    return name if scope is None else f"site:{scope}/{name}"


OF_OPERATOR = revocation_name(None, None, FOLDER_SUBJECT)


def has_unknown_issuer(identity: Identity) -> bool:
    origin = identity.origin
    return not (origin.id.startswith(SIGN_IN) or origin[:2] == (FOLDER_SUBJECT, None))


def _blockers(scope: str | None, subject: str) -> list[str]:
    """What keeps a subject from signing in: its own revocation, and that of its sign-ins."""
    return [revocation_name(scope, None, subject), revocation_name(scope, SIGN_IN + subject, None)]


def last_issue_name(subject: str) -> str:
    """Under this name, the revocations also hold when the subject's latest token was issued.

    It spreads to the other sites with them, and matches no token.
    """
    return f"issued:{subject}"


def readmission_name(revocation: str) -> str:
    """Under this name, they hold when a revoked subject was allowed to sign in again."""
    return f"readmitted:{revocation}"


def issued_by_name(revocation: str) -> str:
    """Under this name, a revocation also ends the tokens that were issued with those it names."""
    return f"issued-by:{revocation}"


def outside_name(subject: str, mark: str) -> str:
    """Under this name, they hold when a sign-in showed the subject outside a grant's group."""
    return f"{OUTSIDE}{mark}:{subject}"


def inside_name(subject: str, mark: str) -> str:
    """Under this name, they hold when a sign-in lately showed it in that group."""
    return f"{INSIDE}{mark}:{subject}"


class Access:
    def __init__(
        self,
        catalog: Replica,
        nodes: Nodes,
        gateways: Gateways,
        routes: Routes,
        credentials: Credentials,
    ) -> None:
        self._catalog, self._nodes, self._gateways = catalog, nodes, gateways
        self._routes = routes
        verify = functools.partial(tokens.verify, credentials.secret, now=0.0)
        self.is_of_secret = functools.partial(tokens.may_be_signed_with, credentials.secret)
        self._signed = functools.lru_cache(KNOWN_TOKENS)(verify)
        self.provider: Provider | None = None
        self._fetching: asyncio.Task[None] | None = None
        self.signed_in: dict[str, Identity] = {}  # the token that each subject last showed here
        # By subject and a grant's mark, the latest sign-in that a token shown here went back to.
        self._inside: dict[tuple[str, str], float] = {}
        self._unrevoked: set[Identity] = set()  # by the revocations and the config in `_basis`
        self._basis: object = None
        self._fingerprint: tuple[object, tuple[int, float]] = None, (0, 0.0)  # with its basis
        self._lead, self._voted_at = 0.0, -math.inf  # of the site's time, over this machine's
        self.handlers: Handlers = {MergeRevocations: self._merge, NameFolderToken: self._name_token}

    def configure(self, config: LakeConfig, background: Background) -> None:
        """Takes up a new or changed sign-in."""
        if config.sign_in == (self.provider and self.provider.config):
            return
        if config.sign_in:
            check_config(config.sign_in, list(config.sites))
        if self._fetching:
            self._fetching.cancel()
        self.provider, self.signed_in = None, {}
        if config.sign_in:
            site, _, section = config.locate(self._gateways.name)
            self.provider = Provider(config.sign_in, site, Path(section.data))
            self._fetching = background.repeat(self.provider.keep_fresh, 0)

    def provider_of(self, token: str) -> Provider | None:
        """None for a token that looks like the lake's own."""
        return None if token.startswith(tokens.OWN_PREFIX) else self.provider

    def identify(self, token: str) -> Identity:
        """By the catalog as it stands, which `catch_up` must have brought up to date."""
        identity = self.identify_unchecked(token)
        self._catalog.require_ready()
        if self.provider_of(token):
            self._gateways.editions.require_latest()
            self.signed_in[identity.subject] = identity
        return identity

    def identify_unchecked(self, token: str) -> Identity:
        """Without a catalog too, and so the token may have been revoked."""
        identity = self._bearer(token)
        if (now := self._now_for(identity.expires)) >= identity.expires:
            if (self._nodes.clock.passed_by_most() or 0) < identity.expires:  # A clock is wrong.
                raise Unavailable("too few nodes answer to tell whether the token has expired")
            tokens.require_unexpired(identity, now)
        self._require_unrevoked(identity)
        for mark in identity.earned:
            key = identity.origin.subject, mark
            self._inside[key] = max(self._inside.get(key, 0.0), identity.earned_at)
        return identity

    def _now_for(self, expires: float) -> float:
        """The site's time. A vote goes through all its machines, so a recent one may stand."""
        own, at = runtime().wall_time(), runtime().monotonic()
        if at > self._voted_at + VOTE_HOLDS_FOR or own + self._lead > expires - FAR_FROM_EXPIRY:
            now = self._nodes.now()
            self._lead, self._voted_at = now - own, at
            return now
        return own + self._lead

    async def catch_up(self) -> None:
        """Learns of every revocation that the site has acknowledged."""
        self._catalog.require_in_reach()
        await self._catalog.current()
        self._gateways.editions.require_latest()

    async def confirm(self, token: str, identity: Identity) -> None:
        """Raises unless a call that has begun may go on. It may outlast its token's expiry."""
        if not self._catalog.fresh_index:  # An upload asks this for each chunk.
            await self._catalog.current()
        self._gateways.editions.require_latest()
        self._require_unrevoked(identity)
        if identity.signed_in and self._bearer(token) != identity:
            raise Unavailable(f"the rights of {identity.subject!r} have changed; send it again")

    def _bearer(self, token: str) -> Identity:
        provider = self.provider_of(token)
        return provider.identify(token) if provider else self._signed(token)

    def _require_unrevoked(self, identity: Identity) -> None:
        view, config = self._catalog.view, self._gateways.config
        basis = view, view.revoked_at, config
        if basis != self._basis or len(self._unrevoked) > KNOWN_TOKENS:
            self._unrevoked.clear()
        self._basis = basis
        if identity in self._unrevoked:
            return
        if not is_still_granted(config.sign_in, self._in_groups(identity)):
            raise Unauthorized(
                f"the token has ended, since {identity.origin.subject!r} lost a grant, or has not"
                " signed in for longer than `sign_in.lease`"
            )
        if self.is_revoked(identity):
            raise Unauthorized(f"the token of {identity.subject!r} was revoked")
        # A sign-in rests on what other sign-ins have shown, and a revoked operator on a file.
        is_redeployed = identity.subject == FOLDER_SUBJECT and OF_OPERATOR in view.revoked
        if not (is_redeployed or identity.origin.id.startswith(SIGN_IN) or identity.earned):
            self._unrevoked.add(identity)

    def is_revoked(self, identity: Identity) -> bool:
        return self._has_ended(identity, lambda: identity.id == self._folder_token_id())

    def has_lost_its_rights(self, owner: Identity) -> bool:
        """For what was ordered with a token, and outlasts its lifetime and further deploys."""
        if tokens.serial_of(owner.id):
            return self._has_ended(owner, lambda: True)
        return self.is_revoked(self.as_granted(owner))

    def as_granted(self, owner: Identity) -> Identity:
        return with_projects_left(self._gateways.config.sign_in, self._in_groups(owner))

    def _in_groups(self, identity: Identity) -> Identity:
        """Takes away the grants that a later sign-in has ruled out, or that none has renewed."""
        if not (identity.earned or self._gateways.config.sign_in):
            return identity
        identity = self._with_grants_named(identity)
        return without_grants(identity, [*self._left_groups(identity), *self._lapsed(identity)])

    def _with_grants_named(self, identity: Identity) -> Identity:
        return with_grants_named(self._gateways.config.sign_in, identity, self._marks_of)

    def _marks_of(self, subject: str) -> set[str]:
        """Returns those of the grants that the subject is recorded to have, or to have lost."""
        names = (name for name in self._catalog.view.revoked if name.endswith(subject))
        parts = (name.split(":", 2) for name in names if name.startswith((INSIDE, OUTSIDE)))
        return {mark for _, mark, whose in parts if whose == subject}

    def _left_groups(self, identity: Identity) -> dict[str, float]:
        subject, revoked = identity.origin.subject, self._catalog.view.revoked
        seen = self.provider.outside if self.provider else {}
        since = {
            mark: max(seen.get((subject, mark), 0.0), revoked.get(outside_name(subject, mark), 0.0))
            for mark in identity.earned
        }
        return {mark: when for mark, when in since.items() if when > identity.earned_at}

    def _lapsed(self, identity: Identity) -> Iterator[str]:
        """A provider never says by itself that someone has left, so a grant must be shown again."""
        subject, revoked = identity.origin.subject, self._catalog.view.revoked
        for mark in identity.earned if self.provider else ():
            shown = self._inside.get((subject, mark), 0), revoked.get(inside_name(subject, mark), 0)
            since = max(identity.earned_at, revoked.get(LEASES_BEGAN, math.inf), *shown)
            if self._now_for(end := since + self._lease) > end:
                yield mark

    @property
    def _lease(self) -> float:
        return self.provider.config.lease if self.provider else math.inf

    async def record_left_groups(self) -> None:
        """Tells every gateway when a sign-in has shown someone outside a group that they were in.

        The earlier sign-in may have been shown to another gateway, so being in it is recorded too.
        """
        if not (self._catalog.ready and self.provider):
            return
        view, seen = self._catalog.view, self.provider.outside
        lasting = [*view.issued_tokens, *(row.order.owner for row in view.mirrors.values())]
        lasting = [*map(self._with_grants_named, lasting)]
        members = [(one.origin.subject, m, one.earned_at) for one in lasting for m in one.earned]
        members += [(*key, when) for key, when in self._inside.items()]
        for name in (name for name in view.revoked if name.startswith(INSIDE)):
            _, mark, subject = name.split(":", 2)
            members.append((subject, mark, view.revoked[name]))
        news = dict[str, float]()
        for subject, mark, since in members:
            inside, outside = inside_name(subject, mark), outside_name(subject, mark)
            if since < (left := view.revoked.get(outside, 0.0)):
                continue
            if seen.get((subject, mark), 0.0) > since:
                news[outside] = seen[subject, mark]
            elif view.revoked.get(inside, -1.0) < max(left, since - self._lease / RENEWALS_A_LEASE):
                news[inside] = max(since, news.get(inside, 0.0))
        if members and LEASES_BEGAN not in view.revoked:
            news[LEASES_BEGAN] = self._nodes.now()
        if news:
            await self._announce(news)

    def _has_ended(self, identity: Identity, was_deployed: Callable[[], bool]) -> bool:
        revoked, sign_in = self._catalog.view.revoked, self._gateways.config.sign_in
        if not (
            self.is_of_secret(identity) and is_still_granted(sign_in, self._in_groups(identity))
        ):
            return True
        is_newer = tokens.serial_of(identity.id) > revoked.get(LAST_FOLDER_TOKEN, -1.0)
        for scope in {None, identity.origin.site} if has_unknown_issuer(identity) else ():
            if issued_by_name(revocation_name(scope, UNKNOWN_ISSUER, None)) in revoked:
                return True
        for scope in {None, identity.site}:
            names = _blockers(scope, identity.subject)[: 2 if identity.signed_in else 1]
            since = max(revoked.get(name, -1.0) for name in names)
            if identity.issued <= since and not (is_newer and was_deployed()):
                return True
            if revocation_name(scope, identity.id, None) in revoked:
                return True
        if any(self._last_revocation_of(one) > one.after for one in identity.issuers):
            return True
        # The provider goes on giving new tokens, so these are refused whenever it gave them.
        scopes = {None, identity.site} if identity.signed_in else ()
        return any(self._blocks(scope, identity.subject) for scope in scopes)

    def _folder_token_id(self) -> str:
        """It is read afresh, so that an operator who was revoked gets in by deploying."""
        try:
            return (
                Path(self._gateways.config.secret_file)
                .with_name(tokens.FOLDER_TOKEN_ID)
                .read_text()
            )
        except OSError:
            return ""

    async def _name_token(self, call: NameFolderToken, body: memoryview) -> str:
        return self._folder_token_id()

    def issuers_for(self, admin: Identity) -> tuple[Issuer, ...]:
        """Returns the issuers of a token that this admin issues now."""
        issuer = admin.as_issuer()
        return (issuer._replace(after=self._last_revocation_of(issuer)), *admin.issuers)

    def _last_revocation_of(self, issuer: Issuer) -> float:
        names = (
            revocation_name(scope, token_id, issuer.subject)
            for scope in (None, issuer.site)
            for token_id in (None, issuer.id)
        )
        return max(self._catalog.view.revoked.get(issued_by_name(name), 0.0) for name in names)

    def _blocks(self, scope: str | None, subject: str) -> bool:
        revoked = self._catalog.view.revoked
        readmitted = revoked.get(readmission_name(revocation_name(scope, None, subject)), 0.0)
        return any(revoked.get(name, -1.0) > readmitted for name in _blockers(scope, subject))

    def fingerprint(self) -> tuple[int, float]:
        """Every heartbeat carries it, and each analyst's token adds to the revocations."""
        view = self._catalog.view
        if self._fingerprint[0] != (basis := (view, view.revoked_at)):
            packed = msgspec.msgpack.encode(dict(view.revoked), order="deterministic")
            hashed = float(xxhash.xxh3_64_intdigest(packed) >> 12) if view.revoked else 0.0
            self._fingerprint = basis, (len(view.revoked), hashed)
        return self._fingerprint[1]

    async def record_issue(self, subject: str, site: str | None) -> float:
        """Returns a new token's place among revocations: after those known here, and no others.

        No clock can tell whether a revocation at a site that is cut off came before the token.
        """
        names = [revocation_name(scope, None, subject) for scope in (None, site)]
        when = await self._after_revocations(names, 0.0)
        await self._catalog.propose(Revoke({last_issue_name(subject): when}))
        return when

    async def revoke(
        self, scope: str | None, token_id: str | None, subject: str | None, keep_issued: bool
    ) -> list[str]:
        """Returns the sites that could not be told yet, and any gateways that had to be asked."""
        nodes, name = self._nodes, revocation_name(scope, token_id, subject)
        # Sign-ins and older tokens carry a time. Each clock was read at most a round trip ago.
        latest = nodes.now() + max((node.round_trip for node in nodes.up()), default=0.0)
        # The clocks may have been ahead when one of the subject's tokens was issued.
        earlier = [name] if subject is None else [name, last_issue_name(subject)]
        blocked = subject or (token_id or "").removeprefix(SIGN_IN)
        earlier.append(readmission_name(revocation_name(scope, None, blocked)))
        names = [name] if keep_issued else [name, issued_by_name(name)]
        news, silent = dict[str, float](), dict[str, str]()
        if name == revocation_name(None, None, FOLDER_SUBJECT):
            deployed, silent = await self._deployed_tokens()
            names += [revocation_name(None, one, None) for one in sorted(deployed - {""})]
            news[LAST_FOLDER_TOKEN] = float(max(map(tokens.serial_of, deployed)))
        when = await self._after_revocations(earlier, latest)
        untold = await self._announce(news | dict.fromkeys(names, when))
        return untold + sorted(gateway for gateway, site in silent.items() if site not in untold)

    async def _deployed_tokens(self) -> tuple[set[str], dict[str, str]]:
        """Returns the ids that the gateways' machines have, and each silent gateway's site."""

        async def ask(link: GatewayLink) -> str:
            return await link.small.ask(NameFolderToken(), GATEWAY_WAIT)

        sites = {link: site for site, own in self._gateways.by_site.items() for link in own}
        ids = await answers_from(list(sites), ask)
        silent = {link.name: site for link, site in sites.items() if link not in ids}
        return {self._folder_token_id(), *ids.values()}, silent

    async def revoke_of_unknown_issuer(self, scopes: set[str | None], ids: list[str]) -> list[str]:
        """Ends all such tokens in these scopes, and those ids. Returns the untold sites."""
        names = [revocation_name(scope, UNKNOWN_ISSUER, None) for scope in scopes]
        names += [revocation_name(None, one, None) for one in ids]
        names += [*map(issued_by_name, names)]
        return await self._announce(dict.fromkeys(sorted(names), self._nodes.now()))

    async def readmit(self, scope: str | None, subject: str) -> list[str]:
        """Lets a revoked subject sign in again. Returns the sites that could not be told yet."""
        await self._catalog.sync()
        if scope and self._blocks(None, subject):
            raise Forbidden(
                f"{subject!r} was revoked for the whole lake: ask an admin of all of it"
            )
        blocking = [site for site in self._routes.sites if self._blocks(site, subject)]
        if scope and blocking and scope not in blocking:
            raise Forbidden(
                f"{subject!r} was revoked at {blocking[0]}: ask its admin, or one of the whole lake"
            )
        scopes = [scope] if scope else [None, *self._routes.sites]
        names = [name for own in scopes for name in _blockers(own, subject)]
        when = await self._after_revocations(names, self._nodes.now())
        lifted = (readmission_name(revocation_name(own, None, subject)) for own in scopes)
        return await self._announce(dict.fromkeys(lifted, when))

    async def _announce(self, news: dict[str, float]) -> list[str]:
        await self._catalog.propose(Revoke(news))
        sites = list(self._routes.sites)
        told = await self._tell(sites, news)
        return [site for site in sites if site not in told]

    async def spread_revocations(self) -> None:
        revoked = self._catalog.view.revoked
        for name in self._routes.sites if revoked and self._gateways.leads() else ():
            theirs = [link.presence for link in self._gateways.partners(name)]
            if any(p and p.revocations != self.fingerprint() for p in theirs):
                await self._tell([name], dict(revoked))

    async def _after_revocations(self, names: list[str], when: float) -> float:
        """A time after any revocation of these names, so that quick orders keep their order."""
        revoked = (await self._catalog.sync()).revoked
        return max(when, *(math.nextafter(revoked.get(name, 0.0), math.inf) for name in names))

    async def _tell(self, sites: list[str], revoked: dict[str, float]) -> Collection[str]:
        """Sends the revocations to the sites. Returns the sites that took them."""
        call = MergeRevocations(revoked)
        return await answers_from(sites, lambda site: self._routes.ask(site, call, expected=1.0))

    async def _merge(self, call: MergeRevocations, body: memoryview) -> None:
        known = self._catalog.view.revoked
        if news := {name: at for name, at in call.tokens.items() if at > known.get(name, -1.0)}:
            await self._catalog.propose(Revoke(news))
