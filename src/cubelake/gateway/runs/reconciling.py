"""Compares the fields that two sites both saved while they could not ask each other."""

import asyncio
import contextlib
import logging
import math
from collections import defaultdict
from collections.abc import Collection, Iterator

import numpy as np

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import NoteRivals, NoteSameBytes, NoteSenders
from cubelake.catalog.runs import same_bytes
from cubelake.catalog.state.indexed import Saved
from cubelake.catalog.state.stream import Stream
from cubelake.errors import Unavailable
from cubelake.gateway.federation.routes import Routes
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.runs.calls import Compared, Key, Place, Run, Span, Tell
from cubelake.gateway.runs.checksums import CompareExpired, compare_lost, equal_to
from cubelake.gateway.runs.comparing import Comparer
from cubelake.gateway.runs.occupants import senders_of
from cubelake.gateway.runs.selecting import Chosen, selections_of, shown_since
from cubelake.gateway.subscriptions.calls import CompareSteps
from cubelake.gateway.subscriptions.naming import hash_of
from cubelake.membership.gateways import Gateways
from cubelake.model.arrays import Ints
from cubelake.model.moments import Moment, Moments, ends_of
from cubelake.runs.attempts import Senders
from cubelake.runs.orders import Version
from cubelake.runs.record import SentFields
from cubelake.transport.server import Handlers

log = logging.getLogger(__name__)
SPANS_A_CALL = 100
FIELDS_A_CALL = 5000
REST = 0.05  # seconds between calls, since a simulation may be mirrored whole


