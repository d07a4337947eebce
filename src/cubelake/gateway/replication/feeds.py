"""What one mirror draws from one other site. Each site has its own feed, so none holds up another.

A feed keeps nothing that must last. It begins by comparing all that the site offers with this
site's catalog, and from then on asks only for what is new there, or has been hidden here. Now
and then it compares everything again, so that nothing rests on its having noticed every change.
"""

import asyncio
import contextlib
import math
from collections import deque
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from cubelake.catalog.eras import Mark
from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Commit, MirrorBasis
from cubelake.catalog.state.rows import MirrorRow
from cubelake.errors import BadRequest, Conflict, CubelakeError, Forbidden, Incomplete, Unavailable
from cubelake.gateway.federation.routes import Routes
from cubelake.gateway.federation.summaries import Summaries
from cubelake.gateway.ingest.committing.originals import OriginalGone
from cubelake.gateway.replication.calls import ListSteps, Offer
from cubelake.gateway.replication.lacking import OtherNames, hidden_since, lacking
from cubelake.gateway.replication.rounds import END_OF_TIME
from cubelake.gateway.replication.target import Drawer, Offers, Pass
from cubelake.gateway.runs import selecting
from cubelake.gateway.runs.calls import StepQuery
from cubelake.gateway.runs.mirror_expiry import MirrorExpiries
from cubelake.grib.grids.gridfields import stream_of
from cubelake.membership.gateways import Gateways
from cubelake.model.arrays import distinct
from cubelake.model.field import GridSpec
from cubelake.model.moments import Moment, Moments
from cubelake.protocol.api import Copied, CopyPosition
from cubelake.runtime import runtime
from cubelake.scheduling.fair_queue import FairQueue
from cubelake.scheduling.tasks import all_of

CLOCK_SLACK = 2.0  # seconds
PASSES_KEPT = 64  # of a source, each the last before one of its releases
LOOK_PAUSE = 0.5  # seconds after a pass that found nothing new
RETRY_PAUSE = 2.0  # at least, before what could not be copied is tried again
RETRY_SHARE = 0.1  # of the time, at most, goes on tries that copy nothing
LONGEST_PAUSE = 600.0  # between passes over everything
MOST_OVERTAKEN = 3  # rounds in a row, before the pass begins anew


class WholePass(NamedTuple):
    began: float
    asked_at: float  # the same, by the site's clock
    released: float  # when its source's last release was heard of


class CaughtUp:
    """The time before which a mirror has copied all that its sources acknowledged.

    A released field may have moved to a source that was asked before the field got there. So a pass
    that follows a release counts only once the others have been asked again. Passes are ordered by
    the monotonic clock.
    """

    def __init__(self, sites: Iterable[str]) -> None:
        self._earliest: tuple[float, float] | None = None
        self._released = dict.fromkeys(sites, -math.inf)
        self._passes = {site: deque[WholePass](maxlen=PASSES_KEPT) for site in self._released}

    def time(self, monotonic: float, now: float) -> float | None:
        """If the site's clock has been put back since, the time goes back with it."""
        if not self._earliest:
            return None
        began, asked_at = self._earliest
        by_this_clock = now - (monotonic - began)
        return by_this_clock if asked_at > by_this_clock + CLOCK_SLACK else asked_at

    def note_release(self, site: str, heard: float) -> None:
        self._released[site] = heard

    def note_whole_pass(self, site: str, began: float, asked_at: float) -> None:
        if (own := self._passes[site]) and own[-1].released == self._released[site]:
            own.pop()
        own.append(WholePass(began, asked_at, self._released[site]))
        left = {name: list(passes) for name, passes in self._passes.items()}
        while all(left.values()):
            latest = {name: passes[-1] for name, passes in left.items()}
            if not (early := [name for name in latest if _is_too_early(name, latest)]):
                self._earliest = min(latest.values())[:2]
                return
            left[early[0]].pop()


def _is_too_early(site: str, passes: dict[str, WholePass]) -> bool:
    return any(one.began < passes[site].released for name, one in passes.items() if name != site)


@dataclass
class Means:
    """What all of a gateway's feeds work with."""

    catalog: Replica
    gateways: Gateways
    routes: Routes
    summaries: Summaries
    drawer: Drawer
    now: Callable[[], float]
    damaged: Callable[[], Mapping[int, int]]  # the lost fields that upkeep has found, by volume
    expiries: MirrorExpiries
    surely_passed: Callable[[], float | None]


