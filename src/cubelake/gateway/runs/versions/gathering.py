"""Asks the sites which fields a selector names, and then for every version of those keys."""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass
from typing import TypeVar

from cubelake.catalog.records import Correction, NoteRivals
from cubelake.catalog.runs.apply_orders import record_for
from cubelake.errors import BadRequest, Unavailable
from cubelake.gateway.federation.routes import Routes
from cubelake.gateway.runs.amending import Target, check_names_agree, check_one_is_meant
from cubelake.gateway.runs.calls import StepQuery
from cubelake.gateway.runs.checksums import CompareLost
from cubelake.gateway.runs.spreading import relay
from cubelake.gateway.runs.versions.calls import (
    DigestFields,
    FindHoldings,
    Holding,
    Holdings,
    SelectHoldings,
    Twin,
)
from cubelake.gateway.runs.versions.table import Copy, Row, live, rows_of
from cubelake.model.field import GridSpec, Variable
from cubelake.runs.record import RunName, Versions
from cubelake.scheduling.compute_pool import Workshop
from cubelake.scheduling.tasks import all_of, answers_from
from cubelake.transport import Call

R = TypeVar("R")
DIGESTS_A_CALL = 5000


@dataclass
class Gathered:
    rows: list[Row]
    runs: list[RunName]  # the records of the named fields
    selected_at: dict[str, str]  # the marks of the sites that were asked for the selector
    found_at: dict[str, str]  # and of all that answered for its keys
    stated: list[Variable]  # The rest are as in Holdings.
    twins: list[Twin]
    rivals: list[NoteRivals]
    grids: list[tuple[str, GridSpec]]
    corrections: list[Correction]


