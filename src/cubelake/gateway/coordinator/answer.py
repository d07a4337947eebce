"""One request across all sites: gather their results, judge them, and relay the frames."""

import asyncio
import logging
from collections import Counter
from operator import attrgetter

from msgspec.structs import astuple, replace

from cubelake import query
from cubelake.errors import BadRequest, NodesSilent, PeerBug, Unavailable
from cubelake.gateway.coordinator.admission import Slots
from cubelake.gateway.coordinator.histories import refuse_two_owners
from cubelake.gateway.coordinator.judging import Evidence, Ruling
from cubelake.gateway.coordinator.rivals import Rivals
from cubelake.gateway.coordinator.shared import Shared
from cubelake.gateway.coordinator.site_stream import Outlet, SiteOrder, SiteStream
from cubelake.gateway.coordinator.site_streams import SiteStreams, sites_asked
from cubelake.gateway.coordinator.skipping import wrongly_skipped
from cubelake.gateway.coordinator.strays import stray_places
from cubelake.gateway.coordinator.unopened import unopened_parts
from cubelake.gateway.timing import lap
from cubelake.model.arrays import Buffer
from cubelake.protocol.answer import End, SiteResult
from cubelake.protocol.api import Cost, SiteCost, with_address
from cubelake.protocol.delivery import Delivery, deliveries
from cubelake.protocol.snapshot import snapshot_text
from cubelake.protocol.status import doubt_text
from cubelake.protocol.timings import SiteTimings
from cubelake.query.completeness import runs
from cubelake.query.completeness.gaps import UNREACHABLE
from cubelake.query.parse.spelling import A_POINT
from cubelake.scheduling.fair_queue import Turn
from cubelake.scheduling.tasks import all_of

log = logging.getLogger(__name__)
RESTARTS = 2  # of one site's result
_BATCHES, _SITE_BYTES, _READ_BYTES = map(attrgetter, ("opened.batches", "site_bytes", "read_bytes"))


