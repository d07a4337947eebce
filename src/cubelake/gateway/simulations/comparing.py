"""Asks the other sites what they hold of an upload's simulations."""

import asyncio
import itertools
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field

import numpy as np
from cachetools import LRUCache

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import NoteFormat, NoteSent
from cubelake.errors import Unavailable
from cubelake.flow.tasks import answers_from
from cubelake.gateway.other_sites.asking import Asker
from cubelake.gateway.other_sites.summaries import Summaries
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.simulations import lost_fields
from cubelake.gateway.simulations.answering import Answerer
from cubelake.gateway.simulations.calls import (
    Compare,
    Compared,
    Held,
    Key,
    Place,
    Preview,
    Run,
    Span,
    Standing,
    Survey,
    Surveyed,
    Tell,
)
from cubelake.gateway.simulations.restarts import adopt, restarts_in
from cubelake.gateway.simulations.spreading import Spreader
from cubelake.grib.naming.streams import simulation_keys, simulation_name
from cubelake.membership.gateways import Gateways
from cubelake.model.arrays import Flags
from cubelake.model.field import Variable
from cubelake.model.moments import Moment, Moments
from cubelake.protocol.api import Changed
from cubelake.query import parse_request
from cubelake.runtime import runtime
from cubelake.simulations.attempts import member_of
from cubelake.simulations.record import FieldSelection, RunName, RunRecord, Versions
from cubelake.simulations.versions import Version

ABSENCE_HOLDS = 60.0  # seconds, unless the other site says sooner that it writes the simulation
ABSENCES_KEPT = 10_000


