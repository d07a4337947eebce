"""Answers other sites' questions about this site's fields."""

import asyncio
import math
from collections.abc import Collection, Iterable

import numpy as np
from cachetools import LRUCache

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import NoteInquiry, NoteWriter, Reach
from cubelake.catalog.runs.numbering import latest_step
from cubelake.catalog.state.spans import HIDDEN, SUPERSEDED
from cubelake.catalog.view import View
from cubelake.gateway.federation.routes import Asker
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.runs.calls import (
    Compare,
    Compared,
    Held,
    Place,
    Preview,
    Run,
    Span,
    Survey,
    Surveyed,
    Tell,
)
from cubelake.gateway.runs.checksums import CodedKey, CompareExpired, equal_to
from cubelake.gateway.runs.occupants import occupants_of, senders_of
from cubelake.gateway.runs.selecting import summarize
from cubelake.model.field import Variable
from cubelake.model.moments import Moment, Moments
from cubelake.protocol.api import Changed
from cubelake.runs import doubt
from cubelake.runs.attempts import Senders, end_of, member_of
from cubelake.runs.orders import Version
from cubelake.runtime import runtime
from cubelake.scheduling.tasks import all_of, note_seen
from cubelake.transport.server import Handlers

NOTE_WAIT = 1.0  # A site whose catalog takes no changes saves nothing, and must still answer.
LATE_NOTES_KEPT = 1024


class Answerer:
    def __init__(self, catalog: Replica, asker: Asker, reader: FieldReader, site: str) -> None:
        self._catalog, self._asker, self._reader, self._here = catalog, asker, reader, site
        self._late_notes = LRUCache[str, asyncio.Task[int]](LATE_NOTES_KEPT)
        self.handlers: Handlers = {
            Survey: self._survey,
            Compare: self._compare,
            CompareExpired: self._compare_expired,
            Preview: self.preview,
            Tell: self._take_news,
        }

    async def _survey(self, call: Survey, body: memoryview) -> Surveyed:
        view, names = await self._catalog.current(), sorted({span.run.name for span in call.spans})
        if call.caller in view.sites_in_maintenance:
            await self._asker.note_writing(call.caller)
        unheard = [name for name in names if not view.is_written_at(name, call.caller)]
        notes = [NoteWriter(name, call.caller) for name in unheard if not call.rehearsing]
        is_noted, *_ = await all_of([self._note_inquiry(call), *map(self._catalog.propose, notes)])
        view, spans = self._catalog.view, call.spans
        held = [_held(view, one) for one in spans]
        writers = known_writers(view, [span.run for span in spans], self._asker.others)
        owners = {name: view.project_by_keys(name) for (name, _, own), *_ in spans if not own}
        taken = {name: own for name, own in owners.items() if own and not doubt.is_stand_in(own)}
        return Surveyed(held, writers, taken, not is_noted)

    async def _note_inquiry(self, call: Survey) -> bool:
        """The next try takes over a late note, or a slow catalog would never be in time."""
        if not call.saving:
            return True
        if not (noting := self._late_notes.pop(call.ticket, None)):
            reaches = [Reach(span.run.name, span.first, span.last) for span in call.spans]
            until = call.turn and runtime().wall_time() + call.turn
            note = NoteInquiry(call.caller, reaches, until)
            noting = asyncio.create_task(self._catalog.propose(note))
            noting.add_done_callback(note_seen)
        await asyncio.wait([noting], timeout=NOTE_WAIT)
        if not noting.done():
            self._late_notes[call.ticket] = noting
        return noting.done() and not noting.exception()

    async def _compare(self, call: Compare, body: memoryview) -> Compared:
        with self._catalog.pinned():
            view, run = await self._catalog.current(), call.span.run
            if not has_run(view, run):
                return Compared({}, [None] * len(call.variables))
            numbers = [view.numbers.get(variable.identity) for variable in call.variables]
            latest = view.last_of_series(call.variables, call.span.first, end_of(run.base))
            compared = Compared({}, latest, mark=str(view.mark()))
            compared.seen = view.record(run.of_record).seen
            which, held = np.frombuffer(call.which, "<i8").tolist(), {}
            fields = [*zip(which, Moments.unpack(call.moments).pairs(), strict=True)]
            members = {member_of(call.variables[variable]) for variable in set(which)}
            sent = ((numbers[variable], moment) for variable, moment in fields)
            compared.occupants = occupants_of(view, call.span, members, sent)
            compared.twins = _twins(view, call.variables, fields)
            has_withdrawn = any(one.is_sent and not one.is_readable for one in compared.occupants)
            for at, (variable, moment) in enumerate(fields):
                number = numbers[variable] if latest[variable] else None
                if number is not None and (saved := view.locate(number, moment)):
                    held[at] = saved, number, saved.stream.expiry(saved.sequence)
                elif has_withdrawn and (name := withdrawn_in(view, numbers[variable], moment)):
                    compared.withdrawn_in[at] = name
            names = {*compared.withdrawn_in.values(), *(s.stream.source for s, *_ in held.values())}
            compared.runs_by_name = {name: sorted(runs_under(view, name)) for name in sorted(names)}
            places = {at: Place(s.stream.name, s.sequence, n) for at, (s, n, _) in held.items()}
            compared.unconfirmed = _unconfirmed(view, places)
            senders = senders_of(view, run.name, places.values())
            compared.senders = {at: senders[one] for at, one in places.items() if one in senders}
            digests = await self._reader.digests([saved.address for saved, *_ in held.values()])
            for (at, (saved, number, expiry)), digest in zip(held.items(), digests, strict=True):
                if call.places or not digest:
                    compared.places[at] = places[at]
                    compared.expiries[at] = expiry
                compared.versions[at] = saved.stream.version(number, saved.sequence)
                for leftover in saved.stream.leftovers:
                    if leftover.has(number, saved.sequence):
                        compared.mixed[at] = leftover.attempt.number
        compared.digests = {at: own for at, own in zip(held, digests, strict=True) if own}
        return compared

    async def _compare_expired(
        self, call: CompareExpired, body: memoryview
    ) -> list[tuple[CodedKey, Senders, Version, float]]:
        view, name = await self._catalog.current(), call.run.name
        equal = [*equal_to(view, name, dict(call.digests))] if has_run(view, call.run) else []
        senders = senders_of(view, name, (place for _, place in equal))
        return [
            (
                key,
                senders[place],
                stream.version(place.variable, place.sequence),
                stream.ended_at(place.sequence),
            )
            for key, place in equal
            if place in senders and (stream := view.stream(place.stream))
        ]

    async def preview(self, call: Preview, body: memoryview) -> list[Changed]:
        view = await self._catalog.current()
        for name, project in (facts.run for facts in call.facts):
            doubt.require_apart(view.project_by_keys(name) or project, project)
        selections = [one for facts in call.facts for one in view.hidden_by(facts)]
        return summarize(view, self._here, view.readable_among(selections))

    async def _take_news(self, call: Tell, body: memoryview) -> None:
        view = await self._catalog.current()
        await all_of([self._catalog.propose(one) for one in call.rivals if not view.has_noted(one)])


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
    """Whether the site's fields under these keys are of that simulation.

    While they may turn out to be, the site counts as silent about it.
    """
    if (here := view.project_by_keys(run.name)) is None:
        return False
    doubt.require_apart(here, run.project)
    return here == run.project


