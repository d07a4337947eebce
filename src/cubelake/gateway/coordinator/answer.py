"""One request across all sites: gather their results, judge them, and relay the frames."""

import functools
import itertools
import logging
from dataclasses import replace

import msgspec
from msgspec.structs import astuple

from cubelake import query
from cubelake.errors import BadRequest, Conflict, Missing, NodesSilent, PeerBug, Unavailable
from cubelake.flow.fair_queue import Turn
from cubelake.flow.tasks import all_of
from cubelake.flow.workshop import Workshop
from cubelake.gateway.coordinator.admission import Admission, Slots
from cubelake.gateway.coordinator.agreement import Agreement
from cubelake.gateway.coordinator.histories import marks_of, refuse_two_owners, uncompared
from cubelake.gateway.coordinator.judging import Evidence, Judge, Ruling
from cubelake.gateway.coordinator.orders import Lacking, lacking_orders
from cubelake.gateway.coordinator.site_stream import FetchedCells, Outlet, SiteOrder, SiteStream
from cubelake.gateway.coordinator.strays import stray_places
from cubelake.gateway.coordinator.unopened import unopened_parts
from cubelake.gateway.other_sites.routes import Routes
from cubelake.gateway.reading.calls import (
    STRAYS,
    Digests,
    Opened,
    Reread,
    ResultHistory,
    RunHistory,
)
from cubelake.gateway.simulations.reconciling import note_rivals
from cubelake.gateway.simulations.spreading import relay
from cubelake.model.arrays import Buffer
from cubelake.model.field import Variable, key_text
from cubelake.model.moments import Moment, Moments
from cubelake.model.reduction import UNCOVERED
from cubelake.model.run_names import simulation_name
from cubelake.protocol.answer import End, SiteResult
from cubelake.protocol.api import Cost, SiteCost, with_address
from cubelake.protocol.delivery import Delivery, deliveries
from cubelake.protocol.snapshot import (
    has_later_orders,
    is_unheard,
    snapshot_text,
    with_later_orders,
)
from cubelake.query.completeness import runs
from cubelake.query.completeness.gaps import LOST, UNREACHABLE
from cubelake.query.parse.spelling import A_POINT
from cubelake.simulations import doubt

log = logging.getLogger(__name__)
CATCH_UPS = 5  # rounds in which sites are read again, since a running job goes on
RESTARTS = 2  # of one site's result


