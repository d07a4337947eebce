"""Records a writer's schedule for the variables of its upload."""

from collections import defaultdict
from functools import cache

import numpy as np

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import AddFacts, Declare
from cubelake.catalog.view import View
from cubelake.gateway.writing.fields import UploadedField
from cubelake.grib.naming.streams import simulation_name
from cubelake.membership.nodes import Nodes
from cubelake.model.field import SOFT_KEYS, Variable
from cubelake.model.moments import DAY
from cubelake.protocol.api import RunSchedule
from cubelake.query import Schedule
from cubelake.query.parse.schedules import SchedulePart, declarations_for
from cubelake.query.parse.spelling import fold
from cubelake.query.schedules.declared import SIBLING_KEYS, Declarations
from cubelake.query.schedules.wording import describe
from cubelake.query.selection import KeyValues
from cubelake.simulations import schedules
from cubelake.simulations.record import RunName, RunRecord


async def declare(
    catalog: Replica, nodes: Nodes, parts: list[SchedulePart], fields: list[UploadedField]
) -> None:
    """A schedule that is on record changes nothing, since a job gives it with every step."""
    view, days = catalog.view, np.unique([field.moment[0] // DAY for field in fields])

    @cache
    def is_known(packed: bytes, own: Declarations) -> bool:
        declared = Schedule.unpack(packed).declared
        return declared.includes(own) or declared.already_hold(own, days)

    news: defaultdict[Declarations, list[int]] = defaultdict(list)
    streams = {field.variable: field.stream for field in fields}
    for number in sorted(streams):
        own = declarations_for(parts, view.variable(number), 0.0)
        if not is_known(view.cadence(number), own):
            news[own].append(number)
    if view.format < 3:  # Such a site has no records, and keeps it with the variables alone.
        for declarations, numbers in news.items():
            await catalog.propose(Declare(numbers, declarations.pack()))
        return
    by_run: defaultdict[RunName, list[Variable]] = defaultdict(list)
    for number in (number for numbers in news.values() for number in numbers):
        variable, owner = view.variable(number), view.owner_by_name(streams[number])
        by_run[RunName(simulation_name(variable), owner.project if owner else "")].append(variable)
    for run, variables in by_run.items():
        issued = schedules.next_issue(view.record(run).schedule, nodes.now())
        order = schedules.Order(issued, _keys_of(variables), parts)
        facts = RunRecord(run, schedule=schedules.pack([order]))
        await catalog.propose(AddFacts(facts, nodes.site, nodes.now(), False))


def _keys_of(variables: list[Variable]) -> dict[str, KeyValues]:
    """The keys that select these variables, with all their members and levels."""
    shared = set(variables[0].key).intersection(*(variable.key for variable in variables))
    return {
        name: KeyValues(tuple(sorted({fold(name, variable.key[name]) for variable in variables})))
        for name in sorted(shared.difference(SIBLING_KEYS, SOFT_KEYS))
    }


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