class Reconciler:
    """Each site compares its own new steps with the others, so the later rival finds both."""

    def __init__(
        self,
        catalog: Replica,
        gateways: Gateways,
        routes: Routes,
        reader: FieldReader,
        comparer: Comparer,
    ) -> None:
        self._catalog, self._gateways, self._routes = catalog, gateways, routes
        self._reader = reader
        self._comparer = comparer
        self._compared: dict[str, int] = {}  # by site: the entry here up to which steps have been
        self._rechecked: dict[tuple[str, str], bytes] = {}  # the notes of rivals, as they were then
        self.handlers: Handlers = {CompareSteps: self._compare_steps}

    async def look_for_rivals(self) -> None:
        for name in self._others():
            with contextlib.suppress(Unavailable):
                await self._compare_new_steps(name)

    async def recheck_rivals(self) -> None:
        """Clears the rivalries in which either side is withdrawn, superseded or expired."""
        self._rechecked.clear()
        await self.check_new_rivals()

    async def check_new_rivals(self) -> None:
        """The catalog takes overlapping uploads for rivals until they have been compared."""
        for (default_name, name), packed in list(self._catalog.view.rivals.items()):
            with contextlib.suppress(Unavailable):
                if name in self._others() and self._rechecked.get((default_name, name)) != packed:
                    still = await self._recheck(default_name, name, Moments.unpack(packed))
                    self._rechecked[default_name, name] = Moments.of(sorted(still)).pack()

    async def compare_noted(self, default_name: str) -> None:
        """Compares a run's possible rivals now, with the sites that answer."""
        for (run, name), packed in list(self._catalog.view.rivals.items()):
            with contextlib.suppress(Unavailable):
                if run == default_name and name in self._comparer.others:
                    await self._recheck(run, name, Moments.unpack(packed), is_learning=True)

    async def _compare_steps(self, call: CompareSteps, body: memoryview) -> None:
        """A subscriber is waiting for these, so they do not wait for their turn."""
        moments = Moments.unpack(call.moments)
        streams = (await self._catalog.sync()).streams_in(call.source)
        for stream in list(streams.reaching(*ends_of(call.moments))):
            steps = stream.readable(None, stream.steps_at(moments))
            for default_name in stream.default_names if len(steps) else ():
                span = Span(self._run(default_name), *_ends(stream, steps))
                await self._differing(call.site, span, stream, steps)
                # Only what was saved unseen may repeat an expired field. The rest is saved again.
                noted = Moments.unpack(
                    self._catalog.view.rivals.get((default_name, call.site), b"")
                )
                unseen = noted[np.isin(noted.sortable(), stream.moments(steps).sortable())]
                if len(unseen):
                    await self._compare_with_expired(call.site, span.run, unseen)

    def _run(self, default_name: str) -> Run:
        return Run(default_name, None, self._catalog.view.project_by_keys(default_name) or "")

    def _others(self) -> list[str]:
        on_duty = self._catalog.ready and self._gateways.leads()
        return self._comparer.others if on_duty else []

    async def _compare_new_steps(self, name: str) -> None:
        view, since = self._catalog.view, self._compared.get(name, -1)
        reached, streams = view.index, view.streams_changed_since(since)
        for at in range(0, len(streams), SPANS_A_CALL):
            fresh = [
                (stream, steps, Span(self._run(default_name), *_ends(stream, steps)))
                for stream in streams[at : at + SPANS_A_CALL]
                if len(steps := _shown_since(stream, since))
                for default_name in stream.default_names
            ]
            spans = [span for *_, span in fresh]
            held = (await self._comparer.survey(name, spans)).held if fresh else []
            for (stream, steps, span), theirs in zip(fresh, held, strict=True):
                found = theirs.in_span and await self._differing(name, span, stream, steps)
                holders = self._routes.here, name
                if found and not await note_rivals(self._routes, span.run.name, holders, found):
                    return
        self._compared[name] = reached

    async def _recheck(
        self, default_name: str, name: str, noted: Moments, *, is_learning: bool = False
    ) -> set[Moment]:
        moments = noted.pairs()
        span, still = Span(self._run(default_name), moments[0], moments[-1]), set[Moment]()
        for stream in self._catalog.view.streams_by_default_name(default_name).reaching(
            span.first, span.last
        ):
            steps = stream.steps_between(span.first, span.last)
            if len(steps := steps[np.isin(stream.moments(steps).sortable(), noted.sortable())]):
                still |= await self._differing(
                    name, span, stream, steps, or_lost=True, is_learning=is_learning
                )
        if gone := [moment for moment in moments if moment not in still]:
            await self._compare_with_expired(name, span.run, Moments.of(gone))
            settled = NoteRivals(default_name, name, b"", Moments.of(gone).pack())
            await self._catalog.propose(settled)
        return still

    async def _compare_with_expired(self, name: str, run: Run, moments: Moments) -> None:
        """Bytes that only repeat a field which has expired at that site mix no step."""
        view, codes = self._catalog.view, self._catalog.view.variable_codes()
        streams = view.streams_by_default_name(run.name).reaching(*moments.ends())
        numbers = sorted({n for one in streams for n in view.variables_of_run(one, run.name)})
        for keys in _in_batches(numbers, moments.pairs()):
            with self._catalog.pinned():
                own = {(codes[n], at): (one, n) for n, at in keys if (one := view.locate(n, at))}
                digests = await self._reader.digests([one.address for one, _ in own.values()])
            if sound := [(key, one) for key, one in zip(own, digests, strict=True) if one]:
                told = await self._routes.ask(name, CompareExpired(run, sound), 1.0)
                await self._share_senders(run.name, [(_place(*own[k]), by) for k, by, *_ in told])
                # What was saved only after the other had expired is a new version.
                same = [(own[k], one) for k, _, one, end in told if self._saved_by(*own[k]) < end]
                await self._note_same_bytes([(_place(*field), one) for field, one in same])

    def _saved_by(self, saved: Saved, variable: int) -> float:
        """A copy's original is compared by its own site."""
        origin, number = saved.stream.version(variable, saved.sequence)
        is_own = origin[:2] == (self._routes.here, saved.stream.source)
        return (is_own and self._catalog.view.stamps(origin.log).by(number)) or math.inf

    async def _differing(
        self,
        name: str,
        span: Span,
        stream: Stream,
        steps: Ints,
        *,
        or_lost: bool = False,
        is_learning: bool = False,
    ) -> set[Moment]:
        """With `or_lost`, a field that either site has lost counts, since its disk may return.

        Both sites first take each other's restarts, unless this one `is_learning` of one.
        """
        found = set[Moment]()
        numbers = stream.schema.variables.tolist()
        held = await self._comparer.compare(name, span, numbers, [])
        shared = [number for number, last in zip(numbers, held.latest, strict=True) if last]
        if shared and not is_learning:
            await self._comparer.agree_on(span.run.of_record, name, held.seen)
        for keys in _in_batches(shared, stream.moments(steps).pairs()):
            compared = await self._comparer.compare(name, span, shared, keys)
            theirs = dict.fromkeys(compared.places, b"") | compared.digests
            with self._catalog.pinned():
                view = await self._catalog.sync()
                own = {place: saved for place in theirs if (saved := view.locate(*keys[place]))}
                digests = await self._reader.digests([saved.address for saved in own.values()])
                are_equal = await self._judge(name, own, digests, compared)
            found.update(keys[at][1] for at in own if not are_equal.get(at, not or_lost))
            equal = {at: _place(own[at], keys[at][0]) for at in own if are_equal.get(at)}
            await self._share_senders(
                span.run.name,
                [(equal[at], by) for at, by in compared.senders.items() if at in equal],
            )
            if or_lost:  # The step was noted while this site's fields were still there.
                codes, rest = view.variable_codes(), compared.digests.keys() - own.keys()
                places = {(codes[keys[at][0]], keys[at][1]): at for at in sorted(rest)}
                told = {key: compared.digests[at] for key, at in places.items()}
                equal |= {places[key]: one for key, one in equal_to(view, span.run.name, told)}
            await self._note_same_bytes(
                [(equal[at], one) for at, one in compared.versions.items() if at in equal]
            )
            await asyncio.sleep(REST)
        return found

    async def _judge(
        self, name: str, own: dict[int, Saved], digests: list[bytes | None], theirs: Compared
    ) -> dict[int, bool]:
        """Returns whether the fields are equal, where that is known.

        A step's checksum can show that its lost fields are, but not which of them differs.
        """
        sound, told = {at: d for at, d in zip(own, digests, strict=True) if d}, theirs.digests
        are_equal = {at: digest == told[at] for at, digest in sound.items() if at in told}
        lost = {at: saved for at, saved in own.items() if at in told and at not in sound}
        sent = {saved.address: told[at] for at, saved in lost.items()}
        known = await compare_lost(self._reader, [*lost.values()], sent)
        are_equal |= {at: True for at, saved in lost.items() if known.get(saved.address)}
        there = {theirs.places[at]: at for at in sound if at not in told}
        same = await self._comparer.are_same(name, {one: sound[at] for one, at in there.items()})
        return are_equal | {at: True for one, at in there.items() if same.get(one)}

    async def _share_senders(self, name: str, equal: list[tuple[Place, Senders]]) -> None:
        """Takes fields of this site, each with the attempts of an equal one."""
        own, new = senders_of(self._catalog.view, name, dict(equal)), defaultdict(list)
        for place, senders in equal:
            if place in own and own[place].joined(senders) != own[place]:
                new[senders].append(place)
        if found := [SentFields(one, by) for by, at in new.items() for one in selections_of(at)]:
            await self._catalog.propose(NoteSenders(name, tuple(found)))

    async def _note_same_bytes(self, equal: list[tuple[Place, Version]]) -> None:
        """Takes fields of this site, each with another site's version."""
        view, pairs = self._catalog.view, defaultdict[str, list[same_bytes.Pair]](list)
        for (name, sequence, variable), theirs in equal:
            if stream := view.stream(name):
                own = stream.version(variable, sequence)
                pairs[stream.source].append((hash_of(view.variable(variable)), own, theirs))
        for name, some in pairs.items():
            found, row = same_bytes.grouped(some), view.simulation(name)
            if row and same_bytes.joined(row.same_bytes, found) != row.same_bytes:
                await self._catalog.propose(NoteSameBytes(name, found))


