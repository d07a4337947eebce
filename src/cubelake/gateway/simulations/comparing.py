"""Answers other sites' questions about this site's fields, and puts such questions to them."""

import asyncio
import contextlib
import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import TypeVar

import numpy as np
from cachetools import LRUCache

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import NoteWriter, Record, Restart
from cubelake.catalog.simulations.hiding import end_of
from cubelake.catalog.simulations.numbering import latest_step
from cubelake.catalog.view import View
from cubelake.config import Settings
from cubelake.errors import Unavailable
from cubelake.flow.tasks import answers_from
from cubelake.gateway.other_sites.routes import Routes
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.simulations.calls import (
    Compare,
    Compared,
    FindOwners,
    Held,
    Holder,
    ListRestarts,
    Run,
    Span,
    Survey,
    Surveyed,
    Tell,
)
from cubelake.membership.gateways import Gateways
from cubelake.model.moments import Moment, Moments
from cubelake.runtime import runtime
from cubelake.transport import Call
from cubelake.transport.server import Handlers

R = TypeVar("R")
Key = tuple[int, Moment]  # a variable's number here, and a moment
ABSENCE_HOLDS = 60.0  # seconds, unless the other site says sooner that it writes the simulation
ABSENCES_KEPT = 10_000


@dataclass
class Elsewhere:
    """What the other sites hold of an upload's simulations."""

    silent: list[str] = field(default_factory=list)
    heads: dict[Run, Moment] = field(default_factory=dict)
    digests: dict[Key, dict[str, bytes]] = field(default_factory=dict)  # by site
    latest: dict[tuple[Run, int], Moment] = field(default_factory=dict)  # of each variable

    def is_ahead(self, run: Run, keys: list[Key]) -> bool:
        return run in self.heads and any(moment < self.heads[run] for _, moment in keys)


def head_of(view: View, run: Run) -> Moment | None:
    first = (-math.inf if run.base is None else run.base, -math.inf)
    return latest_step(view.streams_by_default_name(run.name), first, end_of(run.base))


def restarts_of(view: View, runs: Iterable[Run]) -> list[Restart]:
    known = (
        one.restart for name in sorted({r.name for r in runs}) for one in view.restarts_of(name)
    )
    return [restart for restart in known if Run(restart.name, restart.run, restart.project) in runs]


