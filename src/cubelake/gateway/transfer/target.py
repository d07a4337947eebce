"""Saves a copy at this site, round after round.

Nothing is kept of a copy but its steps. So any gateway can go on with it, and one that is begun
again passes over what is here.
"""

import asyncio
import contextlib
from collections import defaultdict

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import CopySpacing, Declare
from cubelake.errors import Conflict, NotFound, Unavailable
from cubelake.flow.fair_queue import FairQueue
from cubelake.flow.tasks import all_of
from cubelake.gateway.other_sites.routes import Routes
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.simulations.amending import check_one_is_meant, described
from cubelake.gateway.simulations.calls import Amend, StepQuery
from cubelake.gateway.simulations.spreading import Spreader
from cubelake.gateway.transfer.calls import ListSteps, Offer
from cubelake.gateway.transfer.grid_files import GridFileComparer
from cubelake.gateway.transfer.link import Link
from cubelake.gateway.transfer.rounds import Round
from cubelake.gateway.writing.committing.originals import OriginalGone
from cubelake.gateway.writing.fields import Terms
from cubelake.gateway.writing.ingest import Ingest
from cubelake.grib.grids.gridfields import FOR_GOOD, stream_of
from cubelake.protocol.api import Copied
from cubelake.query import Schedule

ROUNDS_AT_ONCE = 2  # Each holds up to a gigabyte.
PAUSES = 0.1, 0.3, 1.0  # seconds before each further try at a round that was overtaken


class Copier:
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

    async def copy(self, steps: StepQuery, expires: str | None, analyst: str, done: Copied) -> None:
        """Goes on from `done.after`, and keeps `done` up to date."""
        self._ingest.expiry(expires)
        await self._catalog.require_format(5, "to take a copy, the site")
        pauses = list(PAUSES)
        while offers := await self._next_offers(steps, done):
            if (name := next(iter(offers.values())).simulation) not in done.simulations:
                await self._prepare(offers, analyst)
                done.simulations.append(name)
            terms = _terms(offers, expires)
            try:
                async with self._turns.turn(analyst):
                    await self._round(offers, terms, analyst, done)
            except (Conflict, OriginalGone):  # A change has overtaken the offers.
                if not pauses:
                    raise
                done.arrived = 0
                await asyncio.sleep(pauses.pop(0))
                continue
            pauses = list(PAUSES)
            await self._declare(offers)
            await self._copy_spacing(offers)
        # Steps that were written here come with no offer, and are to be kept as long.
        lengthen = Amend(steps, self._ingest.expiry(expires))
        kept = await self._routes.ask(self._routes.here, lengthen, expected=2.0)
        done.left, done.finished, done.expires = 0, True, kept.first_expiry

    async def _next_offers(self, steps: StepQuery, done: Copied) -> dict[str, Offer]:
        """Returns what each site has next of one simulation. Only those that had any are asked."""
        after = done.after
        named = (after and after.sites) or (steps.request and steps.request.sites)
        sites = [*map(self._routes.check_site, named or self._routes.sites)]
        sites = [site for site in sites if site != self._routes.here]
        call = ListSteps(steps, (after.simulation, (after.base, after.lead)) if after else None)
        answers = await all_of([self._offer_of(site, call) for site in sites])
        offers = {site: offer for site, offer in zip(sites, answers, strict=True) if offer}
        if not (offers or after):
            raise NotFound(f"no site but {self._routes.here} has any live {described(steps)}")
        check_one_is_meant(steps, (offer.counts.keys for offer in offers.values()))
        done.sources = sorted({*done.sources, *offers})
        done.left = sum(offer.left for offer in offers.values())
        name = min((offer.simulation for offer in offers.values()), default="")
        lasting_first = sorted(offers.items(), key=lambda one: -(one[1].counts.first_expiry or 0))
        return {site: offer for site, offer in lasting_first if offer.simulation == name}

    async def _offer_of(self, site: str, call: ListSteps) -> Offer | None:
        try:
            return await self._routes.ask(site, call, expected=2.0)
        except Unavailable as error:
            raise Unavailable(
                f"{site} may hold steps to copy, but {error}. Try again later, or name the other"
                " sites in the selector's `site`"
            ) from error

    async def _round(
        self, offers: dict[str, Offer], terms: Terms, analyst: str, done: Copied
    ) -> None:
        for site, offer in offers.items():
            await self._spreader.relay([one.run for one in offer.records], site, self._routes.here)
        with contextlib.ExitStack() as stack:
            links = {site: Link(self._routes, site, analyst) for site in offers}
            for link in links.values():
                stack.callback(link.close)
            work = Round(self._catalog, self._reader, self._ingest, links, offers, terms, done)
            await work.run()

    async def _prepare(self, offers: dict[str, Offer], analyst: str) -> None:
        """Brings the grid files that this site lacks."""
        for site, offer in offers.items():
            grids = {stream_of(name): grid for name, grid in offer.grids.items()}
            for name in offer.grid_files:
                had_any = self._catalog.view.stream(name)  # It may have been withdrawn.
                if had_any and await self._grid_files.has_alike(site, grids[name]):
                    continue
                if file := await self._offer_of(site, ListSteps(StepQuery(name), None)):
                    terms = Terms(FOR_GOOD, projects=_terms(offers, None).projects)
                    await self._round({site: file}, terms, analyst, Copied(self._routes.here))

    async def _declare(self, offers: dict[str, Offer]) -> None:
        """What was declared before records were kept is only with the source's variables."""
        view, news = self._catalog.view, defaultdict(list)
        for offer in offers.values():
            for theirs, packed in offer.schedules.items():
                declared = Schedule.unpack(packed).declared
                number = view.numbers.get(offer.variables[theirs].identity)
                if number is None or Schedule.unpack(view.cadence(number)).declared.includes(
                    declared
                ):
                    continue
                news[declared].append(number)
        for declared, numbers in news.items():
            await self._catalog.propose(Declare(numbers, declared.pack()))

    async def _copy_spacing(self, offers: dict[str, Offer]) -> None:
        view, alike = self._catalog.view, defaultdict(list)
        for offer in offers.values():
            for theirs, packed in offer.schedules.items():
                if (number := view.numbers.get(offer.variables[theirs].identity)) is not None:
                    alike[view.cadence(number), packed].append(number)
        for (packed, original), numbers in alike.items():
            if (own := Schedule.unpack(packed)) != own.spaced_like(Schedule.unpack(original)):
                await self._catalog.propose(CopySpacing(numbers, original))


def _terms(offers: dict[str, Offer], expires: str | None) -> Terms:
    """A copy is saved as by a writer who is in its project and no other."""
    projects = {offer.project for offer in offers.values()}
    if len(projects) > 1:
        raise Conflict(
            "two projects have a run of that name: choose one with the selector's `site`"
        )
    project = projects.pop()
    return Terms(expires, project=project or None, projects=(project,) if project else ())
