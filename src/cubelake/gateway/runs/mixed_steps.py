"""Finds out from the sites which steps really mix two attempts, and ends the marks on the rest.

The catalog marks every field that may be mixed: see catalog/runs/mixing.py.
"""

import contextlib
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import EndMixed
from cubelake.catalog.runs.overtaking import apart_from
from cubelake.catalog.state.hiding_codes import sequences_in
from cubelake.catalog.state.spans import SUPERSEDED
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.view import View
from cubelake.errors import Unavailable
from cubelake.gateway.federation.routes import Asker
from cubelake.gateway.runs.answering import has_run, known_writers
from cubelake.gateway.runs.calls import Place, Run
from cubelake.gateway.runs.selecting import selections_of
from cubelake.membership.gateways import Gateways
from cubelake.model.moments import Moment, Moments
from cubelake.runs.attempts import Senders
from cubelake.runs.record import FieldSelection
from cubelake.scheduling.tasks import all_of
from cubelake.transport import Call
from cubelake.transport.server import Handlers


class SentTogether(NamedTuple):
    """One member's readable or withdrawn fields in a stream, which the same attempts have sent."""

    source: str
    stream: str
    member: int
    variables: dict[int, int]  # the site's own number for each code
    moments: bytes
    expiries: list[float]
    senders: Senders
    is_readable: bool


class DescribeSteps(Call[list[SentTogether]]):
    run: Run
    moments: bytes


class CheckMarks(Call[None]):
    """Has the site check a run's marks now."""

    default_name: str


class StepContents:
    """The attempts of some fields, by member and moment."""

    def __init__(self, fields: Iterable[SentTogether] = ()) -> None:
        self._steps = defaultdict[tuple[int, Moment], dict[Senders, set[int]]](dict)
        for one in (one for one in fields if one.is_readable):
            for moment in Moments.unpack(one.moments).pairs():
                self.add(one.member, moment, one.variables, one.senders)

    def add(self, member: int, moment: Moment, codes: Iterable[int], senders: Senders) -> None:
        self._steps[member, moment].setdefault(senders, set()).update(codes)

    def beside(self, member: int, moment: Moment, code: int) -> list[Senders]:
        """Returns the attempts of the step's fields with other keys."""
        there = self._steps.get((member, moment), {})
        return [senders for senders, codes in there.items() if len(codes) > (code in codes)]


class MixedSteps:
    def __init__(self, catalog: Replica, gateways: Gateways, asker: Asker) -> None:
        self._catalog, self._gateways, self._asker = catalog, gateways, asker
        self._marked: set[str] = set()  # default names
        self._searched: tuple[View | None, int] = None, -1  # how far they are known
        self.handlers: Handlers = {DescribeSteps: self._describe, CheckMarks: self._check_now}

    async def check_marks(self) -> None:
        if not (self._catalog.ready and self._gateways.leads()):
            return
        view, (searched, index) = self._catalog.view, self._searched
        changed = view.streams_changed_since(index if searched is view else -1)
        self._marked.update(name for one in changed if _marked(one) for name in one.default_names)
        self._searched = view, view.index
        for name in sorted(self._marked):
            with contextlib.suppress(Unavailable):
                if not await self._check(name):
                    self._marked.discard(name)

    async def _check_now(self, call: CheckMarks, body: memoryview) -> None:
        await self._check(call.default_name)

    async def _check(self, name: str) -> bool:
        """Returns whether the run had any marks."""
        view = await self._catalog.current()
        run, seen = Run(name, None, view.project_by_keys(name) or ""), view.index
        marked, moments = [], set[Moment]()
        for stream in view.streams_by_default_name(name):
            for one in _marked(stream):
                if own := (one.variables or frozenset()) & {*view.variables_of_run(stream, name)}:
                    marked.append(FieldSelection(one.stream, one.steps, own))
                    moments.update(stream.moments(sequences_in(one.steps)).pairs())
        if not marked:
            return False
        call = DescribeSteps(run, Moments.of(sorted(moments)).pack())
        sites = [view.site, *known_writers(view, [run], self._asker.others)]
        told = await all_of([self._asker.ask(site, call, len(moments) / 1e4) for site in sites])
        contents = StepContents(one for own in told for one in own)
        if whole := apart_from(marked, selections_of(_mixed_among(view, told[0], contents))):
            await self._catalog.propose(EndMixed(tuple(whole), seen))
        return True

    async def _describe(self, call: DescribeSteps, body: memoryview) -> list[SentTogether]:
        view = await self._catalog.current()
        return [*_described(view, call)] if has_run(view, call.run) else []


def _marked(stream: Stream) -> list[FieldSelection]:
    return [one.of(stream.name) for one in stream.leftovers if one.is_presumed and not one.ended]


def _mixed_among(view: View, own: list[SentTogether], contents: StepContents) -> Iterator[Place]:
    for one in own:
        stream = view.stream(one.stream)
        for moment in Moments.unpack(one.moments).pairs() if one.is_readable else ():
            for code, number in one.variables.items():
                if stream and any(
                    map(one.senders.predate, contents.beside(one.member, moment, code))
                ):
                    yield Place(one.stream, stream.first_from(moment), number)


def _described(view: View, call: DescribeSteps) -> Iterator[SentTogether]:
    name, moments, codes = call.run.name, Moments.unpack(call.moments), view.variable_codes()
    for stream in view.streams_by_default_name(name).reaching(*moments.ends(), SUPERSEDED):
        for group in view.ranked(name, stream, stream.steps_at(moments)):
            variables = {codes[number]: number for number in group.variables}
            for senders, own in group.standing().by_senders():
                for is_readable in set(own.are_readable.tolist()):
                    steps = own.steps[own.are_readable == is_readable]
                    place = stream.source, stream.name, own.member, variables
                    times = stream.moments(steps).pack(), stream.expiries_of(steps).tolist()
                    yield SentTogether(*place, *times, senders, is_readable)