class Answer:
    """Call `open`, which raises if the request is refused. Then take it `whole`, or else
    `wait_for_place` and `relay` it, and add its `end`. Once it is open, always `close` it.
    """

    def __init__(self, shared: Shared, order: SiteOrder) -> None:
        request = order.request
        if order.want == "values" and request.feature is None:
            raise BadRequest(
                f"the request has no feature. Add one, such as {A_POINT},"
                " or area=north/west/south/east. `download` gives whole fields"
            )
        if order.want == "messages" and request.feature is not None:
            raise BadRequest("a download gives whole fields; `extract` takes a feature")
        self._shared, self._routes, self._threads = shared, shared.routes, shared.threads
        self._judge, self._admission = shared.judge, shared.admission
        self._order = order
        self._names = sites_asked(shared.routes, request)
        self._sites: SiteStreams
        self._changing = asyncio.Lock()  # which results it has
        self._breaks: Counter[str] = Counter()  # of each site's stream
        self._ruling = Ruling()
        self._ruled_on: Evidence | None = None
        self._place: Turn | None = None  # among the answers of its size

    async def open(self) -> None:
        if self._order.size != "small":
            await self.wait_for_place()
        elif self._order.may_be_large:
            self._place = self._places.take_if_free(self._order.analyst)
        self._sites = self._new_streams(eager=bool(self._place) and self._order.size == "small")
        try:
            try:
                await self._sites.open()
            except BadRequest:
                await self._refuse_if_ambiguous()
                raise
            await self._sites.catch_up(at_first=True)
            lap("sites")
            await self._settle()
            lap("judging")
        except BaseException:
            self.close()
            raise

    @property
    def _places(self) -> Slots:
        return self._admission.places[self._order.size]

    @property
    def is_partial(self) -> bool:
        return bool(self._ruling.missing)

    def cost(self) -> Cost:
        results = {name: stream.opened.cost for name, stream in self._sites.in_order().items()}
        total = SiteCost(
            *map(sum, zip(*map(astuple, [SiteCost(), *results.values()]), strict=True))
        )
        return Cost(total, results, self._ruling.missing)

    def site_results(self) -> list[SiteResult]:
        return [stream.site_result for stream in self._sites.in_order().values()]

    def deliveries(self) -> list[Delivery]:
        return list(deliveries(self._evidence().site_results, self._ruling.omitted))

    def whole(self) -> list[Buffer] | None:
        """All its frames but the End, if they came with the results."""
        frames, streams = [], self._sites.in_order().values()
        if any(map(_BATCHES, streams)):
            return None
        for stream in streams:
            frames += stream.first_frames()
        return frames

    async def wait_for_place(self) -> None:
        self._place = self._place or await self._places.wait_for(self._order.analyst)
        lap("place")

    async def relay(self, outlet: Outlet) -> None:
        if self._place:
            self._places.send_to(self._place, outlet)
        await self._sites.keep()
        # With every SiteResult first, the client can put a series' rows together.
        for stream in self._sites.in_order().values():
            stream.announce(outlet)
        self._sites.forget_cells()
        await self._relay_streams(outlet)
        lap("relaying")

    def end(self) -> End:
        streams, ruling, marks = self._sites.in_order(), self._ruling, self.marks()
        told = [name for name, stream in streams.items() if not stream.is_spare]
        return End(
            told,
            ruling.missing,
            [one for one in ruling.omitted if one.site in told],
            sum(map(_SITE_BYTES, streams.values())),
            sum(map(_READ_BYTES, streams.values())),
            snapshot_text(marks) if all(marks.values()) else None,
            ruling.inferred,
            self._sites.unheard(),
            ruling.filled_in if self._order.may_fill_in and not self._order.request.sites else [],
            {
                run: own
                for name in told
                for run, own in streams[name].opened.history.credits.items()
            },
        )

    def site_timings(self) -> dict[str, SiteTimings]:
        return {name: stream.calls.timings() for name, stream in self._sites.in_order().items()}

    def marks(self) -> dict[str, str]:
        """Its snapshot, by site."""
        return self._sites.marks(self._ruling.heard)

    def close(self) -> None:
        self._sites.close()
        self._places.leave(self._place)
        self._place = None

    def _new_streams(self, *, eager: bool = False) -> SiteStreams:
        return SiteStreams(self._shared, self._order, eager=eager)

    async def _refuse_if_ambiguous(self) -> None:
        """A grid that cannot be cut is beside the point if it may not be meant."""
        self.close()
        self._order = replace(self._order, want="keys")
        self._sites = self._new_streams()
        await self._sites.open()
        if not self._sites.unheard():
            results = self._evidence().site_results
            await self._threads.run_mostly_short(query.judge, self._order.request, results, {})

    async def _relay_streams(self, outlet: Outlet) -> None:
        """A result that has been sent may yet be replaced, because of what happens to another."""
        while unsent := [name for name, own in self._sites.in_order().items() if not own.is_sent]:
            await all_of([self._relay_stream(name, outlet) for name in unsent])
            await self._settle()

    async def _relay_stream(self, name: str, outlet: Outlet) -> None:
        while (stream := self._sites.get(name)) and not stream.is_sent:
            await self._draw_stream(stream, outlet)
            if stream.gaps or not stream.is_sent:
                await self._settle()  # Refuse now, not after the other sites' values.

    async def _draw_stream(self, stream: SiteStream, outlet: Outlet) -> None:
        """If it breaks off, the site is asked anew, a few times."""
        name = stream.site_result.site
        may_restart = self._breaks[name] < RESTARTS
        try:
            await stream.relay(outlet, may_restart=may_restart)
        except PeerBug:
            raise
        except Unavailable as error:
            log.warning("the stream from %s broke off: %s", name, error)
            self._breaks[name] += 1
            async with self._changing:
                if self._sites.get(name) is stream and may_restart:
                    await self._sites.resume(name, last_try=isinstance(error, NodesSilent))
                elif self._sites.get(name) is stream:
                    self._sites.withdraw(name)

    def _evidence(self) -> Evidence:
        streams = self._sites.nearest_first()
        return Evidence(
            self._order.request,
            self._order.want == "keys",
            [stream.site_result for stream in streams.values()],
            self._sites.unheard(),
            {name: list(stream.gaps) for name, stream in streams.items()},
            {name: stream.opened.history for name, stream in streams.items()},
            self._order.projects,
            self._order.whole,
        )

    async def _settle(self) -> None:
        """Gets a ruling on the streams as they stand, and acts on it. Raises if it is a refusal."""
        async with self._changing:
            while (evidence := self._evidence()) != self._ruled_on:
                if ruling := await self._try_to_rule(evidence):
                    self._ruling, self._ruled_on = ruling, evidence

    async def _try_to_rule(self, evidence: Evidence) -> Ruling | None:
        """Returns None if that has changed which results there are."""
        sites, streams = self._sites, self._sites.in_order()
        if sites.may_disagree:
            await sites.withdraw_outdated()
            if streams != sites.in_order():
                return None
            refuse_two_owners(sites.opened(), self._order.request)
        judged = await self._with_lone_steps(evidence)
        if streams != sites.in_order():
            return None
        ruling = await self._judge.rule(judged)
        if sites.passed_over and any(entry.reason == UNREACHABLE for entry in ruling.missing):
            await sites.open_passed_over()
            return None
        ruling = await self._amend(ruling, judged)
        if ruling.missing and not self._order.partial:
            hints = [with_address(hint, self._routes.url) for hint in ruling.hints]
            doubted = filter(evidence.silent.__contains__, self._routes.accounts_in_doubt())
            hints += [doubt_text(self._routes.here, site) for site in doubted]
            raise query.incomplete(ruling.missing, hints)
        if wanted := wrongly_skipped(streams, ruling.omitted):
            if not (self._ruled_on or any(evidence.gaps.values())):
                self._shared.nearest.note_wanted(evidence.request, set().union(*wanted.values()))
            for name, variables in wanted.items():
                await sites.read_skipped(name, variables)
            return None
        if ruling.duplicates and self._order.want in ("values", "messages"):
            rivals = Rivals(self._shared, sites, is_fixed=bool(evidence.request.as_of))
            await rivals.refuse(ruling.duplicates)
        return ruling

    async def _with_lone_steps(self, evidence: Evidence) -> Evidence:
        """A site takes a variable with one step for a constant, though it may go on at another."""
        is_judged = evidence.whole or not evidence.listing
        asked = runs.inquiries(evidence.request, evidence.site_results) if is_judged else {}
        if not asked:
            return evidence
        listings: list[SiteResult] = []

        async def ask(name: str) -> None:
            try:
                mark = (evidence.request.as_of or {}).get(name)
                listings.append((await self._sites.listing(name, mark, asked[name])).site_result)
            except PeerBug:
                raise
            except Unavailable:
                self._sites.withdraw(name)

        await all_of(list(map(ask, asked)))
        results = runs.with_lone_steps(evidence.site_results, listings)
        return replace(evidence, site_results=results)

    async def _amend(self, ruling: Ruling, evidence: Evidence) -> Ruling:
        """Adds what is missing apart from keys."""
        facts = evidence.request.feature, evidence.site_results, ruling.omitted
        more = await self._threads.run_mostly_short(stray_places, *facts)
        uncompared = self._sites.uncompared
        more += [one for one in uncompared if all(m.site != one.site for m in ruling.missing)]
        more += unopened_parts(self._sites.opened())
        return replace(ruling, missing=ruling.missing + more) if more else ruling
