"""Saves what other sites offer, round after round. Copies and mirrors both go through here."""

import asyncio
import contextlib
from abc import ABC, abstractmethod
from collections import defaultdict
from collections.abc import Callable, Sequence

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import CopySpacing, Declare, MirrorBasis
from cubelake.errors import Conflict, CubelakeError, NotFound, Unavailable
from cubelake.gateway.federation.routes import Routes
from cubelake.gateway.ingest.committing.originals import OriginalGone
from cubelake.gateway.ingest.fields import Terms
from cubelake.gateway.ingest.ingest import Ingest
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.replication.calls import ListSteps, Offer
from cubelake.gateway.replication.grid_files import GridFileComparer
from cubelake.gateway.replication.link import Link
from cubelake.gateway.replication.rounds import Round
from cubelake.gateway.runs.amending import check_one_is_meant, described
from cubelake.gateway.runs.calls import Amend, StepQuery
from cubelake.gateway.runs.spreading import Spreader
from cubelake.grib.grids.gridfields import FOR_GOOD, stream_of
from cubelake.model.field import GridSpec
from cubelake.model.moments import Moment
from cubelake.protocol.api import Copied
from cubelake.query import Schedule
from cubelake.scheduling.fair_queue import FairQueue
from cubelake.scheduling.tasks import all_of

ROUNDS_AT_ONCE = 2  # Each holds up to a gigabyte.
Offers = dict[str, Offer]  # of one simulation, by site
PAUSES = 0.1, 0.3, 1.0  # seconds before each further try at a round that was overtaken


class Pass(ABC):
    """One way through the sources' steps, by simulation and then by time."""

    def __init__(self, expires: str | None, analyst: str, done: Copied) -> None:
        self.expires, self.analyst, self.done = expires, analyst, done
        self.queues: list[FairQueue] = []  # of its own, in which each round needs a turn

    @property
    def position(self) -> tuple[str, Moment] | None:
        after = self.done.after
        return (after.simulation, (after.base, after.lead)) if after else None

    @abstractmethod
    async def next_offers(self) -> Offers:
        """Returns what comes after its position, or nothing at the end."""

    def choose(self, offers: Offers) -> tuple[Offers, MirrorBasis | None]:
        """Returns what to save of them, now that this site knows all that their sites did."""
        return offers, None

    @abstractmethod
    async def recover(self, error: CubelakeError, failures: int) -> None:
        """Raises, unless the pass is to go on. So many rounds have failed at this position."""


def sources_of(routes: Routes, steps: StepQuery, named: Sequence[str] = ()) -> list[str]:
    sites = named or (steps.request and steps.request.sites) or routes.sites
    return [site for site in map(routes.check_site, sites) if site != routes.here]


class Drawer:
    def __init__(
        self,
        catalog: Replica,
        routes: Routes,
        reader: FieldReader,
        spreader: Spreader,
        ingest: Ingest,
        grid_files: GridFileComparer,
    ) -> None:
        self._catalog, self._routes, self._reader = catalog, routes, reader
        self._spreader, self._ingest, self._grid_files = spreader, ingest, grid_files
        self._turns = FairQueue(ROUNDS_AT_ONCE)

    def expiry(self, expires: str | None) -> float:
        return self._ingest.expiry(expires)

    async def keep(self, steps: StepQuery, expires: str | None) -> float | None:
        """Extends the steps that are here, and returns the first of their expiries."""
        lengthen = Amend(steps, self.expiry(expires))
        return (await self._routes.ask(self._routes.here, lengthen, expected=2.0)).first_expiry

    async def run(self, work: Pass) -> None:
        """Goes on from the pass's position, and keeps its `done` up to date."""
        failures, failed_at = 0, work.position
        while offers := await work.next_offers():
            try:
                await self._take_turn(work, offers)
            except CubelakeError as error:
                failures = failures + 1 if failed_at == work.position else 1
                failed_at, work.done.arrived = work.position, 0
                await work.recover(error, failures)
            else:
                await self._copy_schedules(offers)

    async def _take_turn(self, work: Pass, offers: Offers) -> None:
        queues, done = [*work.queues, self._turns], work.done

        def is_awaited() -> bool:
            return any(queue.waiting for queue in queues)

        async with contextlib.AsyncExitStack() as turns:
            for queue in queues:
                await turns.enter_async_context(queue.turn(work.analyst))
            if (name := next(iter(offers.values())).simulation) not in done.simulations:
                await self._prepare(offers, work.analyst, is_awaited)
                done.simulations.append(name)
            await self._learn(offers)
            offers, basis = work.choose(offers)
            terms = _terms(offers, work.expires, basis)
            await self._round(offers, terms, work.analyst, done, is_awaited)

    async def _learn(self, offers: Offers) -> None:
        for site, offer in offers.items():
            await self._spreader.relay([one.run for one in offer.records], site, self._routes.here)

    async def _round(
        self,
        offers: Offers,
        terms: Terms,
        analyst: str,
        done: Copied,
        is_awaited: Callable[[], bool],
    ) -> None:
        with contextlib.ExitStack() as stack:
            links = {site: Link(self._routes, site, analyst, is_awaited) for site in offers}
            for link in links.values():
                stack.callback(link.close)
            work = Round(self._catalog, self._reader, self._ingest, links, offers, terms, done)
            await work.run(is_awaited)

    async def _prepare(self, offers: Offers, analyst: str, is_awaited: Callable[[], bool]) -> None:
        """Brings the grid files that this site lacks."""
        for site, offer in offers.items():
            grids = {stream_of(name): grid for name, grid in offer.grids.items()}
            for name in offer.grid_files:
                await self.bring_grid_file(site, grids[name], offer.project, analyst, is_awaited)

    async def bring_grid_file(
        self, site: str, grid: GridSpec, project: str, analyst: str, is_awaited: Callable[[], bool]
    ) -> None:
        """Raises Conflict if this site has another one."""
        if await self._grid_files.adopt(site, grid, project):
            return
        projects = (project,) if project else ()  # Outsiders do not see a private run's file.
        call = ListSteps(StepQuery(stream_of(grid.name), projects=projects), None)
        if offer := (await self._routes.ask(site, call, expected=2.0)).offer:
            await self._learn(file := {site: offer})
            terms = Terms(FOR_GOOD, projects=projects)
            await self._round(file, terms, analyst, Copied(self._routes.here), is_awaited)

    async def _copy_schedules(self, offers: Offers) -> None:
        """What was declared before records were kept is only with the source's variables."""
        view, alike = self._catalog.view, defaultdict(list)
        for offer in offers.values():
            for theirs, packed in offer.schedules.items():
                if (number := view.numbers.get(offer.variables[theirs].identity)) is not None:
                    alike[view.cadence(number), packed].append(number)
        for (here, there), numbers in alike.items():
            own, original = Schedule.unpack(here), Schedule.unpack(there)
            if not own.declared.includes(original.declared):
                await self._catalog.propose(Declare(numbers, original.declared.pack()))
            if own != own.spaced_like(original):
                await self._catalog.propose(CopySpacing(numbers, there))