@dataclass
class Elsewhere:
    """What the other sites hold of an upload's simulations."""

    is_for_saving: bool = False  # Those sites then hold back their own uploads of the same steps.
    is_rehearsal: bool = False  # of a dry run, which those sites do not remember
    jobs: dict[Run, int] = field(default_factory=dict)  # as in NoteSent, if the upload may claim
    turn: float = 0.0  # as in Survey
    silent: list[str] = field(default_factory=list)
    writers: set[str] = field(default_factory=set)  # that those which answered know to have had any
    holders: set[str] = field(default_factory=set)  # sites with live steps of any
    older: set[str] = field(default_factory=set)  # sites that are not in format 3 yet
    perhaps_older: set[str] = field(default_factory=set)  # silent, and last seen without format 4
    in_doubt: set[str] = field(default_factory=set)  # sites whose attempts cannot be ranked here
    overlapping: set[Run] = field(default_factory=set)  # those with steps among the upload's
    # Each site's steps that have fields, by member, and the head of any site that does not tell.
    steps: dict[Run, list[dict[int, bytes] | Moment]] = field(default_factory=dict)
    last_heard: dict[tuple[Run, str], list[Variable]] = field(default_factory=dict)  # if silent
    heads: dict[Run, Moment] = field(default_factory=dict)
    digests: dict[Key, dict[str, bytes]] = field(default_factory=dict)  # by site
    versions: dict[tuple[Key, str], Version] = field(default_factory=dict)  # readable or lost
    latest: dict[tuple[Run, int], Moment] = field(default_factory=dict)  # of each variable
    standings: dict[Run, list[Standing]] = field(default_factory=dict)  # if asked `ahead`
    on_other_grids: set[Key] = field(default_factory=set)  # as in those
    # If asked for, or lost: where each site has each key and until when. And its catalog's mark.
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

    def overlaps(self, run: Run, members: Collection[int]) -> bool:
        """Whether any site may have steps of these members among the upload's."""
        told = self.steps.get(run, ())
        by_site = (not isinstance(one, dict) or one.keys() & members for one in told)
        return run in self.overlapping and (not told or any(by_site))

    def has_fields(self, run: Run, member: int, moments: Moments) -> Flags:
        """Whether any site may have a field of each step, even a withdrawn one."""
        times, found = moments.sortable(), np.zeros(len(moments), bool)
        for told in self.steps.get(run, ()):
            if isinstance(told, dict):
                found |= np.isin(times, Moments.unpack(told.get(member, b"")).sortable())
            else:
                found |= times <= complex(*told)
        return found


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
        self._spreader, self._here = spreader, gateways.site
        # By site and name: until when it need not be asked again, and its links' outages so far.
        self._absences = LRUCache[tuple[str, str], tuple[float, int]](ABSENCES_KEPT)
        self._answerer = Answerer(catalog, asker, reader, self._here)
        self.handlers = self._answerer.handlers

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
        turn: float = 0.0,
    ) -> Elsewhere:
        """Asks the other sites for these keys.

        With `ahead` it asks for their later steps too, and with `places` for where they lie.
        `saving` is False for a dry run.
        """
        found = Elsewhere(bool(saving), saving is False, jobs or {}, turn)
        if keys and self.others:
            await self._catalog.current()
            looks = [self._look_at(name, keys, ahead, places, found) for name in self.others]
            await asyncio.gather(*looks)
        for name, (run, own) in itertools.product(found.silent if ahead else (), keys.items()):
            found.last_heard[run, name] = await self._last_heard(name, run, own[0][0])
        return found

    async def preview(
        self, facts: list[RunRecord], sites: list[str], spared: Mapping[str, list[FieldSelection]]
    ) -> dict[str, list[Changed]]:
        """Returns what the facts would hide, here and at those of the sites that answer."""
        calls = {site: Preview(facts, (*spared.get(site, ()),)) for site in (self._here, *sites)}
        here = {self._here: await self._answerer.preview(calls[self._here], memoryview(b""))}
        return here | await answers_from(sites, lambda site: self._asker.ask(site, calls[site]))

    async def are_same(self, site: str, digests: dict[Place, bytes]) -> dict[Place, bool]:
        return await lost_fields.are_same(self._asker, site, digests)

    async def note_sent(self, site: str, notes: list[NoteSent]) -> None:
        await self._asker.ask(site, Tell(sent=notes))

    async def survey(
        self,
        name: str,
        spans: list[Span],
        saving: bool = False,
        rehearsing: bool = False,
        turn: float = 0.0,
    ) -> Surveyed:
        call = Survey(self._here, spans, restarts_in(self._catalog.view, spans))
        if (saving or rehearsing) and self._asker.reads(name, 4):
            call.saving, call.rehearsing, call.turn = saving, rehearsing, turn
        surveyed = await self._asker.ask(name, call)
        if self._catalog.format >= 4 and surveyed.format != self._catalog.view.format_of(name):
            await self._catalog.propose(NoteFormat(name, surveyed.format))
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
        ahead: bool = False,
    ) -> Compared:
        order = {number: place for place, number in enumerate(numbers)}
        which = np.array([order[number] for number, _ in keys], "<i8").tobytes()
        variables = [self._catalog.view.variable(number) for number in numbers]
        moments = Moments.of(moment for _, moment in keys).pack()
        call = Compare(span, variables, which, moments, places, job, ahead)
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
                    own = keys[span.run]
                    await self._compare_keys(name, span, own, held.head, ahead, places, found)
                # Only now: a head without its variables would make a restart pass for an addition.
                if held.head:
                    found.heads[span.run] = max(held.head, found.heads.get(span.run, held.head))
        except Unavailable:
            found.silent.append(name)
            links = self._gateways.by_site[name]
            formats = [link.presence.reads_format for link in links if link.presence]
            found.older.update([name] * any(one < 3 for one in formats))
            formats.append(self._catalog.view.format_of(name))
            found.perhaps_older.update([name] * any(one < 4 for one in formats))

    async def _last_heard(self, name: str, run: Run, sample: int) -> list[Variable]:
        """Returns the variables that the site was last heard to have of the run."""
        request = parse_request(simulation_keys(self._catalog.view.variable(sample)))
        known = await self._summaries.last_known(name, request, (run.project,))
        return [one.variable for one in known if simulation_name(one.variable) == run.name]

    async def _holdings(
        self, name: str, spans: list[Span], afresh: bool, found: Elsewhere
    ) -> list[tuple[Span, Held, dict[int, bytes] | None]]:
        """Surveys the site, but not for runs that it lately lacked, unless `afresh`."""
        outages = sum(link.outages for link in self._gateways.by_site[name])
        shared = [span for span in spans if not self._lacks(name, span.run, outages)]
        spans, saving = spans if afresh else shared, found.is_for_saving and bool(shared)
        rehearsing = found.is_rehearsal
        asked = name, spans, saving, rehearsing, found.turn
        surveyed = await self.survey(*asked) if spans else Surveyed([], [])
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
        self,
        name: str,
        span: Span,
        keys: list[Key],
        head: Moment | None,
        ahead: bool,
        places: bool,
        found: Elsewhere,
    ) -> None:
        numbers = sorted({number for number, _ in keys})
        job = found.jobs.get(span.run, 0) if found.jobs and self._asker.reads(name, 4) else 0
        asked = name, span, numbers, keys, places, job, ahead and bool(job)
        compared = await self.compare(*asked)
        if await self._agree_on(span.run.of_record, name, compared.seen):
            compared = await self.compare(*asked)
        if ahead:
            standing = compared.standing or self._standing_of_older(numbers, keys, compared, head)
            found.standings.setdefault(span.run, []).append(standing)
            found.on_other_grids.update(keys[at] for at in standing.on_other_grids)
        if compared.sent:
            found.sent[job, name] = compared.sent
        for at, place, digest in compared.withdrawn:
            found.withdrawn.setdefault(keys[at], []).append((name, place, digest))
        found.marks[name], found.seen[span.run, name] = compared.mark, compared.seen or {}
        found.in_doubt.update([name] * compared.in_doubt)
        for at, digest in compared.digests.items():
            found.digests.setdefault(keys[at], {})[name] = digest
        found.places |= {(keys[at], name): place for at, place in compared.places.items()}
        found.versions |= {(keys[at], name): one for at, one in compared.versions.items()}
        found.expiries |= {(keys[at], name): when for at, when in compared.expiries.items()}
        for number, last in zip(numbers, compared.latest, strict=True):
            if last and last >= found.latest.get((span.run, number), last):
                found.latest[span.run, number] = last

    def _standing_of_older(
        self, numbers: list[int], keys: list[Key], compared: Compared, head: Moment | None
    ) -> Standing:
        """A site without format 4 tells less, so the upload is judged as that site would judge it.

        All steps up to its last are there, and a new field before its variable's last restarts.
        """
        if head is None:
            return Standing()
        members = {member_of(self._catalog.view.variable(number)) for number in numbers}
        steps = Moments.of(sorted({moment for _, moment in keys if moment <= head})).pack()
        latest = dict(zip(numbers, compared.latest, strict=True))
        behind = [
            at for at, (n, moment) in enumerate(keys) if (last := latest[n]) and moment <= last
        ]
        return Standing(dict.fromkeys(members, head), dict.fromkeys(members, steps), behind)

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
        view = self._catalog.view
        until, outages_then = self._absences.get((name, run.name), (0.0, 0))
        if min(view.format, view.format_of(name)) < 4 and view.record(run.of_record).claims:
            return False
        written = view.is_written_at(run.name, name)
        return outages == outages_then and not written and runtime().monotonic() < until


def on_any_grid(variable: Variable) -> frozenset[tuple[str, str]]:
    return frozenset((variable.key | {"gridspec": ""}).items())
