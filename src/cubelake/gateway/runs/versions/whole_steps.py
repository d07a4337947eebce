"""What the sites have in a step beside the fields that an order names.

A step may lie at several sites, as after a move. A field that returns must last as long as the rest
of it, and `free` must not take the step for empty.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import msgspec
import numpy as np

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import OPEN, Commit, Lengthen
from cubelake.catalog.runs.twins import shared_by_twins
from cubelake.catalog.state.hiding_codes import SHOWN, WITHDRAWN, sequences_in
from cubelake.catalog.state.spans import SUPERSEDED
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.view import View
from cubelake.errors import Conflict
from cubelake.gateway.runs.answering import has_run
from cubelake.gateway.runs.calls import Run
from cubelake.gateway.runs.mirror_expiry import Arrival, MirrorExpiries
from cubelake.gateway.runs.versions import table
from cubelake.gateway.runs.versions.calls import FindHoldings, Twin
from cubelake.gateway.runs.versions.gathering import Gatherer
from cubelake.gateway.runs.versions.table import Copy
from cubelake.model.arrays import Ints, without
from cubelake.model.field import Variable, key_text
from cubelake.model.moments import Moment, Moments
from cubelake.runs.attempts import member_of
from cubelake.runs.orders import code_of
from cubelake.runs.record import FieldSelection, RunName
from cubelake.transport import Call
from cubelake.transport.server import Handlers


class Part(NamedTuple):
    """Live fields that one stream has of one member's steps."""

    site: str
    source: str
    stream: str
    run: str
    member: int
    is_readable: bool  # or else withdrawn
    moments: bytes
    expiries: list[float]


class Parts(msgspec.Struct):
    parts: list[Part]
    members: dict[int, int]  # of the named variables, by their codes


class FindRest(Call[Parts]):
    """Asks what the site has of these steps, apart from the named fields."""

    steps: list[tuple[RunName, bytes]]  # with packed moments
    named: tuple[FieldSelection, ...]


class KeepReturning(Call[None]):
    """These fields are about to be reinstated. They also get the expiry of the site's mirrors."""

    fields: tuple[FieldSelection, ...]
    lengthen: list[Lengthen]


class Rest:
    """All the sites' parts of some steps."""

    def __init__(self, answers: list[Parts]) -> None:
        self._members = {code: member for own in answers for code, member in own.members.items()}
        self._parts = defaultdict[tuple[str, Moment], list[tuple[Part, float]]](list)
        for part in (part for own in answers for part in own.parts):
            moments = Moments.unpack(part.moments).pairs()
            for moment, expires in zip(moments, part.expiries, strict=True):
                self._parts[part.run, moment].append((part, expires))

    def forbids_freeing(self, copy: Copy) -> bool:
        """Whether a withdrawn field would go with it, though its step can be read elsewhere."""
        parts = [part for part, _ in self._parts[copy.step]]
        beside = [
            one for one in parts if (one.site, one.stream) == (copy.site, copy.holding.stream)
        ]
        readable = {one.member for one in parts if one.is_readable}
        is_emptied = not any(one.is_readable for one in beside)
        return is_emptied and any(one.member in readable for one in beside)

    def lasting(self, copies: list[Copy]) -> list[Copy]:
        """Returns the copies of fields that would go before their steps, with those expiries."""
        short, lasts = [], set()
        for one in copies:
            members = {self._members.get(code) for code in one.codes}
            rest = [o for o in self._parts[one.step] if o[0].is_readable and o[0].member in members]
            place, needed = (one.site, one.holding.source), max((at for _, at in rest), default=0)
            shared = (at for part, at in rest if (part.site, part.source) == place)
            if max([one.expires, *shared]) >= needed:
                lasts.add((one.codes, one.moment))
            else:
                short.append(one._replace(expires=needed))
        return [one for one in short if (one.codes, one.moment) not in lasts]


async def rest_of(gatherer: Gatherer, named: list[Copy]) -> Rest:
    """Every site must answer."""
    moments = defaultdict[RunName, set[Moment]](set)
    for one in named:
        moments[one.holding.run].add(one.moment)
    steps = [(run, Moments.of(sorted(own)).pack()) for run, own in moments.items()]
    calls = {
        site: FindRest(steps, table.selections_of(_at(site, named))) for site in gatherer.sites
    }
    return Rest([*(await gatherer.ask_all(calls)).values()] if named else [])


async def keep_returning(gatherer: Gatherer, copies: list[Copy]) -> None:
    """Gives these copies the expiries that they need as reinstated fields."""
    lasting, calls = (await rest_of(gatherer, copies)).lasting(copies), {}
    for site in sorted({one.site for one in copies}):
        fields = table.selections_of(_at(site, copies))
        calls[site] = KeepReturning(fields, table.expiries_of(_at(site, lasting)))
    await gatherer.ask_all(calls)


