"""The sites' results for one answer: asked for, brought to agree, and asked for again if lost."""

import functools
import itertools
import logging

from msgspec.structs import replace

from cubelake import query
from cubelake.errors import Conflict, CubelakeError, Missing, NodesSilent, PeerBug, Unavailable
from cubelake.gateway.coordinator.admission import current_opening
from cubelake.gateway.coordinator.agreement import Agreement
from cubelake.gateway.coordinator.gathering import gather
from cubelake.gateway.coordinator.histories import marks_of, uncompared
from cubelake.gateway.coordinator.moves import Known
from cubelake.gateway.coordinator.orders import Lacking, lacking_orders
from cubelake.gateway.coordinator.shared import Shared
from cubelake.gateway.coordinator.site_stream import FetchedCells, SiteOrder, SiteStream
from cubelake.gateway.federation.routes import Routes
from cubelake.gateway.reading.arrival import arrival
from cubelake.gateway.reading.calls import Keeping, Nearer, Opened, Reread, ResultHistory
from cubelake.gateway.runs.spreading import relay
from cubelake.model.reduction import UNCOVERED
from cubelake.protocol.snapshot import (
    has_later_orders,
    is_unheard,
    with_later_orders,
)
from cubelake.query.completeness.gaps import LOST, UNREACHABLE
from cubelake.scheduling.tasks import all_of

log = logging.getLogger(__name__)
CATCH_UPS = 5  # rounds in which sites are read again, since a running job goes on


def sites_asked(routes: Routes, request: query.Request) -> list[str]:
    names = dict.fromkeys(map(routes.check_site, request.sites)) if request.sites else routes.sites
    # A site that has joined the lake since a snapshot held nothing then.
    then = [*map(routes.check_site, request.as_of)] if request.as_of else names
    return list(filter(then.__contains__, names))


async def _listing(
    shared: Shared,
    order: SiteOrder,
    name: str,
    mark: str | None,
    request: query.Request | None = None,
) -> SiteStream:
    request = replace(request or order.request, as_of={name: mark} if mark else None)
    own = replace(order, request=request, want="keys", guess=None, keeping=None)
    try:
        terms = shared.routes, name, own, shared.admission
        return await SiteStream.open(*terms, [], FetchedCells(), eager=False)
    except Conflict as error:
        raise _for_another_read(name, error, order, bool(mark)) from None


def _for_another_read(
    name: str, error: Conflict, order: SiteOrder, has_mark: bool
) -> CubelakeError:
    """A mark that the caller did not give may be of an account that has ended since."""
    is_the_callers = order.request.as_of or not has_mark
    return error if is_the_callers else Unavailable(f"{name} must be read anew: {error}")


