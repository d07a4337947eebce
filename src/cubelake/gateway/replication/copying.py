"""`copy`: one pass over all the sources at once, for a caller who waits.

Nothing is kept of a copy but its steps. So any gateway can go on with it, and one that is begun
again verifies what is here, and passes over it.
"""

import asyncio

from cubelake.errors import Conflict, CubelakeError, NotFound, Unavailable
from cubelake.gateway.federation.routes import Routes
from cubelake.gateway.ingest.committing.originals import OriginalGone
from cubelake.gateway.replication.calls import ListSteps, Offer
from cubelake.gateway.replication.target import Drawer, Offers, Pass, sources_of
from cubelake.gateway.runs.amending import check_one_is_meant, described
from cubelake.gateway.runs.calls import StepQuery
from cubelake.protocol.api import Copied
from cubelake.scheduling.tasks import all_of

PAUSES = 0.1, 0.3, 1.0  # seconds before each further try at a round that was overtaken


class Copier:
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