async def note_rivals(
    routes: Routes, default_name: str, holders: tuple[str, str], moments: Collection[Moment]
) -> bool:
    """Has both sites record the rivalry. Returns whether both could be told."""
    log.warning(
        "%s and %s hold other bytes for %d steps of %s", *holders, len(moments), default_name
    )
    packed = Moments.of(sorted(moments)).pack()
    with contextlib.suppress(Unavailable):
        for name, other in holders, holders[::-1]:
            await routes.ask(name, Tell(rivals=[NoteRivals(default_name, other, packed)]), 1.0)
        return True
    return False


def _place(saved: Saved, variable: int) -> Place:
    return Place(saved.stream.name, saved.sequence, variable)


def _shown_since(stream: Stream, entry: int) -> Ints:
    kept = Chosen(stream, None, np.arange(stream.first_kept, stream.last + 1))
    return shown_since(kept, entry).readable


def _ends(stream: Stream, steps: Ints) -> tuple[Moment, Moment]:
    return stream.moment(int(steps[0])), stream.moment(int(steps[-1]))


def _in_batches(variables: list[int], moments: list[Moment]) -> Iterator[list[Key]]:
    size = max(1, FIELDS_A_CALL // max(len(variables), 1))
    for at in range(0, len(moments) if variables else 0, size):
        yield [(variable, moment) for variable in variables for moment in moments[at : at + size]]
