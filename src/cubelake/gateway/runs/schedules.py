"""`declare` and `describe`: add a schedule or credits to the records of a writer's simulations."""

import msgspec
from msgspec.structs import replace

from cubelake.catalog.log.replica import Replica
from cubelake.errors import BadRequest, Forbidden, NotFound, Unavailable
from cubelake.gateway.federation.routes import Routes
from cubelake.gateway.runs.access import require_owner
from cubelake.gateway.runs.amending import check_one_is_meant
from cubelake.gateway.runs.calls import StepQuery
from cubelake.gateway.runs.selecting import is_foreign, select
from cubelake.gateway.runs.spreading import Spreader
from cubelake.membership.nodes import Nodes
from cubelake.model.field import Variable
from cubelake.model.moments import DAY
from cubelake.model.run_names import base_in_name, simulation_keys, simulation_name
from cubelake.protocol.api import Credited, Declared, Description
from cubelake.query import Schedule
from cubelake.query.parse.schedules import SchedulePart, read_schedule
from cubelake.query.schedules.steps import unpack_set
from cubelake.query.schedules.wording import describe
from cubelake.query.selection import Axis, KeyValues
from cubelake.runs import doubt, schedules
from cubelake.runs.record import RunName, RunRecord
from cubelake.scheduling.tasks import answers_from
from cubelake.security import tokens
from cubelake.transport import Call
from cubelake.transport.server import Handlers


class Scheduled(msgspec.Struct, array_like=True):
    """A variable and its packed schedule. It stands for all members and levels that share it."""

    run: RunName
    variable: Variable
    record: bytes


class FindSchedules(Call[list[Scheduled]]):
    steps: StepQuery


class Declarer:
    def __init__(self, catalog: Replica, nodes: Nodes, routes: Routes, spreader: Spreader) -> None:
        self._catalog, self._nodes = catalog, nodes
        self._routes, self._spreader = routes, spreader
        self.handlers: Handlers = {FindSchedules: self._find_here}

    async def declare(self, steps: StepQuery, text: str, caller: tokens.Identity) -> Declared:
        """A site that cannot be reached learns of it later. Doing it twice is safe."""
        read_schedule(text)
        keys = _keys_of(steps)
        by_run = await self._owned(steps, caller)
        orders = {
            run: self._order(run, own, keys, _within_name(steps.name, own, _read_for(own, text)))
            for run, own in sorted(by_run.items())
        }
        if not any(orders[run].for_variable(one.variable) for run in orders for one in by_run[run]):
            raise BadRequest("the schedule's `param` or `levtype` fits none of these fields")
        for run, order in orders.items():
            schedules.check_room(self._catalog.view.record(run).schedule, [order])
        declared, untold = Declared([], []), set[str]()
        for run, order in orders.items():
            untold.update(
                await self._spreader.add(RunRecord(run, schedule=schedules.pack([order])))
            )
            declared.schedules += describe(run.name, (_after(order, one) for one in by_run[run]))
        declared.waiting = sorted(untold)
        return declared

    async def describe(
        self, steps: StepQuery, order: Description, caller: tokens.Identity
    ) -> Credited:
        untold, runs = set[str](), sorted(await self._owned(steps, caller))
        for run in runs:
            known = self._catalog.view.record(run).credits
            now = max([self._nodes.now(), *(at + schedules.TICK for at, _ in known.values())])
            news = {
                str(name): (0.0 if order.only_unstated else now, text.strip())
                for name, text in sorted(order.credits.items())
                if not (order.only_unstated and name in known)
            }
            if news:
                untold.update(await self._spreader.add(RunRecord(run, credits=news)))
        stated = {run.name: self._catalog.view.record(run).stated_credits for run in runs}
        return Credited(stated, sorted(untold))

    async def _owned(
        self, steps: StepQuery, caller: tokens.Identity
    ) -> dict[RunName, list[Scheduled]]:
        """Raises unless the caller may change all the runs that are named."""
        found = await self._find(steps)
        check_one_is_meant(steps, map(_simulations_in, found.values()))
        by_run: dict[RunName, list[Scheduled]] = {}
        for one in (one for own in found.values() for one in own):
            by_run.setdefault(one.run, []).append(one)
        for run in by_run:
            holders = [site for site, own in found.items() if any(one.run == run for one in own)]
            tokens.require(caller, "write", caller.site if caller.site in holders else holders[0])
        doubt.require_settled(run.project for run in by_run)
        await require_owner(self._spreader, by_run, caller)
        return by_run

    def _order(
        self,
        run: RunName,
        held: list[Scheduled],
        keys: dict[str, KeyValues],
        parts: list[SchedulePart],
    ) -> schedules.Order:
        """It comes after all that this site, or any that holds the simulation, has heard of."""
        latest = max(Schedule.unpack(one.record).declared.last_issued for one in held)
        now = max(self._nodes.now(), latest + schedules.TICK)
        issued = schedules.next_issue(self._catalog.view.record(run).schedule, now)
        return schedules.Order(issued, keys, parts)

    async def _find(self, steps: StepQuery) -> dict[str, list[Scheduled]]:
        names, call = list(self._routes.sites), FindSchedules(steps)
        answers = await answers_from(names, lambda name: self._routes.ask(name, call, expected=2.0))
        if found := {name: own for name, own in answers.items() if own}:
            return found
        if silent := ", ".join(name for name in names if name not in answers):
            raise Unavailable(f"no site that answered has that simulation, and {silent} is silent")
        raise NotFound("the lake has no simulation with that name or those keys")

    async def _find_here(self, call: FindSchedules, body: memoryview) -> list[Scheduled]:
        view = (await self._catalog.sync()).narrowed(call.steps.projects)
        chosen, found = select(view, call.steps), {}
        if is_foreign(view, chosen, call.steps.projects):
            raise Forbidden("only the writers of its project may change a simulation")
        for one in chosen:
            for number in one.variables or one.stream.schema.variables.tolist():
                variable, record = view.variable(number), view.cadence(number)
                run = RunName(simulation_name(variable), view.project_by_name(one.stream.name))
                kind = run, variable.key["param"], variable.key.get("levtype"), record
                found[kind] = Scheduled(run, variable, record)
        return list(found.values())


