"""Answers other sites' questions about this site's fields, and puts such questions to them."""

import asyncio
import contextlib
import itertools
import math
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field

import numpy as np
from cachetools import LRUCache

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import NoteInquiry, NoteSent, NoteWriter, Reach, Record
from cubelake.catalog.simulations.numbering import latest_step
from cubelake.catalog.state.spans import HIDDEN, SUPERSEDED
from cubelake.catalog.state.veils import WITHDRAWN
from cubelake.catalog.view import View
from cubelake.errors import Unavailable
from cubelake.flow.tasks import answers_from
from cubelake.gateway.other_sites.asking import Asker
from cubelake.gateway.other_sites.summaries import Summaries
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.simulations.calls import (
    Compare,
    Compared,
    Held,
    ListRestarts,
    Place,
    Preview,
    Run,
    Span,
    Survey,
    Surveyed,
    Tell,
)
from cubelake.gateway.simulations.restarts import adopt, restarts_in
from cubelake.gateway.simulations.selecting import summarize
from cubelake.gateway.simulations.spreading import Spreader
from cubelake.grib.naming.streams import simulation_keys, simulation_name
from cubelake.membership.gateways import Gateways
from cubelake.model.arrays import Flags
from cubelake.model.field import Variable
from cubelake.model.moments import Moment, Moments
from cubelake.protocol.api import Changed
from cubelake.protocol.formats import NEWEST_FORMAT
from cubelake.query import parse_request
from cubelake.runtime import runtime
from cubelake.simulations import doubt
from cubelake.simulations.attempts import end_of
from cubelake.simulations.record import FieldSelection, RunName, RunRecord, Versions
from cubelake.transport.server import Handlers

Key = tuple[int, Moment]  # a variable's number here, and a moment
ABSENCE_HOLDS = 60.0  # seconds, unless the other site says sooner that it writes the simulation
ABSENCES_KEPT = 10_000
NOTE_WAIT = 1.0  # A site whose catalog takes no changes saves nothing, and must still answer.


@dataclass
class Elsewhere:
    """What the other sites hold of an upload's simulations."""

    is_for_saving: bool = False  # Those sites then hold back their own uploads of the same steps.
    is_rehearsal: bool = False  # of a dry run, which those sites do not remember
    jobs: dict[Run, int] = field(default_factory=dict)  # as in NoteSent, if the upload may claim
    silent: list[str] = field(default_factory=list)
    writers: set[str] = field(default_factory=set)  # that those which answered know to have had any
    holders: set[str] = field(default_factory=set)  # sites with live steps of any
    older: set[str] = field(default_factory=set)  # sites that are not in format 3 yet
    perhaps_older: set[str] = field(default_factory=set)  # silent, and last seen without format 4
    in_doubt: set[str] = field(default_factory=set)  # sites whose attempts cannot be ranked here
    overlapping: set[Run] = field(default_factory=set)  # those with steps among the upload's
    # Each site's steps that have fields, by member, and the head of any site that does not tell.
    steps: dict[Run, list[dict[int, bytes] | Moment]] = field(default_factory=dict)
    # The silent sites that were last heard to have each run, but none of the upload's variables.
    of_other_variables: dict[Run, set[str]] = field(default_factory=dict)
    heads: dict[Run, Moment] = field(default_factory=dict)
    digests: dict[Key, dict[str, bytes]] = field(default_factory=dict)  # by site
    latest: dict[tuple[Run, int], Moment] = field(default_factory=dict)  # of each variable
    # Only if asked for: where each site has each key and until when, and its catalog's mark.
    places: dict[tuple[Key, str], Place] = field(default_factory=dict)
    expiries: dict[tuple[Key, str], float] = field(default_factory=dict)
    marks: dict[str, str] = field(default_factory=dict)
    seen: dict[tuple[Run, str], Versions] = field(default_factory=dict)  # of each site's record
    taken: dict[str, str] = field(default_factory=dict)  # as in Surveyed
    # By job and site, as in NoteSent. With these come the site's `places`.
    sent: dict[tuple[int, str], tuple[FieldSelection, ...]] = field(default_factory=dict)
    # Each withdrawn version of a key: its site, its place there and its digest.
    withdrawn: dict[Key, list[tuple[str, Place, bytes]]] = field(default_factory=dict)

    def is_ahead(self, run: Run, moment: Moment) -> bool:
        return moment < self.heads.get(run, moment)

    def has_fields(self, run: Run, member: int, moments: Moments) -> Flags:
        """Whether any site may have a field of each step, even a withdrawn one."""
        times, found = moments.sortable(), np.zeros(len(moments), bool)
        for told in self.steps.get(run, ()):
            if isinstance(told, dict):
                found |= np.isin(times, Moments.unpack(told.get(member, b"")).sortable())
            else:
                found |= times <= complex(*told)
        return found


