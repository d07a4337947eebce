"""Asks the other sites what they hold of an upload's simulations."""

import asyncio
from dataclasses import dataclass, field

import numpy as np
from cachetools import LRUCache

from cubelake.catalog.eras import Mark
from cubelake.catalog.log.replica import Replica
from cubelake.catalog.view import View
from cubelake.errors import Unavailable
from cubelake.gateway.federation.routes import Asker
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.runs.answering import Answerer
from cubelake.gateway.runs.calls import (
    Compare,
    Compared,
    Held,
    Key,
    Occupants,
    Place,
    Preview,
    Run,
    Span,
    Survey,
    Surveyed,
)
from cubelake.gateway.runs.checksums import CompareExpired, CompareLost
from cubelake.gateway.runs.spreading import Spreader
from cubelake.membership.gateways import Gateways
from cubelake.model.field import Variable
from cubelake.model.moments import Moment, Moments
from cubelake.protocol.api import Changed
from cubelake.runs.attempts import Senders
from cubelake.runs.orders import Version
from cubelake.runs.record import RunName, RunRecord, Versions
from cubelake.runtime import runtime
from cubelake.scheduling.tasks import answers_from

ABSENCE_HOLDS = 60.0  # seconds, unless the other site says sooner that it writes the simulation
ABSENCES_KEPT = 10_000
STALL_PATIENCE, STALL_PAUSE = 15.0, 0.2  # seconds, for a site whose catalog takes no changes


@dataclass
class Elsewhere:
    """What the other sites hold of an upload's simulations."""

    is_for_saving: bool = False  # Those sites then hold back their own uploads of the same steps.
    is_rehearsal: bool = False  # of a dry run, which those sites do not remember
    turn: float = 0.0  # as in Survey
    silent: list[str] = field(default_factory=list)
    writers: set[str] = field(default_factory=set)  # that those which answered know to have had any
    holders: set[str] = field(default_factory=set)  # sites with live steps of any
    occupants: dict[Run, list[Occupants]] = field(default_factory=dict)
    heads: dict[Run, Moment] = field(default_factory=dict)
    digests: dict[Key, dict[str, bytes]] = field(default_factory=dict)  # by site
    versions: dict[tuple[Key, str], Version] = field(default_factory=dict)  # readable or lost
    senders: dict[Key, dict[str, Senders]] = field(default_factory=dict)  # by site
    mixed: dict[Key, int] = field(default_factory=dict)  # as in Compared
    twins: dict[Key, Variable] = field(default_factory=dict)  # that have these keys' periods
    # Where each site has each key and until when.
    places: dict[tuple[Key, str], Place] = field(default_factory=dict)
    expiries: dict[tuple[Key, str], float] = field(default_factory=dict)
    seen: dict[tuple[Run, str], Versions] = field(default_factory=dict)  # of each site's record
    marks: dict[str, Mark] = field(default_factory=dict)  # of the sites that compared any field
    taken: dict[str, str] = field(default_factory=dict)  # as in Surveyed
    unconfirmed: set[Key] = field(default_factory=set)  # The rest are as in Compared.
    withdrawn_in: dict[tuple[Key, str], str] = field(default_factory=dict)
    runs_by_name: dict[str, dict[str, list[str]]] = field(default_factory=dict)

    def is_ahead(self, run: Run, moment: Moment) -> bool:
        return moment < self.heads.get(run, moment)