class SiteStreams:
    """With `eager`, the first batches are asked for together with each result."""

    def __init__(self, shared: Shared, order: SiteOrder, *, eager: bool = False) -> None:
        routes, judge = shared.routes, shared.judge
        self.names = sites_asked(routes, order.request)
        is_read = order.want in ("values", "messages")
        self._nearer = shared.nearest.guess(order.request, self.names) if is_read else {}
        for name in self._nearer if order.request.reduce else ():  # Its plan reads each field once.
            self._skip_nothing(name)
        self.passed_over: list[str] = []  # late sites, which were not known to be needed
        self.uncompared: list[Missing] = []
        self._routes, self._summaries, self._admission = routes, judge.summaries, shared.admission
        if len(self.names) > 1:
            keeping = replace(order.keeping or Keeping(), has_company=True)
            order = replace(order, keeping=keeping)
        self._order, self._eager, self._then = order, eager, order.request.as_of or {}
        self._streams: dict[str, SiteStream] = {}  # in order. It is replaced, and never changed.
        self._corrected: set[str] = set()  # the sites that have skipped too much
        # Not a method, or the answer's bytes would lie in a cycle until the collector came.
        self.listing = functools.partial(_listing, shared, order)
        self._agreement = Agreement(
            routes, shared.threads, judge.known, self.listing, is_fixed=bool(self._then)
        )
        self._known, self._cells = judge.known, FetchedCells()

    def in_order(self) -> dict[str, SiteStream]:
        return self._streams

    def nearest_first(self) -> dict[str, SiteStream]:
        """Of a field's copies, an answer takes the first."""
        if not (closed := self.in_maintenance()) and not self._nearer:
            return self._streams
        names = sorted(self._nearer or self.names, key=closed.__contains__)
        return {name: self._streams[name] for name in names if name in self._streams}

    def in_maintenance(self) -> dict[str, str]:
        """The sites whose accounts have answered, with their marks."""
        return {n: mark for n, own in self._streams.items() if (mark := own.opened.account_mark)}

    def get(self, name: str) -> SiteStream | None:
        return self._streams.get(name)

    def opened(self) -> dict[str, Opened]:
        return {name: stream.opened for name, stream in self._streams.items()}

    def histories(self) -> dict[str, ResultHistory]:
        return {name: stream.opened.history for name, stream in self._streams.items()}

    @property
    def may_disagree(self) -> bool:
        """Seldom: only if a result tells of attempts, projects, orders or fields that have gone."""
        for stream in self._streams.values():
            past = stream.opened.history
            if past.runs or past.restarted or past.last_gone or any(past.orders.values()):
                return True
        return False

    def unheard(self) -> list[str]:
        return list(itertools.filterfalse(self._streams.__contains__, self.names))

    def marks(self, heard: dict[str, float]) -> dict[str, str]:
        """Their snapshot, by site. `heard` says when each silent site last was."""
        marks = marks_of(list(self._then or self._routes.sites), self.histories(), heard)
        for name in self.passed_over if self._then else ():
            marks[name] = self._then[name]
        for name, stream in self._streams.items():
            if stream.opened.account_mark:
                marks[name] = self._then.get(name, stream.opened.account_mark)
            elif stream.reread:
                marks[name] = with_later_orders(marks[name])
        return marks

    async def open(self) -> None:
        far_first = sorted(self.names, key=self._routes.here.__eq__)
        if self._then:
            far_first = [name for name in far_first if not is_unheard(self._then.get(name, ""))]
        arrived, opening = arrival.get(), current_opening.get()

        async def ask(name: str) -> bool:
            answered = await self._open_stream(name, known=arrived.known if arrived else None)
            if opening and name == self._routes.here:
                opening.await_other_sites()
            if arrived and name == self._routes.here:  # A sibling may have answered for it.
                await arrived.until_caught_up()
            return answered

        if opening and self._routes.here not in far_first:
            opening.await_other_sites()
        try:
            self.passed_over = await gather(self._summaries, self._order, far_first, ask)
            if arrived:
                await arrived.until_caught_up()
        finally:
            if arrived:
                arrived.close()
        if earlier := {n: own.earlier for n, own in self.histories().items() if own.earlier}:
            await all_of([self._take_up(*one) for one in earlier.items()])

    async def _take_up(self, name: str, earlier: Reread) -> None:
        """The client has tried this call before, and that try's snapshot still holds."""
        self.withdraw(name)
        if not await self._open_stream(name, reread=earlier):
            await self._open_stream(name)

    async def keep(self) -> None:
        """So that the client can try again at any gateway, and get the same steps."""
        if pinned := [own for own in self._streams.values() if own.is_only_pinned]:
            await all_of([own.keep() for own in pinned])

    async def open_passed_over(self) -> None:
        names, self.passed_over = self.passed_over, []
        await all_of(list(map(self._open_stream, names)))
        await self.catch_up()

    async def catch_up(self, *, at_first: bool = False) -> None:
        """Reads sites again until their results can stand side by side."""
        for done in range(CATCH_UPS):
            if not self.may_disagree:
                break
            stale = await self._agreement.outdated(self.in_order(), at_first=at_first and not done)
            if not stale and self._lacking_orders():
                # A result that is read again may have lost a step that has moved since.
                stale = await self._share_orders()
                stale = stale or await self._agreement.outdated(self.in_order())
            if not stale:
                break
            await all_of(list(map(self._reopen, sorted(stale))))
        else:
            await self._share_orders()
        if at_first and self._then:
            self._withdraw_if_orders_are_unknown()

    async def resume(self, name: str, *, last_try: bool) -> None:
        """Replaces a result. Others may be on their way, so it keeps to their orders.

        If it has other news that they lack, they are replaced too. If the site has kept the
        result's snapshot, that is read again, since a new one would lack what has expired.
        """
        old = self._streams[name]
        with old.holding_on():
            self.withdraw(name)
            await self._open_stream(name, last_try=last_try)
            before, now = old.opened.history, self.histories()
            kept_as = old.kept_as if name in now and old.kept_as in now[name].kept else ""
            if kept_as or self._lacking_orders() or has_later_orders(self._then.get(name, "")):
                self.withdraw(name)
                reread = Reread(before.mark, before.orders, kept_as)
                await self._open_stream(name, last_try=last_try, reread=reread)
        await self.catch_up()

    async def read_skipped(self, name: str, variables: set[int]) -> None:
        """Has a site send these after all, and all the rest too if it is wrong a second time."""
        if name in self._corrected:
            self._skip_nothing(name)
        nearer = self._nearer[name]
        self._nearer[name] = Nearer(nearer.spans, nearer.wanted | variables)
        self._corrected.add(name)
        if name in self._streams:
            await self.resume(name, last_try=False)

    def _skip_nothing(self, name: str) -> None:
        self._nearer[name] = Nearer(dict.fromkeys(self._nearer[name].spans, ()))

    async def withdraw_outdated(self) -> None:
        """Gives up the results that catching up has not brought to agree."""
        if stale := await self._agreement.outdated(streams := self.in_order()):
            lags = self._agreement.lags(streams)
            for name in sorted(stale.intersection(lags) or stale):
                self.withdraw(name)

    def withdraw(self, name: str, *, may_be_higher: bool = False) -> None:
        if stream := self._streams.get(name):
            self._streams = {site: own for site, own in self._streams.items() if site != name}
            self.uncompared += uncompared(name, stream.opened) if may_be_higher else []
            stream.withdraw()

    def forget_cells(self) -> None:
        self._cells = FetchedCells()

    def close(self) -> None:
        for stream in self._streams.values():
            stream.close()
        self.forget_cells()

    async def _open_stream(
        self,
        name: str,
        *,
        last_try: bool = False,
        reread: Reread | None = None,
        known: Known | None = None,
    ) -> bool:
        """Returns whether the site answered.

        Fields on silent nodes are given up last, since another gateway may reach them.
        """
        tolerated = [LOST, UNCOVERED] + [UNREACHABLE] * last_try
        order, nearer = self._order, self._nearer.get(name)
        if reread or nearer:
            order = replace(order, reread=reread, nearer=nearer)
        terms = self._routes, name, order, self._admission, tolerated, self._cells
        if reread:
            known = self._agreement.known_before(name, reread.mark)
        known = dict(self._known) if known is None else known
        try:
            try:
                stream = await SiteStream.open(*terms, eager=self._eager)
            except Conflict as error:
                raise _for_another_read(name, error, self._order, bool(reread)) from None
            found = self._streams | {name: stream}
            self._streams = {site: found[site] for site in self.names if site in found}
            self._agreement.note(name, stream.opened.history, known)
        except PeerBug:
            raise
        except NodesSilent as error:
            if last_try:
                log.warning("%s is left out of an answer: %s", name, error)
            else:
                await self._open_stream(name, last_try=True, reread=reread, known=known)
        except Unavailable as error:
            log.warning("%s is left out of an answer: %s", name, error)
        return name in self._streams

    async def _reopen(self, name: str) -> None:
        self.withdraw(name)
        await self._open_stream(name)

    def _lacking_orders(self) -> dict[str, Lacking]:
        return lacking_orders(self.histories(), self.in_maintenance())

    async def _share_orders(self) -> set[str]:
        """Gives each result the orders that others have. Returns the sites where that failed."""
        ask, failed = functools.partial(self._routes.ask, expected=1.0), set[str]()

        async def catch_up(name: str, lacking: Lacking) -> None:
            with (old := self._streams[name]).holding_on():
                self.withdraw(name)
                await old.keep()
                try:
                    for run, ahead in lacking.news:
                        await relay(ask, [run], ahead, name)
                except Unavailable:
                    failed.update((name, ahead))  # Reading both again shows which is silent.
                    return
                lacking.reread.kept_as = old.opened.kept_as
                if not await self._open_stream(name, reread=lacking.reread):
                    failed.add(name)  # Its result may be too old for those orders.

        await all_of([catch_up(*one) for one in self._lacking_orders().items()])
        return failed

    def _withdraw_if_orders_are_unknown(self) -> None:
        """Only the other results of a snapshot tell which later orders one of them was given."""
        then = self._then
        absent = [then[name] for name in self.names if name in then and name not in self._streams]
        for name, stream in list(self._streams.items()) if absent else ():
            are_known = stream.reread and all(map(is_unheard, absent))
            if has_later_orders(then[name]) and not are_known:
                self.withdraw(name)
