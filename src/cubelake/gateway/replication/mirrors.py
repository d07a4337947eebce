"""`mirror`: standing orders in this site's catalog, which the gateway that runs upkeep obeys."""

import asyncio
from collections.abc import Callable
from datetime import date
from typing import Any

import msgspec

from cubelake.catalog.records import EndMirror, NoteMirrored, OrderMirror
from cubelake.catalog.rules.mirroring import MOST_MIRRORS, given_before
from cubelake.catalog.state.rows import MirrorRow
from cubelake.catalog.view import View
from cubelake.errors import BadRequest, Forbidden, NotFound, TooLarge
from cubelake.gateway.federation.routes import Asker
from cubelake.gateway.replication.feeds import CaughtUp, Feed, Means
from cubelake.gateway.replication.target import sources_of
from cubelake.gateway.runs.amending import check_one_is_meant
from cubelake.gateway.runs.calls import Amend, StepQuery
from cubelake.gateway.runs.mirror_expiry import EVERY_ENTRY, fitted, keeping, steps_of
from cubelake.gateway.runs.selecting import Chosen
from cubelake.host.process import Background, Pacer
from cubelake.membership.gateways import GatewayLink
from cubelake.protocol.mirrors import Mirror, MirrorOrder, site_of
from cubelake.query import parse_request
from cubelake.runtime import runtime
from cubelake.scheduling.fair_queue import FairQueue
from cubelake.scheduling.tasks import all_of, answers_from
from cubelake.security.tokens import Identity
from cubelake.transport import Call
from cubelake.transport.server import Handlers

RECORD_EVERY = 60.0  # seconds, so that a mirror's lag outlasts a restart
SIBLING_WAIT = 1.0
NARROWED = "it leaves out a project that its owner has lost: order it again, and end this one"
REVOKED = (
    "the token that ordered it was revoked, or lost its rights, as when its user has long not"
    " signed in: order it again, or end it"
)
UNTOLD = "the members of its project can see why"


class Progress(msgspec.Struct):
    changed: int  # as in the MirrorRow that it is of
    caught_up: float | None = None
    left: int = 0
    trouble: str | None = None


class TellProgress(Call[dict[str, Progress]]):
    """Asks a gateway of this site about the mirrors that it runs."""


class Running:
    """One mirror's feeds."""

    def __init__(self, means: Means, row: MirrorRow, sites: list[str]) -> None:
        steps, turns = steps_of(row.order), FairQueue(1)
        self.changed, self.sites, self.owner = row.changed, sites, row.order.owner
        self._caught_up, self._now = CaughtUp(sites), means.now
        self._feeds = [Feed(means, row, steps, site, turns, self._caught_up) for site in sites]

    async def mirror(self) -> None:
        await all_of([feed.run() for feed in self._feeds])

    def progress(self) -> Progress:
        troubles = (feed.hindrance() for feed in self._feeds)
        left = max((one.done.left for feed in self._feeds for one in feed.passes), default=0)
        trouble = next(filter(None, troubles), None)
        caught_up = self._caught_up.time(runtime().monotonic(), self._now())
        return Progress(self.changed, caught_up, left, trouble)


