"""`extend` and `withdraw`: every site is asked what it holds, and then those that hold any act."""

from collections.abc import Callable, Iterable

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Commit, FieldSelection, Lengthen, Publish, Withdraw
from cubelake.catalog.state.stream import ranges_of
from cubelake.errors import (
    BadRequest,
    Conflict,
    Forbidden,
    Incomplete,
    Missing,
    NotFound,
    Unavailable,
)
from cubelake.flow.tasks import answers_from
from cubelake.gateway.other_sites.routes import Routes
from cubelake.gateway.simulations.calls import Amend, StepCounts, StepQuery
from cubelake.gateway.simulations.selecting import count, is_foreign, is_whole, select
from cubelake.membership.nodes import Nodes
from cubelake.protocol.api import Extended, Published, Withdrawn
from cubelake.query.parse.spelling import canonical_key, shorten
from cubelake.query.window import time_text
from cubelake.transport.server import Handlers

LONGEST_REASON = 500
CheckRight = Callable[[str], None]  # raises unless the caller may change that site


class Amender:
    def __init__(self, catalog: Replica, nodes: Nodes, routes: Routes) -> None:
        self._catalog, self._nodes, self._routes = catalog, nodes, routes
        self.handlers: Handlers = {Amend: self._amend}

    async def extend(
        self, steps: StepQuery, expires: float, permit: CheckRight, site: str | None
    ) -> Extended:
        """Keeps the steps for longer wherever it can, even if it then fails for the rest."""
        found, silent = await self._look(steps, site)
        for name in found:
            permit(name)
        if not (found or silent):
            raise NotFound(f"{site or 'the lake'} has no {_described(steps)}")
        firsts = [one.first_expiry for one in found.values() if one.first_expiry]
        if firsts and min(firsts) > expires and not silent:
            raise Conflict(
                f"nothing was extended: no step expires before {time_text(int(min(firsts)))},"
                f" which is later than {time_text(int(expires))}, and nothing shortens an expiry"
            )
        done, failed = await self._ask([n for n in found if found[n].live], Amend(steps, expires))
        live = sum(one.live for one in done.values())
        expired = sum(one.expired for one in (found | done).values())
        if unasked := silent + failed:
            raise Unavailable(
                f"{live:,} steps were extended, but {', '.join(unasked)} cannot be asked, and may"
                " hold more: try again later, or name a site"
            )
        if not live or (expired and _names_times(steps)):
            raise Incomplete(
                f"{live:,} steps were extended, but {expired:,} had expired"
                + ("" if expired else ", and the rest were withdrawn"),
                missing=[Missing({}, "expired", expired)] if expired else [],
            )
        return Extended(live, expired, expires)

    async def withdraw(self, steps: StepQuery, reason: str, permit: CheckRight) -> Withdrawn:
        """Nothing changes unless every site has answered. Doing it twice is safe."""
        if not (reason.strip() and len(reason) <= LONGEST_REASON and reason.isprintable()):
            raise BadRequest(f"a reason is 1 to {LONGEST_REASON} printable characters")
        found, silent = await self._look(steps, None)
        if silent:
            raise Unavailable(
                f"nothing was withdrawn, since {', '.join(silent)} cannot be asked: try again"
                " later, or name sites in the selector"
            )
        found = {name: one for name, one in found.items() if one.live or one.withdrawn}
        if not found:
            raise NotFound(f"the lake has no live {_described(steps)}")
        _check_one_is_meant(steps, found.values())
        for name in found:
            permit(name)
        done, failed = await self._ask(list(found), Amend(steps, withdrawal_reason=reason))
        if failed:
            raise Unavailable(f"{', '.join(failed)} did not confirm the withdrawal: send it again")
        sources = sorted({name for one in done.values() for name in one.sources})
        return Withdrawn(sum(one.withdrawn for one in done.values()), sources, list(done))

    async def publish(self, steps: StepQuery) -> Published:
        """A writer of the project may do so from any site. Doing it twice is safe."""
        found, silent = await self._look(steps, None)
        if silent := [name for name in silent if not self._routes.runs_format_1(name)]:
            raise Unavailable(f"nothing was published, since {', '.join(silent)} cannot be asked")
        if not found:
            raise NotFound(f"the lake has no {_described(steps)}")
        _check_one_is_meant(steps, found.values())
        if not all(one.whole for one in found.values()):
            raise BadRequest("a simulation is published whole, and the selector names only a part")
        done, failed = await self._ask(list(found), Amend(steps, publish=True))
        if failed:
            raise Unavailable(f"{', '.join(failed)} did not confirm the publication: send it again")
        return Published(sorted({name for one in done.values() for name in one.sources}), [*done])

    async def _look(
        self, steps: StepQuery, only: str | None
    ) -> tuple[dict[str, StepCounts], list[str]]:
        """What each site that holds any of the steps has, and the sites that did not answer."""
        asked = [only] if only else (steps.request and steps.request.sites)
        names = [*map(self._routes.check_site, asked or self._routes.sites)]
        found, silent = await self._ask(names, Amend(steps))
        if any(one.foreign for one in found.values()):
            raise Forbidden("only the writers of its project may change a simulation")
        return {name: one for name, one in found.items() if one.sources}, silent

    async def _ask(self, names: list[str], call: Amend) -> tuple[dict[str, StepCounts], list[str]]:
        answers = await answers_from(names, lambda name: self._routes.ask(name, call, expected=2.0))
        return answers, [name for name in dict.fromkeys(names) if name not in answers]

    async def _amend(self, call: Amend, body: memoryview) -> StepCounts:
        catalog = self._catalog
        if call.withdrawal_reason:
            await catalog.require_format(2, "withdrawing")
        view = (await catalog.sync()).narrowed(call.steps.projects)
        chosen = select(view, call.steps)
        if is_foreign(view, chosen, call.steps.projects):
            return StepCounts(foreign=True)
        if call.publish and view.has_projects:
            await catalog.propose(Publish(sorted({one.stream.source for one in chosen})))
        if call.expires:
            lengthen = [
                Lengthen(one.stream.name, first, last, call.expires)
                for one in chosen
                for first, last in ranges_of(one.readable)
            ]
            await catalog.propose(Commit([], lengthen, {}))
        if call.withdrawal_reason:
            selections = [
                FieldSelection(one.stream.name, ranges_of(one.readable), one.variables)
                for one in chosen
                if len(one.readable)
            ]
            if selections:
                await catalog.propose(
                    Withdraw(selections, call.withdrawal_reason, self._nodes.now())
                )
        found = count(catalog.view, chosen)
        found.whole = is_whole(catalog.view, chosen)
        return found