class Comparer:
    def __init__(
        self,
        catalog: Replica,
        gateways: Gateways,
        routes: Routes,
        reader: FieldReader,
        settings: Settings,
    ) -> None:
        self._catalog, self._gateways, self._routes = catalog, gateways, routes
        self._reader, self._settings = reader, settings
        # By site and name: until when it need not be asked again, and its links' outages so far.
        self._absences = LRUCache[tuple[str, str], tuple[float, int]](ABSENCES_KEPT)
        self._overdue: dict[str, float] = {}  # by site: until when it counts as silent
        self.handlers: Handlers = {
            Survey: self._survey,
            Compare: self._compare,
            FindOwners: self._find_owners,
            Tell: self._take_news,
            ListRestarts: self._list_restarts,
        }

    @property
    def others(self) -> list[str]:
        """The sites to compare with: none until this one uses format 2."""
        sites = self._routes.sites if self._catalog.format >= 2 else ()
        return [name for name in sites if name != self._routes.here]

    async def look_elsewhere(self, keys: dict[Run, list[Key]], *, ahead: bool) -> Elsewhere:
        """Asks the other sites for these keys. With `ahead`, for their later steps too."""
        found = Elsewhere()
        if keys and self.others:
            await self._catalog.current()
            await asyncio.gather(*[self._look_at(name, keys, ahead, found) for name in self.others])
        return found

    async def owners_elsewhere(self, names: list[str]) -> dict[str, list[Holder]]:
        """The owners of these default names, at the sites that can be asked."""
        found: dict[str, list[Holder]] = {}
        asked = self.others if names else ()
        answers = await answers_from(asked, lambda site: self.ask(site, FindOwners(names)))
        for holders in answers.values():
            for name, holder in holders.items():
                found.setdefault(name, []).append(holder)
        return found

    async def survey(self, name: str, spans: list[Span]) -> list[Held]:
        """What a site holds of the spans. The two sites also exchange their restarts."""
        own = restarts_of(self._catalog.view, {span.run for span in spans})
        surveyed = await self.ask(name, Survey(self._routes.here, spans, own))
        await self.adopt(surveyed.restarts)
        return surveyed.held

    async def compare(self, name: str, span: Span, numbers: list[int], keys: list[Key]) -> Compared:
        places = {number: place for place, number in enumerate(numbers)}
        which = np.array([places[number] for number, _ in keys], "<i8").tobytes()
        variables = [self._catalog.view.variable(number) for number in numbers]
        moments = Moments.of(moment for _, moment in keys).pack()
        return await self.ask(name, Compare(span, variables, which, moments), len(keys) / 1e4)

    async def tell_others(self, restarts: list[Restart]) -> None:
        """Sends the restarts to the other sites. One that misses them asks for them later."""
        await answers_from(self.others, lambda name: self.ask(name, Tell(restarts)))

    async def adopt(self, restarts: Sequence[Restart]) -> None:
        await self._propose([one for one in restarts if not self._catalog.view.knows_of(one)])

    async def ask(self, name: str, call: Call[R], work: float = 0.0) -> R:
        """Calls a site. `work` is the seconds that it may take beyond those of any call.

        A site that has just timed out is not asked, so that an upload waits for it only once.
        """
        if self._routes.runs_format_1(name):
            raise Unavailable(f"{name} runs an older release")
        if runtime().monotonic() >= self._overdue.get(name, 0.0):
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(self._settings.site_deadline + work):
                    return await self._routes.ask(name, call, expected=0.1 + work)
            self._overdue[name] = runtime().monotonic() + self._settings.heartbeat
        raise Unavailable(f"{name} did not answer in time")

    async def _look_at(
        self, name: str, keys: dict[Run, list[Key]], ahead: bool, found: Elsewhere
    ) -> None:
        outages = sum(link.outages for link in self._gateways.by_site[name])
        moments = {run: [moment for _, moment in own] for run, own in keys.items()}
        spans = [Span(run, min(own), max(own)) for run, own in moments.items()]
        spans = [span for span in spans if ahead or not self._lacks(name, span.run.name, outages)]
        try:
            surveyed = await self.survey(name, spans) if spans else []
            for span, held in zip(spans, surveyed, strict=True):
                run = span.run
                lasts = 0.0 if held.anything else runtime().monotonic() + ABSENCE_HOLDS
                self._absences[name, run.name] = lasts, outages
                if held.head:
                    found.heads[run] = max(held.head, found.heads.get(run, held.head))
                if held.in_span or (ahead and held.head and held.head >= span.first):
                    numbers = sorted({number for number, _ in keys[run]})
                    compared = await self.compare(name, span, numbers, keys[run])
                    for place, digest in compared.digests.items():
                        found.digests.setdefault(keys[run][place], {})[name] = digest
                    for number, last in zip(numbers, compared.latest, strict=True):
                        if last and last >= found.latest.get((run, number), last):
                            found.latest[run, number] = last
        except Unavailable:
            found.silent.append(name)

    def _lacks(self, name: str, simulation: str, outages: int) -> bool:
        """Whether the site lately had none of it, and would have said so if it had begun.

        It cannot say so while the link is down, so an outage ends this certainty.
        """
        until, outages_then = self._absences.get((name, simulation), (0.0, 0))
        written = self._catalog.view.is_written_at(simulation, name)
        return outages == outages_then and not written and runtime().monotonic() < until

    async def _propose(self, records: Sequence[Record]) -> None:
        await asyncio.gather(*map(self._catalog.propose, records))

    async def _current(self) -> View:
        view = await self._catalog.current()
        await self._catalog.require_format(2, "comparing with other sites")
        return view

    async def _find_owners(self, call: FindOwners, body: memoryview) -> dict[str, Holder]:
        view, found = await self._current(), {}
        for name in call.names:
            if (project := view.project_by_keys(name)) is not None:
                streams = view.streams_by_default_name(name) if project else []
                shown = {s.source for s in streams if view.narrowed(()).may_see(s.source)}
                found[name] = Holder(project, sorted(shown))
        return found

    async def _survey(self, call: Survey, body: memoryview) -> Surveyed:
        view, names = await self._current(), sorted({span.run.name for span in call.spans})
        unheard = [name for name in names if not view.is_written_at(name, call.caller)]
        await self._propose([NoteWriter(name, call.caller) for name in unheard])
        await self.adopt(call.restarts)
        view, held = self._catalog.view, []
        for run, first, last in call.spans:
            if view.project_by_keys(run.name) != run.project:
                held.append(Held(False, False, None))
                continue
            live = [stream for stream in view.streams_by_default_name(run.name) if stream.expiries]
            near = (stream for stream in live if stream.begins <= last and first <= stream.ends)
            in_span = any(len(s.readable(None, s.steps_between(first, last))) for s in near)
            held.append(Held(bool(live), in_span, head_of(view, run)))
        return Surveyed(held, restarts_of(view, {span.run for span in call.spans}))

    async def _compare(self, call: Compare, body: memoryview) -> Compared:
        with self._catalog.pinned():
            view = await self._current()
            if view.project_by_keys(call.span.run.name) != call.span.run.project:
                return Compared({}, [None] * len(call.variables))
            numbers = [view.numbers.get(variable.identity) for variable in call.variables]
            latest = view.last_of_series(
                call.variables, call.span.first, end_of(call.span.run.base)
            )
            which = np.frombuffer(call.which, "<i8").tolist()
            fields = enumerate(zip(which, Moments.unpack(call.moments).pairs(), strict=True))
            addresses = {
                place: saved.address
                for place, (at, moment) in fields
                if latest[at]
                and (number := numbers[at]) is not None
                and (saved := view.locate(number, moment))
            }
            digests = await self._reader.digests(list(addresses.values()))
        sound = {place: digest for place, digest in zip(addresses, digests, strict=True) if digest}
        return Compared(sound, latest)

    async def _take_news(self, call: Tell, body: memoryview) -> None:
        await self._current()
        await self.adopt(call.restarts)
        await self._propose([one for one in call.rivals if not self._catalog.view.has_noted(one)])

    async def _list_restarts(
        self, call: ListRestarts, body: memoryview
    ) -> tuple[int, list[Restart]]:
        view = self._catalog.view
        start = call.heard if call.generation == view.generation else 0
        return view.generation, [one.restart for one in view.restarts[start:]]