def _terms(offers: Offers, expires: str | None, mirror: MirrorBasis | None = None) -> Terms:
    """A copy is saved as by a writer who is in its project and no other."""
    projects = {offer.project for offer in offers.values()}
    if len(projects) > 1:
        raise Conflict(
            "two projects have a run of that name: choose one with the selector's `site`"
        )
    project = projects.pop()
    member_of = (project,) if project else ()
    return Terms(expires, project=project or None, projects=member_of, mirror=mirror)


class Copier:
    """`copy`: one pass over all the sources at once, for a caller who waits.

    Nothing is kept of a copy but its steps. So any gateway can go on with it, and one that is begun
    again verifies what is here, and passes over it.
    """

    def __init__(self, routes: Routes, drawer: Drawer) -> None:
        self._routes, self._drawer = routes, drawer

    async def copy(self, steps: StepQuery, expires: str | None, analyst: str, done: Copied) -> None:
        """Goes on from `done.after`, and keeps `done` up to date."""
        self._drawer.expiry(expires)
        await self._drawer.run(CopyPass(self._routes, steps, expires, analyst, done))
        await self._copy_reinstated(steps, expires, analyst, done)
        # Steps that were written here come with no offer, and are to be kept as long.
        done.expires = await self._drawer.keep(steps, expires)
        done.left, done.finished = 0, True

    async def _copy_reinstated(
        self, steps: StepQuery, expires: str | None, analyst: str, done: Copied
    ) -> None:
        """A field that came back after its step was listed must not expire before this copy.

        One that comes back after the last look is lengthened by its own call.
        """
        while True:
            more = Copied(done.site, list(done.simulations), list(done.sources))
            await self._drawer.run(ReinstatedPass(self._routes, steps, expires, analyst, more))
            if not more.fields:
                return
            done.fields, done.bytes = done.fields + more.fields, done.bytes + more.bytes


class CopyPass(Pass):
    only_reinstated = False

    def __init__(
        self, routes: Routes, steps: StepQuery, expires: str | None, analyst: str, done: Copied
    ) -> None:
        super().__init__(expires, analyst, done)
        self._routes, self._steps = routes, steps

    async def next_offers(self) -> Offers:
        """Only the sites that had any steps at first are asked again."""
        steps, done = self._steps, self.done
        sites = sources_of(self._routes, steps, done.after.sites if done.after else ())
        answers = await all_of([self._offer_of(site) for site in sites])
        offers = {site: offer for site, offer in zip(sites, answers, strict=True) if offer}
        if not (offers or done.after or self.only_reinstated):
            raise NotFound(f"no site but {self._routes.here} has any live {described(steps)}")
        check_one_is_meant(steps, (offer.counts.keys for offer in offers.values()))
        done.sources = sorted({*done.sources, *offers})
        done.left = sum(offer.left for offer in offers.values())
        name = min((offer.simulation for offer in offers.values()), default="")
        closed = [site for site in offers if await self._routes.answering_for(site)]
        lasting_first = sorted(offers, key=lambda site: -(offers[site].counts.first_expiry or 0))
        best_first = sorted(lasting_first, key=closed.__contains__)
        return {site: offers[site] for site in best_first if offers[site].simulation == name}

    async def _offer_of(self, site: str) -> Offer | None:
        try:
            call = ListSteps(self._steps, self.position, reinstated=self.only_reinstated)
            return (await self._routes.ask(site, call, expected=2.0)).offer
        except Unavailable as error:
            if self.only_reinstated and site not in self.done.sources:
                return None
            raise Unavailable(
                f"{site} may hold steps to copy, but {error}. Try again later, or name the other"
                " sites in the selector's `site`"
            ) from error

    async def recover(self, error: CubelakeError, failures: int) -> None:
        """Lists the steps again, if a change may have overtaken the offers."""
        if failures > len(PAUSES) or not isinstance(error, Conflict | OriginalGone):
            raise error
        await asyncio.sleep(PAUSES[failures - 1])


class ReinstatedPass(CopyPass):
    only_reinstated = True
