"""`extend`, `withdraw`, `reinstate` and `publish`: every site is first asked what it holds.

An extension is then sent to the sites that hold any. The others become facts in the simulation's
record, which reach every site in the end, whatever is cut off meanwhile.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Container, Iterable
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from cubelake.catalog.eras import Mark
from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import AddFacts, Commit, Lengthen
from cubelake.catalog.state.veils import ranges_of
from cubelake.config import Settings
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
from cubelake.gateway.simulations import selecting
from cubelake.gateway.simulations.calls import Amend, Purpose, StepCounts, StepQuery, not_upgraded
from cubelake.gateway.simulations.reinstating import VersionChooser
from cubelake.gateway.simulations.spreading import Spreader
from cubelake.membership.nodes import Nodes
from cubelake.model.moments import Moments
from cubelake.protocol.api import Extended, Published, Reinstated, Withdrawal, Withdrawn
from cubelake.protocol.snapshot import parse_snapshot, snapshot_text
from cubelake.query.parse.spelling import canonical_key, shorten
from cubelake.query.window import time_text
from cubelake.simulations import doubt, record
from cubelake.simulations.copies import Copies
from cubelake.simulations.record import RunName, RunRecord
from cubelake.transport.server import Handlers

LONGEST_REASON = 500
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
    def __init__(
        self,
        catalog: Replica,
        nodes: Nodes,
        routes: Routes,
        spreader: Spreader,
        versions: VersionChooser,
        settings: Settings,
    ) -> None:
        self._catalog, self._nodes, self._routes = catalog, nodes, routes
        self._spreader, self._versions, self._settings = spreader, versions, settings
        self.handlers: Handlers = {Amend: self._amend}

    async def extend(self, target: Target, expires: float) -> Extended:
        """Keeps the steps for longer wherever it can, even if it then fails for the rest."""
        steps = target.steps
        found, silent = await self._look(target, None)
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

    async def withdraw(self, target: Target, asked: Withdrawal) -> Withdrawn:
        """Nothing changes unless every site has answered. Doing it twice is safe."""
        reason = asked.reason
        if not (reason.strip() and len(reason) <= LONGEST_REASON and reason.isprintable()):
            raise BadRequest(f"a reason is 1 to {LONGEST_REASON} printable characters")
        found, _ = await self._find(target, "free" if asked.free else "withdraw", asked.as_of)
        free_at = self._nodes.now() + self._settings.keep_aside if asked.free else None
        if not asked.dry_run:
            blank = record.Withdrawal("withdrawn", "", "", (), reason, free_at or 0.0)
            sites = await self._sites_for_copies(target, asked.free)
            await self._record(self._orders(found, blank, sites), found)
        return Withdrawn(
            sum(one.meant for one in found.values()),
            _sources(found),
            list(found),
            [hidden for one in found.values() for hidden in one.changes],
            _snapshot(found),
            free_at,
        )

    async def reinstate(self, target: Target, dry_run: bool, as_of: str | None) -> Reinstated:
        found, looked = await self._find(target, "reinstate", as_of)
        if not dry_run:
            blank = record.Withdrawal("reinstated", "", "", ())
            await self._record(self._orders(found, blank), found)
        changes = [shown for one in found.values() for shown in one.changes]
        steps = sum(shown.steps for shown in changes)
        return Reinstated(steps, _sources(found), list(found), changes, _snapshot(looked))

    async def publish(self, target: Target) -> Published:
        """A writer of the project may do so from any site. Doing it twice is safe."""
        found, _ = await self._find(target, "publish", None)
        if not all(one.whole for one in found.values()):
            raise BadRequest("a simulation is published whole, and the selector names only a part")
        names: defaultdict[RunName, set[str]] = defaultdict(set)
        for run, name in (pair for one in found.values() for pair in one.private):
            names[run].add(name)
        if any(doubt.is_stand_in(run.project) for run in names):
            raise Unavailable("nothing was published, since its project is not known yet")
        facts = [RunRecord(run, published=frozenset(own)) for run, own in names.items()]
        await self._record(facts, found)
        return Published(_sources(found), list(found))

    async def _find(
        self, target: Target, purpose: Purpose, as_of: str | None
    ) -> tuple[Found, Found]:
        """Returns what each site has of the steps, without and with those where they are gone.

        Raises unless all answer, and any has some.
        """
        await self._catalog.require_format(3, f"to {purpose}, the site")
        looked, silent = await self._look(target, purpose, parse_snapshot(as_of) if as_of else None)
        if silent:
            raise Unavailable(
                f"nothing was changed, since {', '.join(silent)} cannot be asked: try again later,"
                " or name a `site`"
            )
        found = {name: one for name, one in looked.items() if one.meant or purpose == "publish"}
        are_replaced = purpose == "reinstate" and any(one.unexpired for one in looked.values())
        if not (found or are_replaced):
            live = "" if purpose == "publish" else "live "
            raise NotFound(f"{target.site or 'the lake'} has no {live}{described(target.steps)}")
        check_one_is_meant(target.steps, (one.keys for one in found.values()))
        for name in found if purpose != "publish" else ():
            target.permit(name)
        return found, looked

    def _sites_meant(self, target: Target) -> list[str]:
        request = target.steps.request
        allowed = (request and request.sites) or self._routes.sites
        return [*map(self._routes.check_site, [target.site] if target.site else allowed)]

    def _answering(self, target: Target, silent: list[str]) -> list[str]:
        return [name for name in self._sites_meant(target) if name not in silent]

    async def _sites_for_copies(self, target: Target, frees: bool) -> tuple[str, ...]:
        """A site that the caller may not change must have none of the steps, even since `as_of`."""
        names, barred = self._sites_meant(target), {}
        for name in names:
            try:
                target.permit(name)
            except Forbidden as error:
                barred[name] = error
        found, silent = await self._ask(list(barred), Amend(target.steps))
        if holders := [
            name for name, one in found.items() if one.live or (frees and one.withdrawn)
        ]:
            raise barred[holders[0]]
        return tuple(name for name in names if name not in silent)

    def _orders(
        self, found: Found, blank: record.Withdrawal, sites: tuple[str, ...] = ()
    ) -> list[RunRecord]:
        """The orders also hold for copies that are on their way to `sites`."""
        orders, marks = defaultdict(list), tuple((site, one.mark) for site, one in found.items())
        for site, one in found.items():
            for (run, fields), keys in zip(one.fields, one.keys_meant, strict=True):
                blank = replace(blank, copies=Copies(keys, marks, sites) if sites[1:] else None)
                order = replace(blank, site=site, mark=one.mark, fields=fields)
                orders[run].append(order)
        here = self._nodes.site
        return [RunRecord(run, withdrawals={here: tuple(own)}) for run, own in orders.items()]

    async def _record(self, facts: list[RunRecord], holders: Container[str]) -> None:
        here, now = self._nodes.site, self._nodes.now()
        await asyncio.gather(*[self._catalog.propose(AddFacts(one, here, now)) for one in facts])
        untold = await self._spreader.spread([one.run for one in facts]) if facts else []
        if failed := [site for site in untold if site in holders]:
            raise Unavailable(
                f"the change is recorded, but {', '.join(failed)} did not confirm it. It takes"
                " effect there once the site can be reached"
            )

    async def _look(
        self, target: Target, purpose: Purpose | None, marks: dict[str, str] | None = None
    ) -> tuple[Found, list[str]]:
        """Returns what each site that holds any of the steps has, and those that did not answer."""
        steps = target.steps
        names = [name for name in self._sites_meant(target) if marks is None or name in marks]
        call = Amend(steps, purpose=purpose, marks=marks or {})
        call.sites = names if purpose == "reinstate" else []
        found, silent = await self._ask(names, call)
        if purpose and (older := await self._older_among(silent, steps)):
            names = [name for name in names if name not in older]
            found, silent = await self._ask(names, replace(call, sites=call.sites and names))
        if any(one.foreign for one in found.values()):
            raise Forbidden("only the writers of its project may change a simulation")
        return {name: one for name, one in found.items() if one.sources}, silent

    async def _older_among(self, names: list[str], steps: StepQuery) -> list[str]:
        """Returns the sites of format 2, which take no orders. Raises if any has the steps."""
        counted, _ = await self._ask(names, Amend(steps))
        older = {name: one for name, one in counted.items() if one.format < 3}
        if holders := [name for name, one in older.items() if one.live or one.withdrawn]:
            raise not_upgraded(holders)
        return list(older)

    async def _ask(self, names: list[str], call: Amend) -> tuple[Found, list[str]]:
        answers = await answers_from(names, lambda name: self._routes.ask(name, call, expected=2.0))
        return answers, [name for name in dict.fromkeys(names) if name not in answers]

    async def _amend(self, call: Amend, body: memoryview) -> StepCounts:
        catalog = self._catalog
        if call.withdrawal_reason or call.publish:
            raise Unavailable("this change must come through a gateway that has been upgraded")
        view = (await catalog.sync()).narrowed(call.steps.projects)
        chosen = selecting.select(view, call.steps, hidden=call.purpose in ("free", "reinstate"))
        if selecting.is_foreign(view, chosen, call.steps.projects):
            return StepCounts(foreign=True)
        if call.expires:
            lengthen = [
                Lengthen(one.stream.name, first, last, call.expires)
                for one in chosen
                for first, last in ranges_of(one.readable)
            ]
            await catalog.propose(Commit([], lengthen, {}))
        if not call.purpose:
            return selecting.count(catalog.view, chosen)
        await catalog.require_format(3, f"to {call.purpose}, the site")
        mark = Mark.parse(call.marks[self._nodes.site]) if call.marks else view.mark()
        if not view.has_passed(mark):
            raise Conflict(f"{self._nodes.site} has no such snapshot")
        chosen = selecting.saved_by(chosen, mark)
        fields = selecting.fields_for(view, chosen, call.purpose, mark)
        if call.purpose == "reinstate":
            fields = await self._versions.unrivalled(fields, call.sites)
        return selecting.describe(view, chosen, fields, call.purpose, mark, self._nodes.site)


def _expires_before(counts: StepCounts, when: float) -> bool:
    return counts.first_expiry is not None and counts.first_expiry < when


def _expired_everywhere(found: Found) -> int:
    """Counts the expired steps, apart from those that another site has a live copy of."""
    live = [Moments.unpack(one.live_at).sortable() for one in found.values()]
    expired = (Moments.unpack(one.expired_at).sortable() for one in found.values())
    copied = sum(int(np.isin(own, np.concatenate(live)).sum()) for own in expired)
    return sum(one.expired for one in found.values()) - copied


def _sources(found: Found) -> list[str]:
    return sorted({name for one in found.values() for name in one.sources})


def _snapshot(found: Found) -> str:
    return snapshot_text({site: one.mark for site, one in found.items()})


def described(steps: StepQuery) -> str:
    if steps.name:
        return f"stream named {shorten(steps.name, 200)!r}"
    return "step that the selector names"


def _names_times(steps: StepQuery) -> bool:
    """Whether it asks for certain times. If not, it means whatever has not expired."""
    if request := steps.request:
        return bool(request.valid) or not all(axis.every for axis in request.axes.values())
    return steps.first > 1 or steps.last is not None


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
