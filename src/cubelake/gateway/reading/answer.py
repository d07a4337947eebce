"""One request across all sites: gather their shares, judge them, and relay the frames."""

import logging
from dataclasses import replace
from functools import partial

from msgspec.structs import astuple

from cubelake import query
from cubelake.errors import BadRequest, Conflict, NodesSilent, PeerBug, Unavailable
from cubelake.gateway.doors import ask_site
from cubelake.gateway.federation import Federation
from cubelake.gateway.racing import all_of
from cubelake.gateway.reading.admission import Admission, Place
from cubelake.gateway.reading.calls import Digests
from cubelake.gateway.reading.feed import Feed, Order, Outlet
from cubelake.gateway.site import Site
from cubelake.model.answer import End, Share, frame_head
from cubelake.model.api import Cost, Sighting, SiteCost
from cubelake.model.delivery import Delivery, deliveries
from cubelake.model.field import key_text
from cubelake.model.moments import Moments
from cubelake.model.reduction import UNCOVERED
from cubelake.query.gaps import LOST, UNREACHABLE, with_gaps

log = logging.getLogger(__name__)
CELLS_A_LARGE_ANSWER = 100_000  # whose coordinates take as much memory as a batch
SERIES_JUDGED_ON_THE_LOOP = 500  # more could hold up other requests for over 10 ms
RESTARTS = 2  # of one site's share