class Answer:
    """Call `open`, which raises if the request is refused. Then take it `whole`, or else
    `wait_for_place` and `relay` it, and add its `end`. Once it is open, always `close` it.
    """

    def __init__(
        self,
        routes: Routes,
        threads: Workshop,
        judge: Judge,
        admission: Admission,
        order: SiteOrder,
    ) -> None:
        request = order.request
        if order.want == "values" and request.feature is None:
            raise BadRequest(
                f"the request has no feature. Add one, such as {A_POINT},"
                " or area=north/west/south/east. `download` gives whole fields"
            )
        if order.want == "messages" and request.feature is not None:
            raise BadRequest("a download gives whole fields; `extract` takes a feature")
        self._routes, self._threads = routes, threads
        self._judge = judge
        self._admission = admission
        self._order = order
        self._names = list(dict.fromkeys(map(routes.check_site, request.sites or routes.sites)))
        if request.as_of:  # A site that has joined the lake since then held nothing.
            then = [*map(routes.check_site, request.as_of)]
            self._names = [name for name in self._names if name in then]
        self._streams: dict[str, SiteStream] = {}
        self._agreement = Agreement(
            routes, threads, judge.known, self._listing, is_fixed=bool(request.as_of)
        )
        self._uncompared: list[Missing] = []
        self._ruling = Ruling()
        self._ruled_on: Evidence | None = None
        self._place: Turn | None = None  # among the answers of its size
        self._cells = FetchedCells()

    async def open(self) -> None:
        if self._order.size != "small":
            self._place = await self._places.wait_for(self._order.analyst)
        elif self._order.may_be_large:
            self._place = self._places.take_if_free(self._order.analyst)
        try:
            try:
                far_first = sorted(self._names, key=self._routes.here.__eq__)
                await all_of(list(map(self._open_stream, far_first)))
            except BadRequest:
                await self._refuse_if_ambiguous()
                raise
            for done in range(CATCH_UPS):
                stale = await self._agreement.outdated(self._streams_in_order(), at_first=not done)
                if not (stale := stale or await self._share_orders()):
                    break
                await all_of(list(map(self._reopen, sorted(stale))))
            else:
                await self._share_orders()
            self._withdraw_if_orders_are_unknown()
            await self._settle()
        except BaseException:
            self.close()
            raise

    @property
    def _places(self) -> Slots:
        return self._admission.places[self._order.size]

    def cost(self) -> Cost:
        results = {name: stream.opened.cost for name, stream in self._streams_in_order().items()}
        total = SiteCost(
            *map(sum, zip(*map(astuple, [SiteCost(), *results.values()]), strict=True))
        )
        return Cost(total, results, self._ruling.missing)

    def deliveries(self) -> list[Delivery]:
        return list(deliveries(self._evidence().site_results, self._ruling.omitted))

    def whole(self) -> list[Buffer] | None:
        """All its frames but the End, if they came with the results."""
        frames, streams = [], self._streams_in_order().values()
        if any(stream.opened.batches for stream in streams):
            return None
        for stream in streams:
            frames += stream.first_frames()
        return frames

    async def wait_for_place(self) -> None:
        self._place = self._place or await self._places.wait_for(self._order.analyst)

    async def relay(self, outlet: Outlet) -> None:
        if self._place:
            self._places.send_to(self._place, outlet)
        # With every SiteResult first, the client can put a series' rows together.
        for stream in self._streams_in_order().values():
            stream.announce(outlet)
        self._cells.by_digest.clear()
        await self._relay_streams(outlet)
        await self._settle()

    def end(self) -> End:
        streams, ruling = self._streams_in_order(), self._ruling
        site_bytes = sum(stream.site_bytes for stream in streams.values())
        read_bytes = sum(stream.read_bytes for stream in streams.values())
        marks = self.marks()
        snapshot = snapshot_text(marks) if all(marks.values()) else None
        moved = site_bytes, read_bytes
        return End(list(streams), ruling.missing, ruling.omitted, *moved, snapshot, ruling.inferred)

    def marks(self) -> dict[str, str]:
        """Its snapshot, by site."""
        then = self._order.request.as_of or {}
        histories = {name: stream.opened.history for name, stream in self._streams.items()}
        marks = marks_of(list(then or self._routes.sites), histories, self._ruling.heard)
        reread = (name for name, stream in self._streams.items() if stream.reread)
        return marks | {name: with_later_orders(marks[name]) for name in reread}

    def close(self) -> None:
        for stream in self._streams.values():
            stream.close()
        self._cells = FetchedCells()
        self._places.leave(self._place)
        self._place = None

    async def _open_stream(
        self, name: str, *, last_try: bool = False, reread: Reread | None = None
    ) -> None:
        """Fields on silent nodes are given up last, since another gateway may reach them."""
        if is_unheard((self._order.request.as_of or {}).get(name, "")):
            return
        tolerated = [LOST, UNCOVERED] + [UNREACHABLE] * last_try + [STRAYS] * self._order.partial
        eager = bool(self._place) and self._order.size == "small"
        order = replace(self._order, reread=reread) if reread else self._order
        terms = self._routes, name, order, self._admission, tolerated, self._cells
        try:
            opening = functools.partial(SiteStream.open, *terms, eager=eager)
            self._streams[name] = await self._agreement.reading(name, opening)
        except PeerBug:
            raise
        except NodesSilent as error:
            if last_try:
                log.warning("%s is left out of an answer: %s", name, error)
            else:
                await self._open_stream(name, last_try=True, reread=reread)
        except Unavailable as error:
            log.warning("%s is left out of an answer: %s", name, error)

    async def _listing(
        self, name: str, mark: str | None, request: query.Request | None = None
    ) -> SiteStream:
        as_of = {name: mark} if mark else None
        request = msgspec.structs.replace(request or self._order.request, as_of=as_of)
        order = replace(self._order, request=request, want="keys", guess=None)
        return await SiteStream.open(
            self._routes, name, order, self._admission, [], self._cells, eager=False
        )

    def _opened(self) -> dict[str, Opened]:
        return {name: stream.opened for name, stream in self._streams_in_order().items()}

    async def _reopen(self, name: str) -> None:
        self._withdraw(name)
        await self._open_stream(name)

    async def _share_orders(self) -> set[str]:
        """Gives each result the orders that others have. Returns the sites where that failed."""
        ask, failed = functools.partial(self._routes.ask, expected=1.0), set[str]()

        async def catch_up(name: str, lacking: Lacking) -> None:
            self._withdraw(name)
            try:
                for run, ahead in lacking.news:
                    await relay(ask, [run], ahead, name)
            except Unavailable:
                failed.update((name, ahead))  # Reading both again shows which has fallen silent.
            else:
                await self._open_stream(name, reread=lacking.reread)

        histories = {name: stream.opened.history for name, stream in self._streams.items()}
        await all_of([catch_up(*one) for one in lacking_orders(histories).items()])
        return failed

    def _withdraw_if_orders_are_unknown(self) -> None:
        """Only the other results of a snapshot tell which later orders one of them was given."""
        then = self._order.request.as_of or {}
        absent = [then[name] for name in self._names if name in then and name not in self._streams]
        for name, stream in list(self._streams.items()) if absent else ():
            are_known = stream.reread and all(map(is_unheard, absent))
            if has_later_orders(then[name]) and not are_known:
                self._withdraw(name)

    async def _refuse_if_ambiguous(self) -> None:
        """A grid that cannot be cut is beside the point if it may not be meant."""
        self.close()
        self._streams, self._order = {}, replace(self._order, want="keys")
        await all_of([self._open_stream(name) for name in self._names])
        if len(self._streams) == len(self._names):
            results = self._evidence().site_results
            await self._threads.run_mostly_short(query.judge, self._order.request, results, {})

    async def _relay_streams(self, outlet: Outlet) -> None:
        await all_of([self._relay_stream(name, outlet) for name in self._streams_in_order()])

    async def _relay_stream(self, name: str, outlet: Outlet) -> None:
        for restarts in range(RESTARTS + 1):
            if name not in self._streams:
                break
            if await self._draw_stream(name, outlet, again=restarts < RESTARTS):
                break
        if name not in self._streams or self._streams[name].gaps:
            await self._settle()  # Refuse now, not after the other sites' values.

    async def _draw_stream(self, name: str, outlet: Outlet, *, again: bool) -> bool:
        """False if it broke off. With `again`, the site is then asked anew."""
        before = self._streams[name].opened.history
        try:
            await self._streams[name].relay(outlet, may_restart=again)
        except PeerBug:
            raise
        except Unavailable as error:
            log.warning("the stream from %s broke off: %s", name, error)
            self._withdraw(name)
            if again:
                await self._resume(name, before, last_try=isinstance(error, NodesSilent))
            return False
        return True

    async def _resume(self, name: str, before: ResultHistory, *, last_try: bool) -> None:
        """The other results are on their way, so this one must keep to their orders."""
        await self._open_stream(name, last_try=last_try)
        histories = {site: stream.opened.history for site, stream in self._streams.items()}
        then = self._order.request.as_of or {}
        if lacking_orders(histories) or has_later_orders(then.get(name, "")):
            self._withdraw(name)
            reread = Reread(before.mark, before.orders)
            await self._open_stream(name, last_try=last_try, reread=reread)

    def _streams_in_order(self) -> dict[str, SiteStream]:
        return {name: self._streams[name] for name in self._names if name in self._streams}

    def _withdraw(self, name: str, *, may_be_higher: bool = False) -> None:
        if stream := self._streams.pop(name, None):
            self._uncompared += uncompared(name, stream.opened) if may_be_higher else []
            stream.close()

    def _evidence(self) -> Evidence:
        streams = self._streams_in_order()
        return Evidence(
            self._order.request,
            self._order.want == "keys",
            [stream.site_result for stream in streams.values()],
            [name for name in self._names if name not in streams],
            {name: list(stream.gaps) for name, stream in streams.items()},
            {name: stream.opened.history for name, stream in streams.items()},
            self._order.projects,
            self._order.whole,
        )

    async def _settle(self) -> None:
        """Gets a ruling on the streams as they stand, and acts on it. Raises if it is a refusal."""
        while (evidence := self._evidence()) != self._ruled_on:
            streams = self._streams_in_order()
            stale = await self._agreement.outdated(streams)  # News came as results were being sent.
            if streams != self._streams:
                continue
            if stale:
                lags = self._agreement.lags(streams)
                for name in sorted(stale.intersection(lags) or stale):
                    in_doubt = any(lag.in_doubt for lag in lags.get(name, ()))
                    self._withdraw(name, may_be_higher=in_doubt)
                continue
            refuse_two_owners(self._opened(), self._order.request)
            judged = await self._with_lone_steps(evidence)
            if streams != self._streams:
                continue
            ruling = await self._rule(judged)
            if ruling.missing and not self._order.partial:
                hints = [with_address(hint, self._routes.url) for hint in ruling.hints]
                raise query.incomplete(ruling.missing, hints)
            if self._order.want in ("values", "messages"):
                await all_of(
                    [self._compare(duplicate, evidence) for duplicate in ruling.duplicates]
                )
            self._ruling, self._ruled_on = ruling, evidence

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
                listings.append((await self._listing(name, mark, asked[name])).site_result)
            except PeerBug:
                raise
            except Unavailable:
                self._withdraw(name)

        await all_of(list(map(ask, asked)))
        results = runs.with_lone_steps(evidence.site_results, listings)
        return msgspec.structs.replace(evidence, site_results=results)

    async def _rule(self, evidence: Evidence) -> Ruling:
        ruling = await self._judge.rule(evidence)
        facts = evidence.request.feature, evidence.site_results, ruling.omitted
        more = await self._threads.run_mostly_short(stray_places, *facts)
        more += [one for one in self._uncompared if all(m.site != one.site for m in ruling.missing)]
        more += unopened_parts(self._opened())
        return replace(ruling, missing=ruling.missing + more) if more else ruling

    async def _compare(self, duplicate: query.Duplicate, evidence: Evidence) -> None:
        """Two sites must agree on a key that both hold. One that cannot say is withdrawn."""
        result = next(result for result in evidence.site_results if result.site == duplicate.site_a)
        series = result.series[duplicate.series_a]
        moments = Moments.unpack(result.timelines[series.timeline])[duplicate.rows_a]
        stored = series.variable.key | (series.own_keys or {})
        variable = msgspec.structs.replace(series.variable, key=stored)
        marks = self._order.request.as_of or {}

        sites = duplicate.site_a, duplicate.site_b
        if not self._streams.keys() >= set(sites):
            return
        now, streams = Digests(variable, moments.pack()), map(self._streams.__getitem__, sites)
        as_read = [Digests(variable, now.moments, s.opened.history.mark, s.reread) for s in streams]
        if not (differing := await self._differing(sites, as_read, moments)):
            return
        rivals = [moment for moment, are_live in differing.items() if are_live]
        told = [] if marks else self._runs_of(variable)
        if told:
            await self._share_records(told, duplicate)
        if not marks:
            still = await self._differing(sites, [now, now], moments)
            rivals = list(filter(still.get, rivals))
        key = key_text(series.variable.key_at(*next(iter(rivals or differing))))
        if not rivals:
            raise Unavailable(f"a copy of {key} expired or was replaced while it was being read")
        if any(one.heeded and doubt.is_stand_in(one.run.project) for one in told):
            raise Unavailable(f"two attempts may have saved {key}, and its project is in doubt")
        if not marks:
            await note_rivals(self._routes, simulation_name(variable), sites, rivals)
        raise Conflict(
            f"{duplicate.site_a} and {duplicate.site_b} hold different bytes for {key}:"
            " add `site` to the request, or have a writer withdraw one of them"
        )

    async def _differing(
        self, sites: tuple[str, str], calls: list[Digests], moments: Moments
    ) -> dict[Moment, bool]:
        """Returns the moments at which two sites differ, and whether both have a field then."""

        async def digests(name: str, call: Digests) -> list[bytes | None]:
            try:
                return await self._routes.ask(name, call, expected=1.0)
            except Unavailable:
                self._withdraw(name, may_be_higher=True)
                return []

        first, second = await all_of(list(map(digests, sites, calls)))
        pairs = zip(moments.pairs(), first, second, strict=False)
        return {at: all(both) for at, *both in pairs if both[0] != both[1] and None not in both}

    def _runs_of(self, variable: Variable) -> list[RunHistory]:
        """Returns what the sites told of its simulation, which is nothing for a plain open run."""
        known = (one for own in self._streams.values() for one in own.opened.history.runs)
        return [one for one in known if one.run.name == simulation_name(variable)]

    async def _share_records(self, told: list[RunHistory], duplicate: query.Duplicate) -> None:
        """Two attempts that saved a step unseen by each other look like rivals until then."""
        ask, names = functools.partial(self._routes.ask, expected=1.0), {one.run for one in told}
        for source, target in itertools.permutations((duplicate.site_a, duplicate.site_b)):
            await relay(ask, sorted(names), source, target)
