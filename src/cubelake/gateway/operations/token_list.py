"""The tokens that the sites have issued, and those with which people have signed in."""

import msgspec

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import NoteToken
from cubelake.errors import Forbidden
from cubelake.gateway.federation.routes import Routes
from cubelake.gateway.operations.access import Access, last_issue_name
from cubelake.membership.gateways import Gateways
from cubelake.membership.nodes import Nodes
from cubelake.protocol.access import ListedToken, TokenList
from cubelake.scheduling.tasks import answers_from
from cubelake.security.tokens import FOLDER_SUBJECT, Identity, is_member
from cubelake.transport import Call
from cubelake.transport.server import Handlers

SIBLING_WAIT = 1.0
SPREAD_EVERY = 1.0  # seconds, for the sites that were silent when a token was issued


class SiteTokens(msgspec.Struct):
    tokens: list[Identity]
    unreached: list[str]  # gateways


class ListSiteTokens(Call[SiteTokens]):
    pass


class ListSignIns(Call[list[Identity]]):
    """Only a gateway's memory has these, so that a sign-in writes nothing to the catalog."""


class NoteTokens(Call[None]):
    """Every site keeps each token's entry, since the token outlives the site that issued it."""

    tokens: list[Identity]


class TokenLister:
    def __init__(
        self, catalog: Replica, nodes: Nodes, gateways: Gateways, routes: Routes, access: Access
    ) -> None:
        self._catalog, self._nodes, self._gateways = catalog, nodes, gateways
        self._routes, self._access = routes, access
        self._told: dict[str, tuple[int, set[str]]] = {}  # by site: its generation, and ids
        self.handlers: Handlers = {ListSiteTokens: self._of_site, ListSignIns: self._sign_ins}
        self.handlers[NoteTokens] = lambda call, body: self._note(call.tokens)

    async def add(self, token: Identity) -> None:
        await self._note([token])
        await self._tell([token])

    async def spread(self) -> None:
        if self._catalog.ready and self._gateways.leads():
            await self._tell(self._catalog.view.issued_tokens)

    async def _tell(self, tokens: list[Identity]) -> None:
        others = [site for site in self._routes.sites if tokens and site != self._routes.here]
        await answers_from(others, lambda site: self._tell_site(site, tokens))

    async def _tell_site(self, site: str, tokens: list[Identity]) -> None:
        """Sends each entry once, and again once that site's catalog is another."""
        reported = (one.presence and one.presence.applied for one in self._gateways.partners(site))
        generation = max((applied[0] for applied in reported if applied), default=0)
        if site not in self._told or self._told[site][0] != generation:
            self._told[site] = generation, set()
        told = self._told[site][1]
        if news := [token for token in tokens if token.id not in told]:
            await self._routes.ask(site, NoteTokens(news), expected=1.0)
            told.update(token.id for token in news)

    async def _note(self, tokens: list[Identity]) -> None:
        known = {one.id for one in (await self._catalog.sync()).issued_tokens}
        passed = self._nodes.clock.surely_passed() or 0.0
        for token in tokens:
            if token.id not in known and token.expires > passed:
                await self._catalog.propose(NoteToken(token, passed))

    async def list_for(self, admin: Identity) -> TokenList:
        """The unexpired tokens that this admin could revoke."""
        known, unreached = await self._unexpired()
        latest = dict[tuple[str, str | None], Identity]()
        for token in sorted(known, key=lambda token: (token.subject, token.expires)):
            if admin.site in (None, token.site):
                # A sign-in has one row, however often it has been renewed.
                latest[(token.subject, token.site) if token.signed_in else (token.id, "")] = token
        return TokenList([self._listed(token, admin) for token in latest.values()], unreached)

    async def require_revocable(self, admin: Identity, id: str | None, subject: str | None) -> None:
        """Raises Forbidden if a site's admin names working tokens, and can revoke none of them."""
        known = (await self._unexpired())[0] if admin.site else []
        named = [
            one for one in known if id in (one.id, one.as_issuer().id) or one.subject == subject
        ]
        sites = {one.site for one in named if not self._access.is_revoked(one)}
        if sites and admin.site not in sites:
            raise Forbidden(
                f"{admin.subject!r} may revoke only tokens that are confined to {admin.site!r}."
                " Nothing was revoked: ask an admin of the whole lake"
            )

    async def end_older_tokens(
        self, admin: Identity, id: str | None, subject: str | None
    ) -> TokenList:
        """If an admin has been revoked, ends the tokens that do not say who issued them."""
        known = (await self._unexpired())[0]
        admins = [one.as_issuer() for one in known if one.role == "admin"]
        admins += [issuer for one in known for issuer in one.issuers]
        scopes = {one.site for one in admins if one.id == id or one.subject == subject}
        scopes |= self._catalog.view.admin_scopes(subject)
        was_issued = subject and last_issue_name(subject) in self._catalog.view.revoked
        if was_issued and not scopes and all(one.subject != subject for one in known):
            scopes = {admin.site}  # The role of an expired token was not kept before format 6.
        scopes |= {None} if subject == FOLDER_SUBJECT else set()
        if not (scopes := {one for one in scopes if admin.site in (None, one)}):
            return TokenList([], [])
        older = (one for one in known if not (one.issuers or one.signed_in))
        within = (one for one in older if not scopes.isdisjoint((None, one.site)))
        ended = {one.id: one for one in within if not self._access.is_revoked(one)}
        untold = await self._access.revoke_of_unknown_issuer(scopes, list(ended))
        return TokenList([self._listed(one, admin) for one in ended.values()], untold)

    async def _unexpired(self) -> tuple[list[Identity], list[str]]:
        """The tokens, and the sites and gateways that could not be asked for theirs."""
        sites = list(self._routes.sites)
        answers = await answers_from(sites, lambda s: self._routes.ask(s, ListSiteTokens(), 2.0))
        unreached = [site for site in sites if site not in answers]
        unreached += [name for answer in answers.values() for name in answer.unreached]
        now, known = self._nodes.now(), (one for own in answers.values() for one in own.tokens)
        working = [one for one in known if one.expires > now and self._access.is_of_secret(one)]
        return working, unreached

    def _listed(self, token: Identity, admin: Identity) -> ListedToken:
        projects = [name for name in token.projects if is_member(admin.sees, name)]
        return ListedToken(
            token.subject,
            token.as_issuer().id,
            token.role,
            token.site,
            projects,
            token.expires,
            token.signed_in,
            self._access.is_revoked(token),
        )

    async def _of_site(self, call: ListSiteTokens, body: memoryview) -> SiteTokens:
        siblings = self._gateways.siblings
        seen = await answers_from(siblings, lambda to: to.small.ask(ListSignIns(), SIBLING_WAIT))
        tokens = [*(await self._catalog.sync()).issued_tokens, *self._access.signed_in.values()]
        tokens += [token for theirs in seen.values() for token in theirs]
        return SiteTokens(tokens, [link.name for link in siblings if link not in seen])

    async def _sign_ins(self, call: ListSignIns, body: memoryview) -> list[Identity]:
        return list(self._access.signed_in.values())