class Answer:
    """Call `open`, which raises if the request is refused, then `relay`, and always `close`."""

    def __init__(
        self, site: Site, federation: Federation, admission: Admission, order: Order
    ) -> None:
        request = order.request
        if order.want == "values" and request.feature is None:
            raise BadRequest(
                'the request has no feature. Add one, such as {"type": "timeseries", "points":'
                " [[48.86, 2.35]]}, or area=north/west/south/east. `download` gives whole fields"
            )
        if order.want == "messages" and request.feature is not None:
            raise BadRequest("a download gives whole fields; `extract` takes a feature")
        self._site = site
        self._federation = federation
        self._admission = admission
        self._order = order
        self._names = list(dict.fromkeys(map(site.check_site, request.sites or site.config.sites)))
        self._feeds: dict[str, Feed] = {}
        self._verdict: query.Verdict | None = None
        self._place: Place | None = None  # among the large answers

    async def open(self) -> None:
        analyst = self._order.analyst
        async with self._admission.opening(analyst, large=self._order.may_be_large):
            await self._open_feeds()
            await self._judge()
        if any(feed.opened.batches for feed in self._feeds.values()):
            cells = [c.count for feed in self._feeds.values() for c in feed.share.cells.values()]
            weight = 1 + sum(cells) // CELLS_A_LARGE_ANSWER
            self._place = self._admission.large_answers.enter(analyst, weight)

    async def cost(self) -> Cost:
        shares = {name: feed.opened.cost for name, feed in self._feeds.items()}
        total = SiteCost(*map(sum, zip(*map(astuple, [SiteCost(), *shares.values()]), strict=True)))
        return Cost(total, shares, (await self._judge()).missing)

    async def deliveries(self) -> list[Delivery]:
        omitted = (await self._judge()).omitted
        return list(deliveries([feed.share for feed in self._feeds.values()], omitted))

    async def relay(self, outlet: Outlet) -> End:
        if self._place:  # With every Share first, the client can put a series' rows together.
            self._place.client = outlet
            for feed in self._feeds.values():
                feed.announce(outlet)
        await self._relay_feeds(outlet)
        verdict, feeds = await self._judge(), self._feeds.values()
        end = End(
            list(self._feeds),
            verdict.missing,
            verdict.omitted,
            sum(feed.site_bytes for feed in feeds),
            sum(feed.read_bytes for feed in feeds),
        )
        outlet.write([frame_head(end)])
        return end

    def close(self) -> None:
        for feed in self._feeds.values():
            feed.close()
        if self._place:
            self._admission.large_answers.leave(self._place)

    async def _open_feeds(self) -> None:
        try:
            await all_of([self._open_feed(name) for name in self._names])
        except BadRequest:
            await self._refuse_if_ambiguous()
            raise
        self._feeds = self._feeds_in_order()  # not in that of their replies

    async def _open_feed(self, name: str, *, last_try: bool = False) -> None:
        """Fields on silent nodes are given up last, since another gateway may reach them."""
        tolerated = [LOST, UNCOVERED] + [UNREACHABLE] * last_try
        try:
            self._feeds[name] = await Feed.open(
                self._site, name, self._order, self._admission, tolerated
            )
        except PeerBug:
            raise
        except NodesSilent as error:
            if last_try:
                log.warning("%s is left out of an answer: %s", name, error)
            else:
                await self._open_feed(name, last_try=True)
        except Unavailable as error:
            log.warning("%s is left out of an answer: %s", name, error)

    async def _refuse_if_ambiguous(self) -> None:
        """A grid that cannot be cut is beside the point if it may not be meant."""
        self.close()
        self._feeds, self._order = {}, replace(self._order, want="keys")
        await all_of([self._open_feed(name) for name in self._names])
        if len(self._feeds) == len(self._names):
            query.judge(self._order.request, [f.share for f in self._feeds_in_order().values()], {})

    async def _relay_feeds(self, outlet: Outlet) -> None:
        await all_of([self._relay_feed(name, outlet) for name in list(self._feeds)])

    async def _relay_feed(self, name: str, outlet: Outlet) -> None:
        for restarts in range(RESTARTS + 1):
            if name not in self._feeds:
                break
            if await self._draw_feed(name, outlet, again=restarts < RESTARTS):
                break
        if self._verdict is None:
            await self._judge()  # Refuse now, not after the other sites' values.

    async def _draw_feed(self, name: str, outlet: Outlet, *, again: bool) -> bool:
        """False if it broke off. With `again`, the site is then asked anew."""
        feed = self._feeds[name]
        known = len(feed.gaps)
        try:
            await feed.relay(outlet)
        except PeerBug:
            raise
        except Unavailable as error:
            log.warning("the share of %s broke off: %s", name, error)
            self._withdraw(name)
            if again:
                await self._open_feed(name, last_try=isinstance(error, NodesSilent))
                self._verdict = None
            return False
        if len(feed.gaps) > known:
            self._verdict = None
        return True

    def _feeds_in_order(self) -> dict[str, Feed]:
        return {name: self._feeds[name] for name in self._names if name in self._feeds}

    def _withdraw(self, name: str) -> None:
        if feed := self._feeds.pop(name, None):
            feed.close()
        self._verdict = None

    async def _judge(self) -> query.Verdict:
        while self._verdict is None:
            feeds = self._feeds_in_order()
            silent = [name for name in self._names if name not in feeds]
            request, shares = self._order.request, [feed.share for feed in feeds.values()]
            sighted = {name: await self._federation.sightings(name, request) for name in silent}
            judge = partial(query.judge, listing=self._order.want == "keys")
            count = sum(len(share.series) for share in shares) + sum(map(len, sighted.values()))
            if count > SERIES_JUDGED_ON_THE_LOOP:
                verdict = await self._site.compute(judge, request, shares, sighted)
            else:
                verdict = judge(request, shares, sighted)
            twins, gaps = verdict.twins, {name: list(feed.gaps) for name, feed in feeds.items()}
            verdict = with_gaps(verdict, shares, gaps)
            verdict.hints += _off_grid(verdict, shares)
            await self._weigh(verdict, shares, [each for own in sighted.values() for each in own])
            if verdict.missing and not self._order.partial:
                raise query.incomplete(verdict.missing, verdict.hints)
            if self._order.want in ("values", "messages"):
                await all_of([self._compare(twin, feeds) for twin in twins])
            if feeds == self._feeds and all(gaps[n] == feed.gaps for n, feed in feeds.items()):
                self._verdict = verdict
        return self._verdict

    async def _weigh(
        self, verdict: query.Verdict, shares: list[Share], sightings: list[Sighting]
    ) -> None:
        """Where a kind of answer adds what else is missing from it."""

    async def _compare(self, twin: query.Twin, feeds: dict[str, Feed]) -> None:
        share = feeds[twin.site_a].share
        series = share.series[twin.series_a]
        moments = Moments.unpack(share.timelines[series.timeline])[twin.rows_a]
        call = Digests(series.variable, moments.pack())

        async def digests(name: str) -> list[bytes | None]:
            try:
                return await ask_site(self._site, name, call, expected=1.0)
            except Unavailable:
                self._withdraw(name)
                return []

        first, second = await all_of([digests(twin.site_a), digests(twin.site_b)])
        for row, (one, other) in enumerate(zip(first, second, strict=False)):
            if one != other and None not in (one, other):
                key = key_text(
                    series.variable.key_at(int(moments.base[row]), int(moments.lead[row]))
                )
                if not (one and other):
                    raise Unavailable(f"a copy of {key} expired while two sites' were compared")
                raise Conflict(
                    f"{twin.site_a} and {twin.site_b} hold different bytes for {key}:"
                    " add `site` to the request"
                )


def _off_grid(verdict: query.Verdict, shares: list[Share]) -> list[str]:
    """Why some fields are uncovered. Raises BadRequest if all are."""
    reasons = [reason for share in shares for reason in share.off_grid.values()]
    if not reasons or all(entry.reason != UNCOVERED for entry in verdict.missing):
        return []
    if not any(deliveries(shares, verdict.omitted)):
        raise BadRequest(reasons[0])
    return [f"{reason[0].upper()}{reason[1:]}." for reason in dict.fromkeys(reasons)]
