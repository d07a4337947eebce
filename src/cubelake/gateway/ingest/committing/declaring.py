"""Records a writer's schedule for the variables of its upload."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence, Set
from functools import cache, reduce

import numpy as np

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import AddFacts
from cubelake.catalog.view import View
from cubelake.gateway.ingest.committing.owners import Owners
from cubelake.gateway.ingest.fields import Terms, UploadedField
from cubelake.gateway.runs.calls import Run, Span
from cubelake.gateway.runs.comparing import Comparer
from cubelake.gateway.runs.owning import Registry
from cubelake.membership.nodes import Nodes
from cubelake.model.arrays import Ints
from cubelake.model.field import SOFT_KEYS, Variable
from cubelake.model.moments import DAY
from cubelake.model.run_names import simulation_name
from cubelake.protocol.api import RunSchedule
from cubelake.query import Schedule
from cubelake.query.parse.schedules import SchedulePart, declarations_for, fits
from cubelake.query.parse.spelling import fold
from cubelake.query.schedules.declared import SIBLING_KEYS, Declarations, Output
from cubelake.query.schedules.wording import describe
from cubelake.query.selection import KeyValues
from cubelake.runs import schedules
from cubelake.runs.orders import code_of
from cubelake.runs.record import RunName, RunRecord
from cubelake.scheduling.tasks import answers_from

_FAR = 2**52  # seconds, beyond the dates of every calendar


async def admit_schedule(
    catalog: Replica,
    registry: Registry,
    comparer: Comparer,
    parts: list[SchedulePart],
    fields: list[UploadedField],
    owners: Owners,
    terms: Terms,
) -> None:
    """Before the commit. Any writer may repeat a run's schedule, or give it to a new variable."""
    if (writer := terms.writer) is None or writer.sees is None:
        return
    view, days = catalog.view, _days_of(fields)
    numbers = {
        code_of(view.variable(number)): number for number in {one.variable for one in fields}
    }

    def is_recorded(orders: list[schedules.Order], variable: Variable) -> bool:
        declared = reduce(
            Declarations.merge, (one.for_variable(variable) for one in orders), Declarations()
        )
        wanted = declarations_for(parts, variable, 0.0)
        if declared or numbers[code_of(variable)] in old:
            return declared.already_hold(wanted, days)
        of_others = (declarations_for(one.parts, variable, one.issued) for one in orders)
        return any(one.already_hold(wanted, days) for one in of_others)

    def changed_among(records: Iterable[RunRecord]) -> list[RunName]:
        known = ((one.run, schedules.orders_in(one.schedule)) for one in records)
        return [run for run, own in known if not all(is_recorded(own, one) for one in news[run])]

    news = _redeclared(view, parts, fields, owners, is_repeat=False)
    records = (view.record(run) for run in news if not run.project)
    begun = [one for one in records if one.sites or one.run.name in owners.elsewhere]
    old: set[int] = set()
    for record in begun:
        orders = schedules.orders_in(record.schedule)
        bare = (one for one in news[record.run] if not any(o.for_variable(one) for o in orders))
        old |= await _had_before(
            view, comparer, record, [numbers[code_of(one)] for one in bare], fields
        )
    latest = await registry.look_up(changed_among(begun))
    await registry.require_owner(changed_among(latest), writer)


async def _had_before(
    view: View,
    comparer: Comparer,
    record: RunRecord,
    numbers: list[int],
    fields: list[UploadedField],
) -> set[int]:
    """Returns the variables that have other fields than the upload's, or may at a silent site."""
    if not numbers:
        return set()
    span = Span(Run(record.run.name, None, record.run.project), (-_FAR, 0), (_FAR, 0))
    told = await answers_from(
        comparer.others, lambda site: comparer.compare(site, span, numbers, [])
    )
    if record.sites.intersection(comparer.others) - told.keys():
        return set(numbers)
    repeated = Counter(
        number for number, at in {one.key for one in fields} if view.locate(number, at)
    )
    return {
        number
        for at, number in enumerate(numbers)
        if any(one.latest[at] for one in told.values())
        or _fields_saved(view, number) > repeated[number]
    }


def _fields_saved(view: View, number: int) -> int:
    return sum(len(one.unfreed(number, one.all_steps())) for one in view.streams_of(number))