@dataclass
class Feed:
    means: Means
    mirror: MirrorRow
    steps: StepQuery
    site: str
    turns: FairQueue  # of its mirror's feeds, so that two do not draw the same fields
    caught_up: CaughtUp  # which those feeds share
    trouble: str | None = None  # that stopped its last pass
    left_out: str | None = None  # why its passes have gone on without some steps
    passes: list["FeedPass"] = field(default_factory=list)  # that are running
    _mark: str | None = None  # of the site's catalog, up to which the passes have come
    _own_mark: Mark | None = None  # of this site's, as the last of them began
    _omissions: int = 0  # passes that have left out any step

    async def run(self) -> None:
        await all_of([self._follow(), self._mend()])

    def hindrance(self) -> str | None:
        is_absent = self.site in self.means.catalog.view.sites_in_maintenance
        if not (is_absent or self.means.gateways.partners(self.site)):
            return f"the site {self.site} cannot be reached"
        return self.trouble or self.left_out

    async def _follow(self) -> None:
        while True:
            await asyncio.sleep(await self._advance())

    async def _advance(self) -> float:
        """Moves `caught_up` only to a time before the site answered. Returns how long to pause."""
        work = await self._pass(self._mark)
        if work.trouble:
            self.trouble = work.trouble
            return work.retry_pause()
        self.trouble, self._mark, self._own_mark = None, work.mark, work.own_mark
        if work.released:
            self.caught_up.note_release(self.site, runtime().monotonic())
        if work.left_out:
            self.left_out, self._omissions = work.left_out, self._omissions + 1
        elif not self.left_out:
            self.caught_up.note_whole_pass(self.site, work.began, work.asked_at)
        return 0.0 if work.done.fields else LOOK_PAUSE

    async def _mend(self) -> None:
        """Goes over everything again, soon if a step is left out or lost. New steps do not wait."""
        pause, tried, since, tried_at = RETRY_PAUSE, dict[int, int](), 0.0, runtime().monotonic()
        while True:
            await asyncio.sleep(pause)
            pause, omissions, now = RETRY_PAUSE, self._omissions, runtime().monotonic()
            if (losses := self._losses()) != tried:
                tried, since, tried_at = losses, now, now
            is_due = now >= tried_at + min(tried_at - since if losses else math.inf, LONGEST_PAUSE)
            if self._mark and (self.left_out or is_due):
                work = await self._pass(None)
                pause, tried_at = work.retry_pause(), now
                if omissions == self._omissions:
                    self.left_out = work.trouble or work.left_out

    def _losses(self) -> dict[int, int]:
        """Returns those of the damaged volumes that have steps of the mirror's runs."""
        if not (damaged := self.means.damaged()):
            return {}
        view, streams = self.means.catalog.view, set()
        with contextlib.suppress(BadRequest):  # Its passes report that.
            chosen = selecting.select(view.narrowed(self.steps.projects), self.steps)
            streams = {one.stream.name for one in chosen}
        return {
            number: lost
            for number, lost in damaged.items()
            if any(span[0] in streams for span in view.volumes[number].spans)
        }

    async def _pass(self, since: str | None) -> "FeedPass":
        view, then = self.means.catalog.view, self._own_mark
        if since and then and view.has_passed(then):
            work = FeedPass(self, since, hidden_since(view, then.entry))
        else:
            work = FeedPass(self, None, {})
        self.passes.append(work)
        try:
            await self.means.drawer.run(work)
            await work.bring_grid_files()
        except CubelakeError as error:
            work.trouble, work.is_cut_off = str(error), isinstance(error, Unavailable)
        finally:
            self.passes.remove(work)
        return work


