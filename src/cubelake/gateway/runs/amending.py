"""`extend`: every site is asked what it holds, and those with any of the steps lengthen them."""

from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass

import numpy as np

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Commit, Lengthen
from cubelake.catalog.state.hiding_codes import ranges_of
from cubelake.errors import (
    BadRequest,
    Conflict,
    Forbidden,
    Incomplete,
    Missing,
    NotFound,
    Unavailable,
)
from cubelake.gateway.federation.routes import Routes
from cubelake.gateway.runs import selecting
from cubelake.gateway.runs.calls import Amend, StepCounts, StepQuery
from cubelake.model.moments import Moments
from cubelake.protocol.api import Extended
from cubelake.query.parse.spelling import canonical_key, shorten
from cubelake.query.window import time_text
from cubelake.scheduling.tasks import answers_from
from cubelake.transport.server import Handlers

# A correction may take a field's place while it is being extended, and is then extended in turn.
# A running job never stops adding steps, so the rounds must end.
EXTENSION_ROUNDS = 3
Found = dict[str, StepCounts]  # by site


@dataclass(frozen=True)
class Target:
    """What a caller wants changed."""

    steps: StepQuery
    site: str | None  # None for every site that the selector allows
    permit: Callable[[str], None]  # raises unless the caller may change that site


class Amender:
    def __init__(self, catalog: Replica, routes: Routes) -> None:
        self._catalog, self._routes = catalog, routes
        self.handlers: Handlers = {Amend: self._amend}

    async def extend(self, target: Target, expires: float) -> Extended:
        """Keeps the steps for longer wherever it can, even if it then fails for the rest."""
        steps = target.steps
        found, silent = await self._look(target)
        for name in found:
            target.permit(name)
        if not (found or silent):
            raise NotFound(f"{target.site or 'the lake'} has no {described(steps)}")
        firsts = [one.first_expiry for one in found.values() if one.first_expiry]
        if firsts and min(firsts) > expires and not silent:
            raise Conflict(
                f"nothing was extended: no step expires before {time_text(int(min(firsts)))},"
                f" which is later than {time_text(int(expires))}, and nothing shortens an expiry"
            )
        for _ in range(EXTENSION_ROUNDS):
            short = [name for name, one in found.items() if _expires_before(one, expires)]
            for name in short:
                target.permit(name)
            _, failed = await self._ask(short, Amend(steps, expires))
            silent += failed
            found, failed = await self._ask(self._answering(target, silent), Amend(steps))
            silent += failed
            if not any(_expires_before(one, expires) for one in found.values()):
                break
        live = sum(one.live for one in found.values())
        expired = _expired_everywhere(found)
        if silent:
            raise Unavailable(
                f"{live:,} steps were extended, but {', '.join(silent)} cannot be asked, and may"
                " hold more: try again later, or name a site"
            )
        if not live or (expired and _names_times(steps)):
            raise Incomplete(
                f"{live:,} steps were extended, but {expired:,} had expired"
                + ("" if expired else ", and the rest were withdrawn"),
                missing=[Missing({}, "expired", expired)] if expired else [],
            )
        return Extended(live, expired, expires)

    def _sites_meant(self, target: Target) -> list[str]:
        request = target.steps.request
        allowed = (request and request.sites) or self._routes.sites
        return [*map(self._routes.check_site, [target.site] if target.site else allowed)]

    def _answering(self, target: Target, silent: list[str]) -> list[str]:
        return [name for name in self._sites_meant(target) if name not in silent]

    async def _look(self, target: Target) -> tuple[Found, list[str]]:
        """Returns what each site that holds any of the steps has, and those that did not answer."""
        found, silent = await self._ask(self._sites_meant(target), Amend(target.steps))
        if any(one.foreign for one in found.values()):
            raise Forbidden("only the writers of its project may change a simulation")
        return {name: one for name, one in found.items() if one.sources}, silent

    async def _ask(self, names: list[str], call: Amend) -> tuple[Found, list[str]]:
        answers = await answers_from(names, lambda name: self._routes.ask(name, call, expected=2.0))
        return answers, [name for name in dict.fromkeys(names) if name not in answers]

    async def _amend(self, call: Amend, body: memoryview) -> StepCounts:
        catalog = self._catalog
        view = (await catalog.sync()).narrowed(call.steps.projects)
        chosen = selecting.select(view, call.steps)
        if selecting.is_foreign(view, chosen, call.steps.projects):
            return StepCounts(foreign=True)
        if call.expires:
            lengthen = [
                Lengthen(one.stream.name, first, last, call.expires)
                for one in chosen
                for first, last in ranges_of(one.readable)
            ]
            await catalog.propose(Commit([], lengthen, {}))
        return selecting.count(catalog.view, chosen)


def _expires_before(counts: StepCounts, when: float) -> bool:
    return counts.first_expiry is not None and counts.first_expiry < when


def _expired_everywhere(found: Found) -> int:
    """Counts the expired steps, apart from those that another site has a live copy of."""
    live = [Moments.unpack(one.live_at).sortable() for one in found.values()]
    expired = (Moments.unpack(one.expired_at).sortable() for one in found.values())
    copied = sum(int(np.isin(own, np.concatenate(live)).sum()) for own in expired)
    return sum(one.expired for one in found.values()) - copied


def described(steps: StepQuery) -> str:
    if steps.name:
        return f"stream named {shorten(steps.name, 200)!r}"
    return "step that the selector names"


def _names_times(steps: StepQuery) -> bool:
    """Whether it asks for certain times. If not, it means whatever has not expired."""
    if request := steps.request:
        return bool(request.valid) or not all(axis.every for axis in request.axes.values())
    return steps.first > 1 or steps.last is not None


def check_names_agree(steps: StepQuery, held: Iterable[tuple[str, str, str]]) -> None:
    """A writer's own name is unique only within a site, so two sites may use it for different runs.

    `held` has each site, name and default name that the selector fits.
    """
    given = [steps.name] if steps.name else (steps.request and steps.request.streams) or []
    runs = {name: defaultdict[str, set[str]](set) for name in given}
    for site, name, default_name in held:
        if name in runs:
            runs[name][site].add(default_name)
    for name, by_site in runs.items():
        if (every := set[str]().union(*by_site.values())) and every not in by_site.values():
            raise BadRequest(
                f"nothing was changed, since {' and '.join(sorted(by_site))} have different runs"
                f" under the name {shorten(name, 200)!r}. Select one by its keys or its default"
                f" name: {shorten(', '.join(sorted(every)), 400)}"
            )


def check_one_is_meant(steps: StepQuery, found: Iterable[dict[str, dict[str, str]]]) -> None:
    """Several may be changed at once only by giving every key in which they differ.

    `found` has the keys of each site's simulations, by their default names.
    """
    simulations = {name: keys for own in found for name, keys in own.items()}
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