def head_of(view: View, run: Run) -> Moment | None:
    first = (-math.inf if run.base is None else run.base, -math.inf)
    return latest_step(view.streams_by_default_name(run.name), first, end_of(run.base))


class Comparer:
    def __init__(
        self,
        catalog: Replica,
        gateways: Gateways,
        asker: Asker,
        spreader: Spreader,
        reader: FieldReader,
        summaries: Summaries,
    ) -> None:
        self._summaries = summaries
        self._catalog, self._gateways, self._asker = catalog, gateways, asker
        self._spreader, self._reader, self._here = spreader, reader, gateways.site
        # By site and name: until when it need not be asked again, and its links' outages so far.
        self._absences = LRUCache[tuple[str, str], tuple[float, int]](ABSENCES_KEPT)
        self._formats: dict[str, int] = {}  # of each site's catalog, when it was last surveyed
        self.handlers: Handlers = {
            Survey: self._survey,
            Compare: self._compare,
            Preview: self._preview,
            Tell: self._take_news,
            ListRestarts: self._list_restarts,
        }

    @property
    def others(self) -> list[str]:
        return self._asker.others

    async def look_elsewhere(
        self,
        keys: dict[Run, list[Key]],
        ahead: bool,
        places: bool,
        saving: bool | None = None,
        jobs: dict[Run, int] | None = None,
    ) -> Elsewhere:
        """Asks the other sites for these keys.

        With `ahead` it asks for their later steps too, and with `places` for where they lie.
        `saving` is False for a dry run.
        """
        found = Elsewhere(bool(saving), saving is False, jobs or {})
        if keys and self.others:
            await self._catalog.current()
            looks = [self._look_at(name, keys, ahead, places, found) for name in self.others]
            await asyncio.gather(*looks)
        for name, (run, own) in itertools.product(found.silent if ahead else (), keys.items()):
            if await self._had_only_others(name, run, {number for number, _ in own}):
                found.of_other_variables.setdefault(run, set()).add(name)
        return found

    async def preview(
        self, facts: list[RunRecord], sites: list[str], spared: Mapping[str, list[FieldSelection]]
    ) -> dict[str, list[Changed]]:
        """Returns what the facts would hide, here and at those of the sites that answer."""
        calls = {site: Preview(facts, (*spared.get(site, ()),)) for site in (self._here, *sites)}
        here = {self._here: await self._preview(calls[self._here], memoryview(b""))}
        return here | await answers_from(sites, lambda site: self._asker.ask(site, calls[site]))

    async def note_sent(self, site: str, notes: list[NoteSent]) -> None:
        await self._asker.ask(site, Tell(sent=notes))

    async def survey(
        self, name: str, spans: list[Span], saving: bool = False, rehearsing: bool = False
    ) -> Surveyed:
        call = Survey(self._here, spans, restarts_in(self._catalog.view, spans))
        if (saving or rehearsing) and self._asker.reads(name, 4):
            call.saving, call.rehearsing = saving, rehearsing
        surveyed = await self._asker.ask(name, call)
        self._formats[name] = surveyed.format
        await adopt(self._catalog, self._asker, surveyed.restarts)
        return surveyed

    async def compare(
        self,
        name: str,
        span: Span,
        numbers: list[int],
        keys: list[Key],
        places: bool = False,
        job: int = 0,
    ) -> Compared:
        order = {number: place for place, number in enumerate(numbers)}
        which = np.array([order[number] for number, _ in keys], "<i8").tobytes()
        variables = [self._catalog.view.variable(number) for number in numbers]
        moments = Moments.of(moment for _, moment in keys).pack()
        call = Compare(span, variables, which, moments, places, job)
        return await self._asker.ask(name, call, len(keys) / 1e4)

    async def _look_at(
        self, name: str, keys: dict[Run, list[Key]], ahead: bool, places: bool, found: Elsewhere
    ) -> None:
        moments = {run: [moment for _, moment in own] for run, own in keys.items()}
        spans = [Span(run, min(own), max(own)) for run, own in moments.items()]
        try:
            for span, held, steps in await self._holdings(name, spans, ahead or places, found):
                if told := held.head if steps is None else steps:
                    found.steps.setdefault(span.run, []).append(told)
                if held.in_span or steps:
                    found.overlapping.add(span.run)
                if held.in_span or steps or (ahead and held.head and held.head >= span.first):
                    await self._compare_keys(name, span, keys[span.run], places, found)
                # Only now: a head without its variables would make a restart pass for an addition.
                if held.head:
                    found.heads[span.run] = max(held.head, found.heads.get(span.run, held.head))
        except Unavailable:
            found.silent.append(name)
            links = self._gateways.by_site[name]
            formats = [link.presence.reads_format for link in links if link.presence]
            found.older.update([name] * any(one < 3 for one in formats))
            formats.append(self._formats.get(name, NEWEST_FORMAT))
            found.perhaps_older.update([name] * any(one < 4 for one in formats))

    async def _had_only_others(self, name: str, run: Run, numbers: set[int]) -> bool:
        """Whether the site was last heard to have the run, but none of these variables."""
        own = [self._catalog.view.variable(number) for number in sorted(numbers)]
        request = parse_request(simulation_keys(own[0]))
        known = await self._summaries.last_known(name, request, (run.project,))
        theirs = [one.variable for one in known if simulation_name(one.variable) == run.name]
        return bool(theirs) and set(map(_on_any_grid, own)).isdisjoint(map(_on_any_grid, theirs))

    async def _holdings(
        self, name: str, spans: list[Span], afresh: bool, found: Elsewhere
    ) -> list[tuple[Span, Held, dict[int, bytes] | None]]:
        """Surveys the site, but not for runs that it lately lacked, unless `afresh`."""
        outages = sum(link.outages for link in self._gateways.by_site[name])
        shared = [span for span in spans if not self._lacks(name, span.run, outages)]
        spans, saving = spans if afresh else shared, found.is_for_saving and bool(shared)
        rehearsing = found.is_rehearsal
        surveyed = await self.survey(name, spans, saving, rehearsing) if spans else Surveyed([], [])
        found.writers.update(surveyed.writers)
        found.taken |= surveyed.taken
        steps: Sequence[dict[int, bytes] | None] = surveyed.steps or [None] * len(spans)
        pairs = list(zip(spans, surveyed.held, steps, strict=True))
        for span, held, _ in pairs:
            # After a dry run the site must be asked again, to hear that this one writes.
            until = 0.0 if held.anything or rehearsing else runtime().monotonic() + ABSENCE_HOLDS
            self._absences[name, span.run.name] = until, outages
        if any(held.anything for held in surveyed.held):
            found.holders.add(name)
        if spans and surveyed.format < 3:
            found.older.add(name)
        return pairs

    async def _compare_keys(
        self, name: str, span: Span, keys: list[Key], places: bool, found: Elsewhere
    ) -> None:
        numbers = sorted({number for number, _ in keys})
        job = found.jobs.get(span.run, 0) if found.jobs and self._asker.reads(name, 4) else 0
        compared = await self.compare(name, span, numbers, keys, places, job)
        if await self._agree_on(span.run.of_record, name, compared.seen):
            compared = await self.compare(name, span, numbers, keys, places, job)
        if compared.sent:
            found.sent[job, name] = compared.sent
        for at, place, digest in compared.withdrawn:
            found.withdrawn.setdefault(keys[at], []).append((name, place, digest))
        found.marks[name], found.seen[span.run, name] = compared.mark, compared.seen or {}
        found.in_doubt.update([name] * compared.in_doubt)
        for at, digest in compared.digests.items():
            found.digests.setdefault(keys[at], {})[name] = digest
        found.places |= {(keys[at], name): place for at, place in compared.places.items()}
        found.expiries |= {(keys[at], name): when for at, when in compared.expiries.items()}
        for number, last in zip(numbers, compared.latest, strict=True):
            if last and last >= found.latest.get((span.run, number), last):
                found.latest[span.run, number] = last

    async def _agree_on(self, run: RunName, site: str, seen: Versions | None) -> bool:
        """Gives the two sites the same record, since each may have claimed the other's steps.

        Returns whether the other site has learnt anything.
        """
        if seen is None or self._catalog.format < 3:
            return False
        if self._catalog.view.record(run).lacks(seen):
            await self._spreader.relay([run], site, self._here)
        if is_behind := self._catalog.view.record(run).seen != seen:
            await self._spreader.relay([run], self._here, site)
        return is_behind

    def _lacks(self, name: str, run: Run, outages: int) -> bool:
        """Whether the site lately had none of it, and would have said so if it had begun.

        It cannot say so while the link is down, so an outage ends this certainty. A cut takes
        a while to notice, which is too long where a claim would hide what the site saves meanwhile.
        """
        view, (until, outages_then) = (
            self._catalog.view,
            self._absences.get((name, run.name), (0.0, 0)),
        )
        if min(view.format, self._formats.get(name, 0)) < 4 and view.record(run.of_record).claims:
            return False
        written = view.is_written_at(run.name, name)
        return outages == outages_then and not written and runtime().monotonic() < until

    async def _propose(self, records: Sequence[Record]) -> None:
        await asyncio.gather(*map(self._catalog.propose, records))

    async def _survey(self, call: Survey, body: memoryview) -> Surveyed:
        view, names = await self._catalog.current(), sorted({span.run.name for span in call.spans})
        unheard = [name for name in names if not view.is_written_at(name, call.caller)]
        notes = [NoteWriter(name, call.caller) for name in unheard if not call.rehearsing]
        await asyncio.gather(self._propose(notes), self._note_inquiry(call))
        await adopt(self._catalog, self._asker, call.restarts)
        view, spans = self._catalog.view, call.spans
        held, steps = [_held(view, one) for one in spans], [_steps_in(view, one) for one in spans]
        writers = known_writers(view, [span.run for span in spans], self.others)
        owners = {name: view.project_by_keys(name) for (name, _, own), *_ in spans if not own}
        taken = {name: own for name, own in owners.items() if own and not doubt.is_stand_in(own)}
        return Surveyed(held, restarts_in(view, spans), view.format, steps, writers, taken)

    async def _note_inquiry(self, call: Survey) -> None:
        reaches = [Reach(span.run.name, span.first, span.last) for span in call.spans]
        if call.saving and self._catalog.format >= 4:
            with contextlib.suppress(TimeoutError, Unavailable):
                async with asyncio.timeout(NOTE_WAIT):
                    await self._catalog.propose(NoteInquiry(call.caller, reaches))

    async def _compare(self, call: Compare, body: memoryview) -> Compared:
        with self._catalog.pinned():
            view, run = await self._catalog.current(), call.span.run
            if not has_run(view, run):
                return Compared({}, [None] * len(call.variables))
            numbers = [view.numbers.get(variable.identity) for variable in call.variables]
            latest = view.last_of_series(call.variables, call.span.first, end_of(run.base))
            compared = Compared({}, latest, mark=str(view.mark()))
            compared.in_doubt = view.project_by_keys(run.name) != run.project
            compared.seen = view.record(run.of_record).seen if view.format >= 3 else None
            compared.sent = view.sent_by(call.job)
            which, addresses = np.frombuffer(call.which, "<i8").tolist(), {}
            fields = [*zip(which, Moments.unpack(call.moments).pairs(), strict=True)]
            for at, (variable, moment) in enumerate(fields):
                number = numbers[variable] if latest[variable] else None
                if number is not None and (saved := view.locate(number, moment)):
                    addresses[at] = saved.address
                    if call.places or compared.sent:
                        compared.places[at] = Place(saved.stream.name, saved.sequence, number)
                        compared.expiries[at] = saved.stream.expiry(saved.sequence)
            digests = await self._reader.digests(list(addresses.values()))
            if view.format >= 4:
                keys = {
                    (n, when): at
                    for at, (v, when) in enumerate(fields)
                    if (n := numbers[v]) is not None
                }
                compared.withdrawn = await self._withdrawn(view, call.span, keys)
        compared.digests = {at: own for at, own in zip(addresses, digests, strict=True) if own}
        return compared

    async def _withdrawn(
        self, view: View, span: Span, places: dict[Key, int]
    ) -> list[tuple[int, Place, bytes]]:
        """Returns the withdrawn versions of the keys, as in Compared."""
        streams = view.streams_by_default_name(span.run.name).reaching(*span[1:], SUPERSEDED)
        numbers, found = {number for number, _ in places}, []
        for stream in (one for one in streams if one.veils):
            near = stream.steps_between(span.first, span.last)
            for number in sorted(numbers.intersection(stream.schema.variables.tolist())):
                own = stream.steps_of(number, near[stream.are_live(near)])
                for step in stream.in_state(WITHDRAWN, number, own).tolist():
                    at = places.get((number, stream.moment(step)))
                    if at is not None and (address := stream.address(number, step)):
                        found.append((at, Place(stream.name, step, number), address))
        digests = await self._reader.digests([address for *_, address in found]) if found else []
        return [(at, place, own or b"") for (at, place, _), own in zip(found, digests, strict=True)]

    async def _preview(self, call: Preview, body: memoryview) -> list[Changed]:
        view = await self._catalog.current()
        for name, project in (facts.run for facts in call.facts):
            if has_run(view, Run(name, None, project)) and view.project_by_keys(name) != project:
                raise Unavailable("what that hides is not known until the run's project is")
        selections = [one for facts in call.facts for one in view.hidden_by(facts, call.spared)]
        return summarize(view, self._here, view.readable_among(selections))

    async def _take_news(self, call: Tell, body: memoryview) -> None:
        await self._catalog.current()
        await adopt(self._catalog, self._asker, call.restarts)
        await self._propose([one for one in call.rivals if not self._catalog.view.has_noted(one)])
        for note in call.sent:
            await self._catalog.propose(note)

    async def _list_restarts(self, call: ListRestarts, body: memoryview) -> tuple[int, list]:
        view = await self._catalog.current()
        if view.format >= 3:
            return call.generation, []
        return view.generation, view.restarts[call.heard * (call.generation == view.generation) :]