def withdrawn_in(view: View, variable: int | None, moment: Moment) -> str | None:
    """Returns the name under which the site has a key that cannot be read, if it is withdrawn."""
    if variable is not None:
        for stream in view.streams_of(variable).reaching(moment, moment, SUPERSEDED):
            steps = stream.steps_between(moment, moment)
            if len(stream.without_withdrawals().readable(variable, steps)):
                return stream.source
    return None


def runs_under(view: View, name: str) -> set[str]:
    """Returns the default names of the runs that have live steps under a name."""
    return {run for one in view.streams_in(name) if one.expiries for run in one.default_names}


def _unconfirmed(view: View, places: dict[int, Place]) -> list[int]:
    streams = {place.stream for place in places.values()}
    listed = [
        one for own in view.corrections.values() for one in own.fields if one.stream in streams
    ]
    return [at for at, place in places.items() if any(map(place.is_in, listed))]


def _twins(
    view: View, variables: list[Variable], fields: list[tuple[int, Moment]]
) -> list[tuple[Variable, list[int]]]:
    twins, held = [*map(view.twins_of, variables)], dict[int, list[int]]()
    for at, (variable, moment) in enumerate(fields if any(twins) else ()):
        for twin in twins[variable]:
            if view.locate(twin, moment):
                held.setdefault(twin, []).append(at)
    return [(view.variable(twin), places) for twin, places in held.items()]


def _held(view: View, span: Span) -> Held:
    run, first, last = span
    if not has_run(view, run):
        return Held(False, False, None)
    streams = view.streams_by_default_name(run.name)
    near = streams.reaching(first, last, HIDDEN)
    in_span = any(len(one.readable(None, one.steps_between(first, last))) for one in near)
    start = -math.inf if run.base is None else run.base, -math.inf
    head = latest_step(streams, start, end_of(run.base))
    is_occupied = bool(occupants_of(view, span, None, ()))
    return Held(any(one.expiries for one in reversed(streams)), in_span, head, is_occupied)