class Mirrors:
    def __init__(
        self,
        means: Means,
        asker: Asker,
        background: Background,
        is_revoked: Callable[[Identity], bool],
    ) -> None:
        self._means, self._catalog, self._routes = means, means.catalog, means.routes
        self._gateways, self._asker = means.gateways, asker
        self._background, self._is_revoked = background, is_revoked
        self._running: dict[str, tuple[Running, asyncio.Task[Any]]] = {}
        self.handlers: Handlers = {TellProgress: self._tell}

    # Orders

    async def order(self, asked: MirrorOrder, steps: StepQuery, writer: Identity) -> Mirror:
        """A writer has one order for each selector, so it is safe to repeat."""
        here, drawer = self._routes.here, self._means.drawer
        drawer.expiry(asked.expires)
        if isinstance(asked.selector, dict) and _has_relative_dates(asked.selector):
            raise BadRequest(
                "a mirror outlasts today, so it takes no relative date, such as -1: write the date"
                " out, or leave it out and let `expires` limit what is kept"
            )
        if not (sites := sources_of(self._routes, steps)):
            raise BadRequest(f"a mirror at {here} needs another site to copy from")
        found = await answers_from(sites, lambda site: self._asker.ask(site, Amend(steps), 2.0))
        if any(one.foreign for one in found.values()):
            raise Forbidden("only the writers of its project may mirror a simulation")
        selector = msgspec.json.encode(asked.selector, order="sorted")
        name = f"{here}-{runtime().random_name(6)}"
        record = OrderMirror(name, selector, asked.expires, writer, self._means.now())
        if not given_before(self._catalog.view.mirrors, record):
            check_one_is_meant(steps, (one.keys for one in found.values()))
        await self.keep_steps()  # by the order as it was
        if not await self._catalog.propose(record):
            raise TooLarge(f"{here} has {MOST_MIRRORS} mirrors, which is the limit: end one first")
        await self.keep_steps()
        row = given_before(self._catalog.view.mirrors, record)
        return await self._find(row.order.id if row else name, writer)

    async def end(self, name: str, writer: Identity) -> Mirror:
        await self._catalog.current()
        mirror = await self._find(name, writer)
        if writer.subject != mirror.owner and writer.role != "admin":
            raise Forbidden(f"only {mirror.owner!r} or an admin may end that mirror")
        await self.keep_steps()
        await self._catalog.propose(EndMirror(name))
        return mirror

    async def _find(self, name: str, reader: Identity) -> Mirror:
        for mirror in await self.listing(reader):
            if mirror.id == name:
                return mirror
        raise NotFound(f"{self._routes.here} has no mirror {name[:80]!r}")

    # Reports

    async def listing(self, reader: Identity) -> list[Mirror]:
        return (await self.report(reader))[0]

    async def report(self, reader: Identity) -> tuple[list[Mirror], float]:
        """Returns the mirrors that the reader may know of, and the longest lag of any."""
        if not self._catalog.view.mirrors:
            return [], 0.0
        siblings = [link for link in self._gateways.siblings if link.serving]
        heard = [*(await answers_from(siblings, _ask_sibling)).values(), self._progress()]
        return self._shown(self._catalog.view, reader, heard)

    def in_account(self, account: View, reader: Identity) -> list[Mirror]:
        """Returns the mirrors of a site in maintenance, as far as it had recorded them."""
        stopped = {
            name: Progress(row.changed, trouble=_in_maintenance(name))
            for name, row in account.mirrors.items()
        }
        return self._shown(account, reader, [stopped])[0]

    def _shown(
        self, view: View, reader: Identity, heard: list[dict[str, Progress]]
    ) -> tuple[list[Mirror], float]:
        shown, longest = [], 0.0
        for name, stored in sorted(view.mirrors.items()):
            mirror = self._describe(view, stored, [own[name] for own in heard if name in own])
            row = (
                self._means.expiries.narrowed(stored) if reader.subject == mirror.owner else stored
            )
            longest = max(longest, mirror.lag)
            if mirror.trouble and not _sees_as_much(reader, row.order.owner):
                is_general = mirror.trouble in (REVOKED, NARROWED, _in_maintenance(name))
                mirror.trouble = mirror.trouble if is_general else UNTOLD
            if self._may_see(view, reader, row, mirror.simulations):
                shown.append(mirror)
            elif reader.role == "admin" and reader.site in (None, mirror.site):
                mirror.selector, mirror.simulations, mirror.left = None, [], 0
                shown.append(mirror)
        return shown, longest

    def _describe(self, view: View, row: MirrorRow, heard: list[Progress]) -> Mirror:
        order = row.order
        current = [one for one in heard if one.changed == row.changed] or [Progress(row.changed)]
        best = max(current, key=lambda one: one.caught_up or 0.0)
        recorded = row.caught_up if (row.caught_up or 0.0) <= self._means.now() else None
        caught_up = best.caught_up or recorded
        narrowing = (
            NARROWED
            if self._means.expiries.as_granted(order.owner).sees != order.owner.sees
            else None
        )
        return Mirror(
            order.id,
            site_of(order.id),
            msgspec.json.decode(order.selector),
            order.expires,
            order.owner.subject,
            max(0.0, self._means.now() - (caught_up or row.ordered_at)),
            caught_up,
            sorted({one.stream.source for one in self._fitted_by(view, row)}),
            best.left,
            REVOKED if self._is_revoked(order.owner) else best.trouble or narrowing,
        )

    def _fitted_by(self, view: View, row: MirrorRow, since: int = -1) -> list[Chosen]:
        """Of the streams that have changed since that entry."""
        view = view.narrowed((steps := steps_of(row.order)).projects)
        return fitted(view, steps, since)

    def _may_see(
        self, view: View, reader: Identity, row: MirrorRow, simulations: list[str]
    ) -> bool:
        """A member's selector may name a secret, until its runs show that it does not."""
        steps, holders = steps_of(row.order), self._means.summaries.holders
        if _sees_as_much(reader, row.order.owner):
            return True
        if not (simulations and all(map(view.narrowed(reader.sees).may_see, simulations))):
            return False
        return not (request := steps.request) or all(
            {*holders.runs_at(site, request, steps.projects)}
            <= {*holders.runs_at(site, request, reader.sees)}
            for site in self._routes.sites
        )

    def _progress(self) -> dict[str, Progress]:
        return {name: running.progress() for name, (running, _) in self._running.items()}

    async def _tell(self, call: TellProgress, body: memoryview) -> dict[str, Progress]:
        return self._progress()

    # Upkeep

    async def keep_running(self) -> None:
        """Starts and stops mirrors as orders, sites and the site's janitor change."""
        rows = self._catalog.view.mirrors if self._catalog.ready and self._gateways.leads() else {}
        narrowed = self._means.expiries.narrowed
        due = {
            name: narrowed(row)
            for name, row in rows.items()
            if not self._is_revoked(row.order.owner)
        }
        for name, (running, task) in list(self._running.items()):
            row = due.get(name)
            terms = row and (row.changed, self._sites(row), row.order.owner)
            if terms != (running.changed, running.sites, running.owner):
                task.cancel()
                del self._running[name]
        for name, row in due.items():
            if self._has_lapsed(row.order):
                await self._catalog.propose(EndMirror(name, row.changed))
            elif name not in self._running:
                running = Running(self._means, row, self._sites(row))
                self._running[name] = (
                    running,
                    self._background.repeat(running.mirror, 1.0, may_last=True),
                )

    async def keep_steps(self) -> None:
        """Extends the steps that were here when each order was given.

        It also comes before each expiry, since the gateway that took an order may have died.
        """
        pacer = Pacer()
        for name in list((await self._catalog.current()).mirrors):
            view = self._catalog.view
            row = view.mirrors.get(name)
            if not row or row.kept == EVERY_ENTRY or view.maintenance.stage != "over":
                continue
            if expires := self._means.expiries.of_order(row.order):
                row = self._means.expiries.narrowed(row)
                record = keeping(view, row, self._fitted_by(view, row, row.kept), expires)
                if record.lengthen or row.saved or record.entry == EVERY_ENTRY:
                    await self._catalog.propose(record)
                await pacer.rest()

    def _sites(self, row: MirrorRow) -> list[str]:
        """A site that the selector names may have left the lake."""
        request = steps_of(row.order).request
        named = request and request.sites
        return [site for site in self._asker.others if not named or site in named]

    def _has_lapsed(self, order: OrderMirror) -> bool:
        """Whether its `expires` is a date that has passed, by the clock that expires fields."""
        now = self._means.surely_passed()
        keeps_none = now is not None and not self._means.expiries.of_order(order, now)
        return keeps_none and not self._is_revoked(order.owner)

    async def keep_steps_early(self) -> None:
        """So that listings and forecasts of free space do not count on the shorter expiries."""
        if self._running:
            await self.keep_steps()

    async def record_progress(self) -> None:
        progress = self._progress().items()
        if times := [(name, one.changed, one.caught_up) for name, one in progress if one.caught_up]:
            await self._catalog.propose(NoteMirrored(times))


def _sees_as_much(reader: Identity, owner: Identity) -> bool:
    return reader.sees is None or (owner.sees is not None and {*owner.sees} <= {*reader.sees})


def _in_maintenance(mirror: str) -> str:
    return f"{site_of(mirror)} is in maintenance"


async def _ask_sibling(link: GatewayLink) -> dict[str, Progress]:
    return await link.small.ask(TellProgress(), SIBLING_WAIT)


def _has_relative_dates(selector: dict[str, Any]) -> bool:
    """Whether a selector that is sound today would mean something else on another day."""
    try:
        return parse_request(selector, today=date(2000, 1, 1)) != parse_request(selector)
    except BadRequest:
        return True