def _keys_of(steps: StepQuery) -> dict[str, KeyValues]:
    """Which of the simulations' variables the schedule is for, those still to come included."""
    if not (request := steps.request):
        return {}
    if request.valid or not all(axis.every for axis in request.axes.values()):
        raise BadRequest("give the dates in the schedule, as date=A/to/B, and not in the selector")
    if request.only:
        raise BadRequest("a schedule takes no `only`: declare each of its alternatives by itself")
    if request.sites:
        raise BadRequest("a simulation has the same schedule at every site: leave out `site`")
    return {k: v for k, v in request.keys.items() if not v.every}


def _read_for(held: list[Scheduled], text: str) -> list[SchedulePart]:
    """The schedule in a run's calendar. Only sites that do not agree on that give it two."""
    calendar, *others = sorted({one.variable.calendar for one in held})
    if others:
        raise BadRequest(
            f"{held[0].run.name} has steps in {calendar} and in {others[0]}: select it by keys,"
            " with one `calendar`"
        )
    return read_schedule(text, calendar)


def _within_name(
    name: str | None, held: list[Scheduled], parts: list[SchedulePart]
) -> list[SchedulePart]:
    """The name of one forecast stands for its date. No declaration holds for less than a day."""
    run = held[0].run.name
    if (base := base_in_name(name or "", run)) is None:
        return parts
    day, time = divmod(base, DAY)
    date = Axis(spans=((day, day),))
    if any(own.date and own.date.bounds != date.bounds for _, own in parts):
        raise BadRequest(f"{name} is one forecast. To declare other dates, name {run}")
    times = {t for one in held for t in unpack_set(Schedule.unpack(one.record).packed_times)}
    times |= {t for _, own in parts if own.time for t in own.time.listed}
    if times - {time}:
        raise BadRequest(
            f"a schedule holds for whole days, and {run} has forecasts at other times than {name}."
            f" Name {run}, and give a part for each time, as in"
            f" 'date={date.text('date')}, time=0000, step=...; date=..., time=1200, step=...'"
        )
    return [part._replace(output=replace(part.output, date=date)) for part in parts]


def _simulations_in(held: list[Scheduled]) -> dict[str, dict[str, str]]:
    return {one.run.name: simulation_keys(one.variable) for one in held}


def _after(order: schedules.Order, one: Scheduled) -> tuple[Variable, bytes]:
    schedule = Schedule.unpack(one.record).declaring(order.for_variable(one.variable))
    return one.variable, schedule.pack()