def _described(steps: StepQuery) -> str:
    if steps.name:
        return f"stream named {shorten(steps.name, 200)!r}"
    return "step that the selector names"


def _names_times(steps: StepQuery) -> bool:
    """Whether it asks for certain times. If not, it means whatever has not expired."""
    if request := steps.request:
        return bool(request.valid) or not all(axis.every for axis in request.axes.values())
    return steps.first > 1 or steps.last is not None


def _check_one_is_meant(steps: StepQuery, found: Iterable[StepCounts]) -> None:
    """Several may be changed at once only by giving every key in which they differ."""
    simulations = {name: keys for one in found for name, keys in one.keys.items()}
    if len(simulations) < 2 or not steps.request or steps.request.streams:
        return
    names = sorted({name for keys in simulations.values() for name in keys})
    values = {name: {keys.get(name, "") for keys in simulations.values()} for name in names}
    given = steps.request.keys
    if left_out := [n for n in names if len(values[n]) > 1 and canonical_key(n) not in given]:
        choices = "; ".join(f"{n}={'/'.join(sorted(values[n] - {''}))}" for n in left_out)
        raise BadRequest(
            f"the selector fits {len(simulations)} simulations. Choose among"
            f" {shorten(choices, 400)}, or give those keys as `all`"
        )