class FeedPass(Pass):
    """It goes on past a step that cannot be copied, once a round of that step alone has failed."""

    def __init__(self, feed: Feed, since: str | None, again: dict[str, Moment]) -> None:
        order, means = feed.mirror.order, feed.means
        super().__init__(order.expires, order.owner.subject, Copied(means.routes.here))
        self.queues = [feed.turns]
        self.asked_at, self.began = means.now(), runtime().monotonic()
        self.mark: str | None = None  # of the site's first answer
        self.own_mark = means.catalog.view.mark()
        self.trouble: str | None = None
        self.left_out: str | None = None
        self.is_cut_off = self.released = False
        self._feed, self._means, self._since, self._again = feed, means, since, again
        self._grid_files: list[tuple[GridSpec, str]] = []  # as in Listed
        self._most_steps: int | None = None  # of the next round
        self._round = "", list[Moment]()  # the simulation and the steps of the last one

    def retry_pause(self) -> float:
        wasted = 0.0 if self.is_cut_off or self.done.fields else runtime().monotonic() - self.began
        return max(RETRY_PAUSE, wasted / RETRY_SHARE)

    async def next_offers(self) -> Offers:
        feed = self._feed
        while True:
            call = ListSteps(
                feed.steps, self.position, self._since, is_mirror=True, again=self._again
            )
            listed = await self._means.routes.ask(feed.site, call, expected=2.0)
            self.mark, self.left_out = self.mark or listed.mark, listed.left_out or self.left_out
            self._grid_files = listed.grid_files or self._grid_files
            if not (offer := listed.offer):
                self.released = listed.released
                return {}
            self.done.left = max(self.done.left, offer.left)
            await self._means.catalog.current()
            if lengthen := self._other_names(offer).lengthenings():
                await self._keep(Commit([], lengthen, {}, mirror=self._basis(offer)))
            if self._lacking(offer).steps:
                self._round = offer.simulation, []
                return {feed.site: offer}
            self.done.left -= sum(len(one.variables) * len(one.sequences) for one in offer.steps)
            self._go_past(offer.simulation, offer.until)

    async def bring_grid_files(self) -> None:
        feed, drawer = self._feed, self._means.drawer
        is_absent = feed.site in self._means.catalog.view.sites_in_maintenance
        for grid, project in self._grid_files:
            if is_absent and self._means.catalog.view.stream(stream_of(grid.name)):
                continue  # That site has no bytes to compare.
            try:
                async with feed.turns.turn(self.analyst):
                    await drawer.bring_grid_file(
                        feed.site, grid, project, self.analyst, lambda: bool(feed.turns.waiting)
                    )
            except (Conflict, Forbidden, Incomplete) as error:
                self.left_out = str(error)

    def choose(self, offers: Offers) -> tuple[Offers, MirrorBasis]:
        offer, most = self._lacking(offers[self._feed.site]), self._most_steps
        times = (Moments.unpack(one.moments).sortable() for one in offer.steps)
        steps = Moments.of_sortable(distinct(np.concatenate([[], *times]))).pairs()
        if most and len(steps) > most:
            offer = replace(offer, until=steps[most - 1])
        self._round, self._most_steps = (offer.simulation, steps[:most]), most and 2 * most
        return {self._feed.site: offer}, self._basis(offer)

    def _basis(self, offer: Offer) -> MirrorBasis:
        view, own = self._means.catalog.view, self._feed.mirror
        if not (row := view.mirrors.get(own.order.id)) or row.changed != own.changed:
            raise OriginalGone("the mirror was changed during the copy")
        return MirrorBasis(own.order.id, offer.simulation, view.index)

    async def _keep(self, record: Commit) -> None:
        if not await self._means.catalog.propose(record):
            raise OriginalGone("the mirror was changed, or its run released, during the copy")

    async def recover(self, error: CubelakeError, failures: int) -> None:
        (simulation, steps), self._most_steps = self._round, 1
        if isinstance(error, Unavailable):
            if failures > MOST_OVERTAKEN or not isinstance(error, OriginalGone):
                raise error
        elif failures == 1:
            return  # A change may have overtaken the offer, or a later step may be at fault.
        elif steps and isinstance(error, Conflict | Incomplete):
            self.left_out = str(error)
            self._go_past(simulation, steps[0])
        else:
            self.trouble = str(error)
            self._go_past(simulation, None)

    def _lacking(self, offer: Offer) -> Offer:
        view, damaged = self._means.catalog.view, self._means.damaged()
        early = self._other_names(offer).went_early
        return lacking(view, offer, self._feed.mirror.began, damaged.keys(), early)

    def _other_names(self, offer: Offer) -> OtherNames:
        return OtherNames(self._means.catalog.view, self._feed.mirror, offer, self._means.expiries)

    def _go_past(self, simulation: str, step: Moment | None) -> None:
        """With None, it goes on to the next simulation."""
        self.done.after = CopyPosition([], simulation, *(step or (END_OF_TIME, 0)))