def _at(site: str, copies: list[Copy]) -> Iterator[Copy]:
    return (one for one in copies if one.site == site)


class RestServer:
    def __init__(self, catalog: Replica, site: str, mirrors: MirrorExpiries) -> None:
        self._catalog, self._here, self._mirrors = catalog, site, mirrors
        self.handlers: Handlers = {FindRest: self._find, KeepReturning: self._keep}

    async def _find(self, call: FindRest, body: memoryview) -> Parts:
        view, parts = await self._catalog.sync(), []
        for (name, project), packed in call.steps:
            moments = Moments.unpack(packed)
            streams = view.streams_by_default_name(name).reaching(*moments.ends(), SUPERSEDED)
            for stream in streams if has_run(view, Run(name, None, project)) else ():
                named = [one for one in call.named if one.stream == stream.name]
                parts += self._parts_in(view, name, stream, stream.steps_at(moments), named)
        numbers = {number for one in call.named for number in one.variables or ()}
        codes = view.variable_codes()
        return Parts(parts, {codes[n]: member_of(view.variable(n)) for n in sorted(numbers)})

    def _parts_in(
        self, view: View, run: str, stream: Stream, steps: Ints, named: list[FieldSelection]
    ) -> list[Part]:
        steps, found = steps[stream.are_live(steps)], defaultdict(list)
        for alike in stream.alike(view.variables_of_run(stream, run)):
            for member, naming in {_kind_of(view, number, named) for number in alike}:
                own = without(steps, sequences_in(sum((named[at].steps for at in naming), ())))
                for state in SHOWN, WITHDRAWN:
                    found[member, state == SHOWN].append(stream.in_state(state, alike[0], own))
        place, parts = (self._here, stream.source, stream.name, run), []
        for kind in sorted(found):
            if len(own := np.unique(np.concatenate(found[kind]))):
                expiries = stream.expiry_array()[own - stream.first_kept].tolist()
                parts.append(Part(*place, *kind, stream.moments(own).pack(), expiries))
        return parts

    async def _keep(self, call: KeepReturning, body: memoryview) -> None:
        view = await self._catalog.sync()
        mirrored = self._mirrors.of_steps(view, _arrivals(view, call.fields))
        if lengthen := call.lengthen + table.lengthenings(mirrored.items()):
            await self._catalog.propose(Commit([], lengthen, {}))


def _kind_of(view: View, number: int, named: list[FieldSelection]) -> tuple[int, tuple[int, ...]]:
    naming = (at for at, one in enumerate(named) if number in (one.variables or ()))
    return member_of(view.variable(number)), tuple(naming)


def _arrivals(view: View, fields: tuple[FieldSelection, ...]) -> Iterator[Arrival]:
    for one in fields:
        if stream := view.stream(one.stream):
            project = (view.owner_by_name(stream.name) or OPEN).project
            steps, variables = sequences_in(one.steps), frozenset(one.variables or ())
            for at, moment in zip(steps.tolist(), stream.moments(steps).pairs(), strict=True):
                yield Arrival((stream.name, at), stream.source, project, moment, variables)


def readable_twins(view: View, call: FindHoldings) -> Iterator[Twin]:
    twins = {code_of(own): found for own in call.stated if (found := view.twins_of(own))}
    asked = defaultdict[int, set[Moment]](set)
    for (name, project), codes, packed in call.keys if twins else ():
        if has_run(view, Run(name, None, project)):
            for twin in (twin for code in codes for twin in twins.get(code, ())):
                asked[twin].update(Moments.unpack(packed).pairs())
    for twin, moments in sorted(asked.items()):
        if held := [moment for moment in sorted(moments) if view.locate(twin, moment)]:
            yield view.variable(twin), Moments.of(held).pack()


def refuse_twins(coming_back: Iterable[Copy], stated: list[Variable], twins: list[Twin]) -> None:
    """A reinstatement must not give a period twice. See catalog/runs/twins.py."""
    variables = {code_of(own): (own, shared_by_twins(own)) for own in stated}
    taken = {}
    for twin, packed in twins:
        shared = shared_by_twins(twin)
        taken.update({(shared, moment): twin for moment in Moments.unpack(packed).pairs()})
    for copy in coming_back if stated else ():
        for own, shared in (variables[code] for code in sorted(variables.keys() & copy.codes)):
            if (other := taken.setdefault((shared, copy.moment), own)).key != own.key:
                raise Conflict(
                    f"nothing was reinstated, since {key_text(own.key_at(*copy.moment))} is the"
                    f" same field as {key_text(other.key_at(*copy.moment))}. Only one can be"
                    " readable: name it in the selector, and withdraw the other"
                )
