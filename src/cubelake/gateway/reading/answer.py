"""One request across all sites: gather their shares, judge them, and relay the frames."""

import logging

from cubelake import query
from cubelake.errors import BadRequest, Conflict, Unavailable
from cubelake.gateway.doors import ask_site
from cubelake.gateway.federation import Federation
from cubelake.gateway.racing import all_of
from cubelake.gateway.reading.feed import Feed, Send
from cubelake.gateway.reading.shares import Digests, Want
from cubelake.gateway.site import Site
from cubelake.model.answer import End, frame_head
from cubelake.model.field import key_text
from cubelake.model.moments import Moments
from cubelake.query import Request

log = logging.getLogger(__name__)
RESTARTS = 2  # of one site's share


class Answer:
    """Call `open`, which raises if the request is refused, then `relay`, and always `close`."""

    def __init__(
        self, site: Site, federation: Federation, request: Request, want: Want, partial: bool
    ) -> None:
        if want == "values" and request.feature is None:
            raise BadRequest("the request has no feature; `download` gives whole fields")
        if want == "messages" and request.feature is not None:
            raise BadRequest("a download gives whole fields; `extract` takes a feature")
        self._site = site
        self._federation = federation
        self._request = request
        self._want: Want = want
        self._partial = partial
        self._names = list(dict.fromkeys(map(site.check_site, request.sites or site.config.sites)))
        self._feeds: dict[str, Feed] = {}
        self._verdict: query.Verdict | None = None

    async def open(self) -> None:
        await all_of([self._open_feed(name) for name in self._names])
        await self._judge()

    async def relay(self, send: Send) -> End:
        await all_of([self._relay_feed(name, send) for name in list(self._feeds)])
        verdict, feeds = await self._judge(), self._feeds.values()
        end = End(
            list(self._feeds),
            verdict.missing,
            verdict.omitted,
            sum(feed.site_bytes for feed in feeds),
            sum(feed.read_bytes for feed in feeds),
        )
        await send([frame_head(end)])
        return end

    def close(self) -> None:
        for feed in self._feeds.values():
            feed.close()

    async def _open_feed(self, name: str) -> None:
        try:
            self._feeds[name] = await Feed.open(self._site, name, self._request, self._want)
        except Unavailable as error:
            log.warning("%s is left out of an answer: %s", name, error)

    async def _relay_feed(self, name: str, send: Send) -> None:
        for restarts in range(RESTARTS + 1):
            if name not in self._feeds:
                break
            try:
                return await self._feeds[name].relay(send)
            except Unavailable as error:
                log.warning("the share of %s broke off: %s", name, error)
                self._withdraw(name)
                if restarts < RESTARTS:
                    await self._open_feed(name)
                    self._verdict = None
        await self._judge()  # Refuse now, not after the other sites' values.

    def _withdraw(self, name: str) -> None:
        if feed := self._feeds.pop(name, None):
            feed.close()
        self._verdict = None

    async def _judge(self) -> query.Verdict:
        while self._verdict is None:
            feeds = {name: self._feeds[name] for name in self._names if name in self._feeds}
            silent = [name for name in self._names if name not in feeds]
            verdict = query.judge(
                self._request,
                [feed.share for feed in feeds.values()],
                {name: await self._federation.sightings(name, self._request) for name in silent},
                listing=self._want == "keys",
            )
            if verdict.missing and not self._partial:
                raise query.incomplete(verdict.missing, verdict.hints)
            if self._want != "keys":
                await all_of([self._compare(twin, feeds) for twin in verdict.twins])
            if feeds == self._feeds:
                self._verdict = verdict
        return self._verdict

    async def _compare(self, twin: query.Twin, feeds: dict[str, Feed]) -> None:
        share = feeds[twin.site_a].share
        series = share.series[twin.series_a]
        moments = Moments.unpack(share.timelines[series.timeline])[twin.rows_a]
        call = Digests(series.variable, moments.pack())

        async def digests(name: str) -> list[bytes]:
            try:
                return await ask_site(self._site, name, call, expected=1.0)
            except Unavailable:
                self._withdraw(name)
                return []

        first, second = await all_of([digests(twin.site_a), digests(twin.site_b)])
        for row, (one, other) in enumerate(zip(first, second, strict=False)):
            if one != other:
                key = key_text(
                    series.variable.key_at(int(moments.base[row]), int(moments.lead[row]))
                )
                if not (one and other):
                    raise Unavailable(f"a copy of {key} expired while two sites' were compared")
                raise Conflict(
                    f"{twin.site_a} and {twin.site_b} hold different bytes for {key}:"
                    " add `site` to the request"
                )