class Gatherer:
    def __init__(self, routes: Routes, threads: Workshop) -> None:
        self._routes, self._threads = routes, threads

    @property
    def sites(self) -> Collection[str]:
        return self._routes.sites

    def sites_named(self, target: Target) -> list[str]:
        request = target.steps.request
        in_selector = [*map(self._routes.check_site, (request and request.sites) or ())]
        if not target.site:
            return in_selector
        if (site := self._routes.check_site(target.site)) not in (in_selector or [site]):
            raise BadRequest(f"`site` is {site}, which the selector's `site` leaves out")
        return [site]

    async def gather(
        self, steps: StepQuery, marks: Mapping[str, str | None], *, needs_all: bool
    ) -> Gathered:
        """Selects at the sites that `marks` has, which must answer."""
        calls = {site: SelectHoldings(steps, mark) for site, mark in marks.items()}
        named, found = await self._look(calls, needs_all)
        if await self._share_records(found):  # What a site has just learnt may have hidden some.
            named, found = await self._look(calls, needs_all)
        alive = [one for one in _all_in(named) if one.expiries]
        check_names_agree(steps, ((one.site, one.source, one.run.name) for one in alive))
        # A copy may have brought two runs together under the name that each had at its own site.
        by_origin = ((one.fields.origin.site, one.source, one.run.name) for one in alive)
        check_names_agree(steps, (one for one in by_origin if one[0] in named))
        check_one_is_meant(steps, (own.keys for own in named.values()))
        rows = await self._threads.run(_rows, _all_in(named), _all_in(found))
        await self._compare(
            [row for row in rows if len(row.copies) > 1 and row.has_several_versions]
        )
        runs = sorted({record_for(*one.run) for one in _all_in(named)})
        twins = [twin for own in found.values() for twin in own.twins]
        rivals = [note for own in named.values() for note in own.rivals]
        grids = [grid for own in named.values() for grid in own.grids]
        corrections = [one for own in named.values() for one in own.corrections]
        marks_seen = _marks_of(named), _marks_of(found)
        return Gathered(
            rows, runs, *marks_seen, _stated_in(named), twins, rivals, grids, corrections
        )

    async def ask(self, site: str, call: Call[R], seconds: float = 2.0) -> R:
        return await self._routes.ask(site, call, expected=seconds)

    async def _look(
        self, calls: Mapping[str, SelectHoldings], needs_all: bool
    ) -> tuple[dict[str, Holdings], dict[str, Holdings]]:
        named = await self.ask_all(calls)
        keys = (
            (one.run, one.fields.variables, one.fields.packed_moments) for one in _all_in(named)
        )
        find = FindHoldings(
            [*dict.fromkeys(keys)],
            {site: call.mark for site, call in calls.items()},
            _stated_in(named),
        )
        if needs_all:
            return named, await self.ask_all(dict.fromkeys(self.sites, find))
        return named, await answers_from(self.sites, lambda site: self.ask(site, find))

    async def ask_all(self, calls: Mapping[str, Call[R]]) -> dict[str, R]:
        async def ask(site: str) -> R:
            try:
                return await self.ask(site, calls[site])
            except Unavailable as error:
                raise Unavailable(
                    f"nothing was changed, since {site} cannot be asked ({error}): try again later"
                ) from error

        return dict(zip(calls, await all_of([*map(ask, calls)]), strict=True))

    async def _share_records(self, found: Mapping[str, Holdings]) -> bool:
        """Gives the sites the same records of the runs. Returns whether any had differed."""
        here, seen = self._routes.here, defaultdict[RunName, list[Versions]](list)
        for run, versions in (pair for own in found.values() for pair in own.seen):
            seen[run].append(versions)
        differing = [run for run, own in seen.items() if own.count(own[0]) < len(own)]
        others = [site for site in found if site != here]
        await all_of([relay(self.ask, differing, site, here) for site in others])
        await all_of([relay(self.ask, differing, here, site) for site in others])
        return bool(differing)

    async def _compare(self, rows: list[Row]) -> None:
        """Finds the digests of each row's versions. A lost one's step may have a checksum."""
        pairs = [(row, one) for row in rows for one in live(row.copies, "shown", "withdrawn")]
        for site, own in _batches(pairs):
            digests = await self.ask(site, DigestFields([one.places[0] for _, one in own]))
            for (row, one), digest in zip(own, digests, strict=True):
                if digest:
                    row.digests[one.version] = digest
        lost = [(row, one) for row, one in pairs if row.digests and one.version not in row.digests]
        for site, own in _batches(lost):
            tried = {one.places[0]: _likeliest_digest(row) for row, one in own}
            are_same = dict(await self.ask(site, CompareLost([*tried.items()])))
            in_step = Counter((place.stream, place.sequence) for place in tried)
            for row, one in own:
                if are_same.get(place := one.places[0]):
                    row.digests[one.version] = tried[place]
                elif place in are_same and in_step[place.stream, place.sequence] == 1:
                    row.ruled_out[one.version] = tried[place]  # Of several, any one may differ.


def _likeliest_digest(row: Row) -> bytes:
    named = (row.digests.get(one.version) for one in live(row.named, "shown"))
    return next(filter(None, (*named, *row.digests.values())))


def _rows(named: list[Holding], found: list[Holding]) -> list[Row]:
    """Bytes are compared field by field, so a row with several versions has only one variable."""
    rows = rows_of(named, found)
    return [
        own for row in rows for own in (row.by_variable() if row.has_several_versions else [row])
    ]


def _batches(pairs: Iterable[tuple[Row, Copy]]) -> list[tuple[str, list[tuple[Row, Copy]]]]:
    by_site = defaultdict(list)
    for row, one in pairs:
        by_site[one.site].append((row, one))
    return [
        (site, own[at : at + DIGESTS_A_CALL])
        for site, own in by_site.items()
        for at in range(0, len(own), DIGESTS_A_CALL)
    ]


def _all_in(answers: Mapping[str, Holdings]) -> list[Holding]:
    return [holding for own in answers.values() for holding in own.holdings]


def _stated_in(answers: Mapping[str, Holdings]) -> list[Variable]:
    return [*{one.identity: one for own in answers.values() for one in own.stated}.values()]


def _marks_of(answers: Mapping[str, Holdings]) -> dict[str, str]:
    return {site: own.mark for site, own in answers.items()}