def known_writers(view: View, runs: Collection[Run], sites: Iterable[str]) -> list[str]:
    """Returns those of the sites that are known to have saved steps of the runs, or begun to."""
    return [
        site
        for site in sorted(sites)
        if any(
            site in view.record(run.of_record).sites or view.is_written_at(run.name, site)
            for run in runs
        )
    ]


def has_run(view: View, run: Run) -> bool:
    """Whether the site's fields under these keys are of that simulation, or will turn out to be."""
    here = view.project_by_keys(run.name)
    return here is not None and (
        run.project == here
        or doubt.may_become(here, run.project)
        or doubt.may_become(run.project, here)
    )


def _on_any_grid(variable: Variable) -> frozenset[tuple[str, str]]:
    return frozenset((variable.key | {"gridspec": ""}).items())


def _steps_in(view: View, span: Span) -> dict[int, bytes]:
    run, first, last = span
    steps = view.steps_with_fields(run.name, first, last) if has_run(view, run) else {}
    return {
        member: Moments(own.real.astype(np.int64), own.imag.astype(np.int64)).pack()
        for member, own in steps.items()
    }


def _held(view: View, span: Span) -> Held:
    run, first, last = span
    if not has_run(view, run):
        return Held(False, False, None)
    streams = view.streams_by_default_name(run.name)
    near = streams.reaching(first, last, HIDDEN)
    in_span = any(len(one.readable(None, one.steps_between(first, last))) for one in near)
    return Held(any(one.expiries for one in reversed(streams)), in_span, head_of(view, run))