class Comparer:
    def __init__(
        self,
        catalog: Replica,
        gateways: Gateways,
        asker: Asker,
        spreader: Spreader,
        reader: FieldReader,
    ) -> None:
        self._catalog, self._gateways, self._asker = catalog, gateways, asker
        self._spreader, self._here = spreader, gateways.site
        # By site and name: until when it need not be asked again, and its links' outages so far.
        self._absences = LRUCache[tuple[str, str], tuple[float, int]](ABSENCES_KEPT)
        self._stalls: dict[str, float] = {}  # by site: since when its catalog has stalled
        self._answerer = Answerer(catalog, asker, reader, self._here)
        self.handlers = self._answerer.handlers

    @property
    def others(self) -> list[str]:
        return self._asker.others

    async def look_elsewhere(
        self,
        keys: dict[Run, list[Key]],
        afresh: bool,
        saving: bool | None = None,
        turn: float = 0.0,
    ) -> Elsewhere:
        """Asks the other sites for these keys.

        With `afresh`, it asks those that lately lacked the run. `saving` is False for a dry run.
        A commit needs no later catalog than its request began with, since any site that has
        asked about its steps since then turns it down: see catalog/runs/elsewhere.py.
        """
        found = Elsewhere(bool(saving), saving is False, turn)
        if keys and self.others:
            if afresh or not self._catalog.fresh_index:
                await self._catalog.current()
            looks = [self._look_at(name, keys, afresh, found) for name in self.others]
            await asyncio.gather(*looks)
        return found

    async def preview(self, facts: list[RunRecord], sites: list[str]) -> dict[str, list[Changed]]:
        """Returns what the facts would hide, here and at those of the sites that answer."""
        call = Preview(facts)
        here = {self._here: await self._answerer.preview(call, memoryview(b""))}
        return here | await answers_from(sites, lambda site: self._asker.ask(site, call))

    async def are_same(self, site: str, digests: dict[Place, bytes]) -> dict[Place, bool]:
        """Returns whether each lost field at the site had its digest, where that is known."""
        call = CompareLost([*digests.items()])
        return dict(await self._asker.ask(site, call, len(digests) / 1e4)) if digests else {}

    async def expired_with(
        self, run: Run, digests: dict[Key, bytes], silent: list[str]
    ) -> list[tuple[Key, Senders]]:
        """Returns the attempts of the expired fields with these digests, at sites that answer."""
        codes = self._catalog.view.variable_codes()
        keys = {(codes[number], at): (number, at) for number, at in digests}
        call = CompareExpired(run, [(coded, digests[key]) for coded, key in keys.items()])
        sites = [site for site in (self._here, *self.others) if site not in silent]
        told = await answers_from(sites, lambda site: self._asker.ask(site, call))
        return [(keys[coded], senders) for own in told.values() for coded, senders, *_ in own]

    async def survey(
        self,
        name: str,
        spans: list[Span],
        saving: bool = False,
        rehearsing: bool = False,
        turn: float = 0.0,
    ) -> Surveyed:
        """A stalled catalog may be committing these very keys, so it is given time to go on."""
        call = Survey(self._here, spans, saving, rehearsing, turn, runtime().random_name(8))
        while (surveyed := await self._asker.ask(name, call)).is_unnoted:
            now = runtime().monotonic()
            if now > self._stalls.setdefault(name, now) + STALL_PATIENCE:
                return surveyed
            await asyncio.sleep(STALL_PAUSE)
        if saving:
            self._stalls.pop(name, None)
        return surveyed

    async def compare(
        self,
        name: str,
        span: Span,
        numbers: list[int],
        keys: list[Key],
        places: bool = False,
    ) -> Compared:
        call = comparison_of(self._catalog.view, span, numbers, keys, places)
        return await self._asker.ask(name, call, len(keys) / 1e4)

    async def _look_at(
        self, name: str, keys: dict[Run, list[Key]], afresh: bool, found: Elsewhere
    ) -> None:
        moments = {run: [moment for _, moment in own] for run, own in keys.items()}
        spans = [Span(run, min(own), max(own)) for run, own in moments.items()]
        try:
            for span, held in await self._holdings(name, spans, afresh, found):
                if held.in_span or held.is_occupied:
                    await self._compare_keys(name, span, keys[span.run], found)
                if held.head:
                    found.heads[span.run] = max(held.head, found.heads.get(span.run, held.head))
        except Unavailable:
            found.silent.append(name)

    async def _holdings(
        self, name: str, spans: list[Span], afresh: bool, found: Elsewhere
    ) -> list[tuple[Span, Held]]:
        """Surveys the site, but not for runs that it lately lacked, unless `afresh`."""
        outages = sum(link.outages for link in self._gateways.by_site[name])
        shared = [span for span in spans if not self._lacks(name, span.run, outages)]
        spans, saving = spans if afresh else shared, found.is_for_saving and bool(shared)
        rehearsing = found.is_rehearsal
        asked = name, spans, saving, rehearsing, found.turn
        surveyed = await self.survey(*asked) if spans else Surveyed([])
        found.writers.update(surveyed.writers)
        found.taken |= surveyed.taken
        pairs = list(zip(spans, surveyed.held, strict=True))
        for span, held in pairs:
            # After a dry run the site must be asked again, to hear that this one writes.
            until = 0.0 if held.anything or rehearsing else runtime().monotonic() + ABSENCE_HOLDS
            self._absences[name, span.run.name] = until, outages
        if any(held.anything for held in surveyed.held):
            found.holders.add(name)
        return pairs

    async def _compare_keys(self, name: str, span: Span, keys: list[Key], found: Elsewhere) -> None:
        numbers = sorted({number for number, _ in keys})
        asked = name, span, numbers, keys
        compared = await self.compare(*asked, places=True)
        if await self.agree_on(span.run.of_record, name, compared.seen):
            compared = await self.compare(*asked, places=True)
        found.occupants.setdefault(span.run, []).extend(compared.occupants)
        found.seen[span.run, name] = compared.seen or {}
        found.marks |= {name: Mark.parse(compared.mark)} if compared.mark else {}
        for at, digest in compared.digests.items():
            found.digests.setdefault(keys[at], {})[name] = digest
        for at, senders in compared.senders.items():
            found.senders.setdefault(keys[at], {})[name] = senders
        found.places |= {(keys[at], name): place for at, place in compared.places.items()}
        found.versions |= {(keys[at], name): one for at, one in compared.versions.items()}
        found.unconfirmed.update(keys[at] for at in compared.unconfirmed)
        found.withdrawn_in |= {(keys[at], name): own for at, own in compared.withdrawn_in.items()}
        found.runs_by_name.setdefault(name, {}).update(compared.runs_by_name)
        found.twins |= {keys[at]: twin for twin, own in compared.twins for at in own}
        found.mixed |= {keys[at]: attempt for at, attempt in compared.mixed.items()}
        found.expiries |= {(keys[at], name): when for at, when in compared.expiries.items()}

    async def agree_on(self, run: RunName, site: str, seen: Versions | None) -> bool:
        """Gives the two sites the same record, since each may have claimed the other's steps.

        Returns whether the other site has learnt anything.
        """
        if seen is None:
            return False
        if self._catalog.view.record(run).lacks(seen):
            await self._spreader.relay([run], site, self._here)
        if is_behind := self._catalog.view.record(run).seen != seen:
            await self._spreader.relay([run], self._here, site)
        return is_behind

    def _lacks(self, name: str, run: Run, outages: int) -> bool:
        """Whether the site lately had none of it, and would have said so if it had begun.

        It cannot say so while the link is down, so an outage ends this certainty.
        """
        view = self._catalog.view
        until, outages_then = self._absences.get((name, run.name), (0.0, 0))
        written = view.is_written_at(run.name, name)
        return outages == outages_then and not written and runtime().monotonic() < until


def comparison_of(
    view: View, span: Span, numbers: list[int], keys: list[Key], places: bool = False
) -> Compare:
    order = {number: place for place, number in enumerate(numbers)}
    which = np.array([order[number] for number, _ in keys], "<i8").tobytes()
    moments = Moments.of(moment for _, moment in keys).pack()
    return Compare(span, [view.variable(number) for number in numbers], which, moments, places)
