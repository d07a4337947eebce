"""What the sites have in a step beside the fields that an order names.

A step may lie at several sites, as after a move. A field that returns must last as long as the rest
of it, and `free` must not take the step for empty.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Commit, Lengthen
from cubelake.catalog.runs.twins import shared_by_twins
from cubelake.catalog.state.hiding_codes import sequences_in
from cubelake.catalog.view import View
from cubelake.errors import Conflict
from cubelake.gateway.runs.answering import has_run
from cubelake.gateway.runs.calls import Run
from cubelake.gateway.runs.mirror_expiry import Arrival, MirrorExpiries
from cubelake.gateway.runs.mixed_steps import DescribeSteps, SentTogether
from cubelake.gateway.runs.versions import table
from cubelake.gateway.runs.versions.calls import FindHoldings, Twin
from cubelake.gateway.runs.versions.gathering import Gatherer
from cubelake.gateway.runs.versions.table import Copy
from cubelake.model.field import Variable, key_text
from cubelake.model.moments import Moment, Moments
from cubelake.runs.orders import code_of
from cubelake.runs.record import FieldSelection, RunName
from cubelake.scheduling.tasks import all_of
from cubelake.transport import Call
from cubelake.transport.server import Handlers

Told = dict[RunName, dict[str, list[SentTogether]]]  # by site


class KeepReturning(Call[None]):
    """These fields are about to be reinstated. They also get the expiry of the site's mirrors."""

    fields: tuple[FieldSelection, ...]
    lengthen: list[Lengthen]


class Part(NamedTuple):
    site: str
    fields: SentTogether
    expires: float


class Rest:
    """All the sites' parts of some steps, apart from the named fields."""

    def __init__(self, told: Told, named: list[Copy]) -> None:
        taken = defaultdict[tuple[str, str, Moment], set[int]](set)
        for copy in named:
            taken[copy.site, copy.holding.stream, copy.moment] |= copy.codes
        self._members = dict[int, int]()  # by variables' codes
        self._parts = defaultdict[tuple[str, Moment], list[Part]](list)
        groups = ((run, site, one) for run in told for site in told[run] for one in told[run][site])
        for run, site, one in groups:
            self._members |= dict.fromkeys(one.variables, one.member)
            for at, expires in zip(Moments.unpack(one.moments).pairs(), one.expiries, strict=True):
                if not taken[site, one.stream, at].issuperset(one.variables):
                    self._parts[run.name, at].append(Part(site, one, expires))

    def forbids_freeing(self, copy: Copy) -> bool:
        """Whether a withdrawn field would go with it, though its step can be read elsewhere."""
        parts, place = self._parts[copy.step], (copy.site, copy.holding.stream)
        beside = [one for site, one, _ in parts if (site, one.stream) == place]
        readable = {one.member for _, one, _ in parts if one.is_readable}
        is_emptied = not any(one.is_readable for one in beside)
        return is_emptied and any(one.member in readable for one in beside)

    def lasting(self, copies: list[Copy]) -> list[Copy]:
        """Returns the copies of fields that would go before their steps, with those expiries."""
        short, lasts = [], set()
        for one in copies:
            members = {self._members.get(code) for code in one.codes}
            parts = (part for part in self._parts[one.step] if part.fields.is_readable)
            rest = [part for part in parts if part.fields.member in members]
            place, needed = (one.site, one.holding.source), max((at for *_, at in rest), default=0)
            shared = (at for site, fields, at in rest if (site, fields.source) == place)
            if max([one.expires, *shared]) >= needed:
                lasts.add((one.codes, one.moment))
            else:
                short.append(one._replace(expires=needed))
        return [one for one in short if (one.codes, one.moment) not in lasts]


async def steps_of(gatherer: Gatherer, copies: Iterable[Copy]) -> Told:
    """Asks what each site has in their steps. All must answer."""
    steps = table.moments_by_run(copies)
    calls = (DescribeSteps(Run(run.name, None, run.project), steps[run].pack()) for run in steps)
    told = await all_of([gatherer.ask_all(dict.fromkeys(gatherer.sites, one)) for one in calls])
    return dict(zip(steps, told, strict=True))


async def rest_of(gatherer: Gatherer, named: list[Copy]) -> Rest:
    return Rest(await steps_of(gatherer, named), named)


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
    def __init__(self, catalog: Replica, mirrors: MirrorExpiries) -> None:
        self._catalog, self._mirrors = catalog, mirrors
        self.handlers: Handlers = {KeepReturning: self._keep}

    async def _keep(self, call: KeepReturning, body: memoryview) -> None:
        view = await self._catalog.sync()
        mirrored = self._mirrors.of_steps(view, _arrivals(view, call.fields))
        if lengthen := call.lengthen + table.lengthenings(mirrored.items()):
            await self._catalog.propose(Commit([], lengthen, {}))


def _arrivals(view: View, fields: tuple[FieldSelection, ...]) -> Iterator[Arrival]:
    for one in fields:
        if stream := view.stream(one.stream):
            project = view.project_by_name(stream.name)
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