async def declare(
    catalog: Replica,
    nodes: Nodes,
    parts: list[SchedulePart],
    fields: list[UploadedField],
    owners: Owners,
    *,
    is_repeat: bool,
) -> None:
    view, sent = catalog.view, {field.variable for field in fields}
    for run, variables in _redeclared(view, parts, fields, owners, is_repeat=is_repeat).items():
        is_alone = _is_all_there_is(view, run, sent, nodes.site)
        selectors = _selectors(variables, parts, {*SIBLING_KEYS, *SOFT_KEYS} if is_alone else set())
        issued = schedules.next_issue(view.record(run).schedule, nodes.now())
        orders = [schedules.Order(issued, keys, parts) for keys in selectors]
        schedules.check_room(view.record(run).schedule, orders)
        facts = RunRecord(run, schedule=schedules.pack(orders))
        await catalog.propose(AddFacts(facts, nodes.site, nodes.now(), False))


def _days_of(fields: list[UploadedField]) -> Ints:
    return np.unique([field.moment[0] // DAY for field in fields])


def _redeclared(
    view: View,
    parts: list[SchedulePart],
    fields: list[UploadedField],
    owners: Owners,
    *,
    is_repeat: bool,
) -> dict[RunName, list[Variable]]:
    """A schedule that holds on its days changes nothing, since a job gives it with every step.

    Nor does one that was given before, if the upload `is_repeat` and saved nothing.
    """
    days = _days_of(fields)

    @cache
    def is_known(packed: bytes, own: Declarations) -> bool:
        declared = Schedule.unpack(packed).declared
        return not own or declared.already_hold(own, days) or (is_repeat and declared.includes(own))

    news: defaultdict[Declarations, list[int]] = defaultdict(list)
    samples = {field.variable: field for field in fields}
    for number in sorted(samples):
        own = declarations_for(parts, view.variable(number), 0.0)
        if not is_known(view.cadence(number), own):
            news[own].append(number)
    by_run: defaultdict[RunName, list[Variable]] = defaultdict(list)
    for number in (number for numbers in news.values() for number in numbers):
        variable, owner = view.variable(number), view.owner_by_name(samples[number].stream)
        project = owner.project if owner else owners.project_of(samples[number])  # A part waits.
        by_run[RunName(simulation_name(variable), project)].append(variable)
    return by_run


def _is_all_there_is(view: View, run: RunName, sent: Set[int], site: str) -> bool:
    """Whether the run has no other member, level or grid of these parameters, at any site."""
    if view.record(run).sites - {site}:
        return False
    streams = view.streams_by_default_name(run.name).of_each_kind()
    stored = {number for stream in streams for number in stream.schema.variables.tolist()}
    waiting = view.waiting_variables() - stored - sent
    stored |= {number for number in waiting if simulation_name(view.variable(number)) == run.name}
    params = {view.variable(number).key["param"] for number in sent}
    return params.isdisjoint(view.variable(number).key["param"] for number in stored - sent)


def _selectors(
    variables: list[Variable], parts: list[SchedulePart], left_open: set[str]
) -> list[dict[str, KeyValues]]:
    """Keys that select these variables and those that `parts` list, with any value `left_open`."""
    by_param: defaultdict[tuple[str, frozenset[str]], list[Variable]] = defaultdict(list)
    for variable in variables:
        by_param[variable.key["param"], frozenset(variable.key) - left_open].append(variable)
    alike: defaultdict[tuple[tuple[str, KeyValues], ...], list[Variable]] = defaultdict(list)
    for (_, names), own in by_param.items():
        outputs = [part.output for part in parts if any(fits(part.filters, one) for one in own)]
        keys = tuple((name, _values(name, own, outputs)) for name in sorted(names - {"param"}))
        alike[keys] += own
    return [dict(keys) | {"param": _values("param", own)} for keys, own in alike.items()]


def _values(name: str, variables: list[Variable], outputs: Sequence[Output] = ()) -> KeyValues:
    listed = {value for output in outputs for value in dict(output.values).get(name, ())}
    return KeyValues(tuple(sorted(listed | {fold(name, one.key[name]) for one in variables})))


def schedules_of(view: View, fields: list[UploadedField]) -> list[RunSchedule]:
    """For a receipt: the schedules that the upload's variables now have."""
    by_stream: defaultdict[str, set[int]] = defaultdict(set)
    for field in fields:
        by_stream[field.stream].add(field.variable)
    return [
        schedule
        for name, numbers in by_stream.items()
        for schedule in describe(name, ((view.variable(n), view.cadence(n)) for n in numbers))
    ]
