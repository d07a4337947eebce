"""An answer that is reduced. The sites work from one plan, which follows from the verdict.

If the verdict changes while they do, since a site or a field was lost, all start another round.
Where the same keys were asked before, the sites start on a guess at it while they are judged.
A round may take two passes: see reductions/planning/passes.py.
"""

import contextlib
import math
from dataclasses import dataclass

import msgspec
import xxhash
from msgspec.structs import replace

from cubelake import query
from cubelake.errors import BadRequest, Incomplete, Missing, Unavailable
from cubelake.gateway.coordinator.answer import Answer
from cubelake.gateway.coordinator.judging import WHOLE, Evidence, Ruling, selection_key
from cubelake.gateway.coordinator.site_stream import Outlet
from cubelake.gateway.coordinator.strays import lacks_fields
from cubelake.gateway.reading.calls import FIRST_WINDOW, Guess, ReductionInputs
from cubelake.gateway.reading.masks import Collector, pack_ranges
from cubelake.geometry import is_points
from cubelake.model.reduction import Mask, Reduction
from cubelake.protocol.answer import (
    Basis,
    End,
    Partials,
    SiteResult,
    frame_head,
)
from cubelake.protocol.api import Cost
from cubelake.protocol.snapshot import is_unheard
from cubelake.query.completeness.gaps import UNREACHABLE
from cubelake.query.completeness.runs import untold
from cubelake.query.limits import MAX_UNFINISHED, check_limit
from cubelake.reductions import wire
from cubelake.reductions.cascade import Cascade, side_by_side
from cubelake.reductions.planning.dates import for_days_wanted
from cubelake.reductions.planning.flows import anomaly_at_sites, has_running_values
from cubelake.reductions.planning.kept import pack_basis, plan_from, planning_size
from cubelake.reductions.planning.passes import may_take_two_passes, passes_of, with_cheaper_passes
from cubelake.reductions.planning.portions import Work, flows_of
from cubelake.reductions.planning.shortfalls import incomplete_results, uncovered_regions
from cubelake.reductions.planning.twins import twin_grids
from cubelake.scheduling.tasks import all_of

ROUNDS = 8
RESTARTS = 3  # of the whole answer, for a mask that has moved since its snapshot


@dataclass(frozen=True, slots=True)
class _Round:
    basis: Basis
    packed_basis: bytes
    missing: list[Missing]
    batches: list[
        tuple[dict[str, int], ...]
    ]  # for each band: of its means and its results, by site
    answer_bytes: dict[str, int]


class _Reworded(Exception):
    def __init__(self, request: query.Request) -> None:
        self.request = request


class ReducedAnswer(Answer):
    _key: int
    _round: _Round
    _masks: dict[str, bytes]
    _mask_marks: dict[str, str]  # of the sites that only its masks were read at
    _mask_ends: list[End]
    _masks_at: dict[str, str] | None = None  # the marks of the fields, when the masks were read
    _settled = False  # on what the request's dates mean
    _has_opened = False  # so that only its masks can still be refused

    async def open(self) -> None:
        request = self._order.request
        assert request.reduce
        if request.reduce.blended:
            self._order = replace(self._order, request=_blending(request, at_sites=True))
        for _ in range(0 if request.as_of else RESTARTS):
            try:
                return await self._open_with_masks()
            except Incomplete as error:
                if not (self._has_opened and any(map(_has_gone, error.missing))):
                    raise
        return await self._open_with_masks()

    async def _open_with_masks(self) -> None:
        self._has_opened = False
        try:
            await self._open_with_guess()
        except _Reworded as reworded:
            self.close()
            self._order = replace(self._order, request=reworded.request)
            await self._open_with_guess()
        self._masks, self._mask_marks, self._mask_ends = {}, {}, []
        self._has_opened = True
        try:
            await self._read_masks()
        except BaseException:
            self.close()
            raise

    def cost(self) -> Cost:
        for name, stream in self._sites.in_order().items():
            labels = len(frame_head(stream.site_result))
            stream.opened.cost.answer_bytes = self._round.answer_bytes[name] + labels
        return super().cost()

    def marks(self) -> dict[str, str]:
        unread = {name: own for name, own in self._mask_marks.items() if not self._sites.get(name)}
        return super().marks() | unread

    def end(self) -> End:
        end = super().end()
        for own in self._mask_ends:
            end.missing = end.missing + [one for one in own.missing if one not in end.missing]
            end.unheard = list(dict.fromkeys(end.unheard + own.unheard))
            end.filled_in = sorted({*end.filled_in, *own.filled_in})
        return end

    def whole(self) -> None:
        return None

    async def _open_with_guess(self) -> None:
        request = self._order.request
        stages = msgspec.msgpack.encode(request.reduce)
        self._key = xxhash.xxh3_64_intdigest(
            selection_key(request, ()) + request.packed_times + stages
        )
        if self._order.want == "values":
            guess = self._admission.guesses.get(self._key) or await self._guess_from_keys()
            self._order = replace(self._order, guess=guess)
        await super().open()

    async def _guess_from_keys(self) -> Guess | None:
        """For stages that are new, on keys that are not."""
        request = self._order.request
        assert request.reduce
        results = self._judge.last_whole(request, self._order.projects)
        if not results or _mask_of(request.reduce) or anomaly_at_sites(request.reduce) is not None:
            return None
        packed = await self._threads.run(lambda: pack_basis(_basis(request, results, WHOLE)))
        return Guess(ReductionInputs(packed), dict.fromkeys(self._names, FIRST_WINDOW))

    async def _amend(self, ruling: Ruling, evidence: Evidence) -> Ruling:
        ruling = await super()._amend(ruling, evidence)
        try:
            return await self._with_plan(ruling, evidence)
        except BadRequest as error:  # What the statistic lacks may lie at a silent site.
            if any(one.reason == UNREACHABLE and one.count for one in ruling.missing):
                raise query.incomplete(ruling.missing, [f"Without them, {error}."]) from error
            raise

    async def _with_plan(self, ruling: Ruling, evidence: Evidence) -> Ruling:
        request = self._order.request
        basis = _basis(request, evidence.site_results, ruling)
        settled, self._settled = self._settled, True
        packed = await self._threads.run(_checked_and_packed, request, basis, settled)
        is_certain = not (ruling.missing or _mask_of(basis.reduction) or may_take_two_passes(basis))
        if self._place and is_certain and not settled:
            for stream in self._sites.in_order().values():
                stream.start_early(ReductionInputs(packed))
        size = planning_size(basis.reduction, basis.site_results)
        facts = request, basis, packed
        self._round = await self._threads.run_here(size, math.inf, _plan_round, *facts)
        return replace(ruling, missing=ruling.missing + self._round.missing)

    async def _relay_streams(self, outlet: Outlet) -> None:
        for _ in range(ROUNDS):
            await self._settle()
            if await self._relay_round(outlet):
                return
        raise Unavailable("sites or fields kept being lost during the reduction")

    async def _relay_round(self, outlet: Outlet) -> bool:
        """Returns whether the verdict has held."""
        before, streams = (self._ruled_on, self._breaks.total()), self._sites.in_order()
        await self._read_masks()
        own = self._round

        async def draw(inputs: ReductionInputs, batches: dict[str, int], into: Outlet) -> bool:
            for name, stream in streams.items():
                stream.start_round(inputs, batches[name])
            await all_of([self._draw_stream(stream, into) for stream in streams.values()])
            return (self._evidence(), self._breaks.total()) == before

        first = ReductionInputs(own.packed_basis, dict(self._masks))
        with contextlib.suppress(ValueError):  # It is too large to keep.
            self._admission.guesses[self._key] = Guess(first, own.batches[0][not own.basis.bands])
        for stream in streams.values():
            stream.announce(outlet)
        outlet.write([frame_head(own.basis)])
        for band, (of_means, of_results) in enumerate(own.batches):
            inputs = msgspec.structs.replace(first, band=band)
            if own.basis.bands:
                if not await draw(inputs, of_means, sums := Collector()):
                    return False
                means = await self._threads.run(_merged_means, own.packed_basis, sums)
                inputs = msgspec.structs.replace(inputs, means=means)
            if not await draw(inputs, of_results, outlet):
                return False
        return True

    async def _read_masks(self) -> None:
        basis = self._round.basis
        if mask := _mask_of(basis.reduction):
            masks, ends = self._masks, self._mask_ends
            if self._masks_at != (marks := self._marks_of_fields()):  # A site was read anew.
                self._masks, self._mask_ends, self._masks_at = {}, [], marks
            for grid in dict.fromkeys(
                grid for result in basis.site_results for grid in result.reach
            ):
                try:
                    if grid not in self._masks:
                        self._masks[grid] = await self._read_mask(mask, grid)
                except Incomplete as error:  # A call keeps its mask through a move or an expiry.
                    if grid not in masks or not all(map(_has_gone, error.missing)):
                        raise
                    self._masks[grid], self._mask_ends = masks[grid], ends

    def _marks_of_fields(self) -> dict[str, str]:
        asked = set(self._names).difference(self._sites.passed_over)
        return {name: mark for name, mark in super().marks().items() if name in asked and mark}

    async def _read_mask(self, mask: Mask, grid: str) -> bytes:
        """At the answer's snapshot. A first reading may have to add the other sites to that."""
        request = query.parse_request(mask.selector | {"gridspec": grid})
        request.as_of = then = self._order.request.as_of
        if then and self._order.request.sites:  # A site that it did not ask was not silent.
            heard = {name: mark for name, mark in then.items() if not is_unheard(mark)}
            request.as_of = heard or then
        own = self._marks_of_fields()
        if not (then or self._sites.unheard()) and own.keys() >= set(self._routes.sites):
            request.as_of = own
        request, message, marks = await self._first_mask_message(request)
        if not (request.as_of or marks.items() >= (fixed := self._mask_marks | own).items()):
            request = msgspec.structs.replace(request, as_of=marks | fixed)
            message, marks = await self._mask_message(request)
        self._mask_marks = {
            name: marks[name] for name in marks if name not in own
        } | self._mask_marks
        return await self._threads.run(pack_ranges, message, mask)

    async def _first_mask_message(
        self, request: query.Request
    ) -> tuple[query.Request, bytes, dict[str, str]]:
        """A mask may lie at any site, but a silent one that `site` leaves out does not count."""
        try:
            message, marks = await self._mask_message(request)
        except Incomplete as error:
            if not (narrower := self._without_silent_sites(request, error.missing)):
                raise
            try:
                return narrower, *await self._mask_message(narrower)
            except (BadRequest, Incomplete):
                raise error from None
        if narrower := self._without_silent_sites(request, self._mask_ends[-1].missing):
            self._mask_ends.pop()
            return narrower, *await self._mask_message(narrower)
        return request, message, marks

    def _without_silent_sites(
        self, mask: query.Request, missing: list[Missing]
    ) -> query.Request | None:
        places = (one.site or "" for one in missing if one.reason == UNREACHABLE)
        silent = {name for own in places for name in own.split("/")}.difference(self._names)
        sites = [name for name in self._routes.sites if name not in silent]
        if mask.sites or not self._order.request.sites or len(sites) == len(self._routes.sites):
            return None
        return msgspec.structs.replace(mask, sites=sites)

    async def _mask_message(self, request: query.Request) -> tuple[bytes, dict[str, str]]:
        """Also returns the snapshot that it was read at."""
        order = replace(
            self._order, request=request, want="messages", guess=None, size="small", keeping=None
        )
        answer, outlet = Answer(self._shared, order), Collector()
        await answer.open()
        with contextlib.closing(answer):
            _check_is_one_field(answer)
            await answer.relay(outlet)
            _check_is_one_field(answer)
            self._mask_ends.append(answer.end())
            return outlet.last_message(), answer.marks()


def _check_is_one_field(mask: Answer) -> None:
    """A partial answer may doubt that its mask is the only one, but cannot go without it."""
    fields, missing = sum(len(own.rows) for own in mask.deliveries()), mask.end().missing
    if missing and (not fields or any(one.count or one.reason != UNREACHABLE for one in missing)):
        raise query.incomplete(missing, ["Even a partial answer needs its mask."])
    if fields != 1:
        raise BadRequest(f"reduce: a mask is one field, and its keys name {fields:,}")


def _has_gone(missing: Missing) -> bool:
    return missing.reason == "expired"


def _mask_of(reduction: Reduction) -> Mask | None:
    return reduction.area.mask if reduction.area else None


def _basis(request: query.Request, results: list[SiteResult], ruling: Ruling) -> Basis:
    assert request.reduce and request.feature
    bare = [msgspec.structs.replace(untold(own), cells={}, alternatives={}) for own in results]
    points = is_points(request.feature) and not request.interpolation
    facts = ruling.omitted, ruling.last_known, lacks_fields(ruling.missing)
    return Basis(request.reduce, points, bare, *facts, twin_grids(results))


def _checked_and_packed(request: query.Request, basis: Basis, settled: bool) -> bytes:
    reworded = None if settled else for_days_wanted(request, basis)
    if basis.reduction.at_sites and not _sites_can_blend(basis):
        if settled:
            raise Unavailable("other fields joined the reduction while it ran")
        reworded = _blending(reworded or request, at_sites=False)
    if reworded:
        raise _Reworded(reworded)
    return pack_basis(basis)


def _blending(request: query.Request, *, at_sites: bool) -> query.Request:
    assert request.reduce
    reduction = msgspec.structs.replace(request.reduce, at_sites=at_sites)
    return msgspec.structs.replace(request, reduce=reduction)


def _sites_can_blend(basis: Basis) -> bool:
    """Of a finer grid, the cells are less to send. Running totals are subtracted cell by cell."""
    if not all(own.regions for result in basis.site_results for own in result.reach.values()):
        return False
    return not has_running_values(basis)


def _plan_round(request: query.Request, basis: Basis, packed: bytes) -> _Round:
    if (basis := with_cheaper_passes(basis)).bands:
        packed = pack_basis(basis)
    plan = plan_from(packed)
    names = getattr(request.feature, "regions", None)
    missing = [*incomplete_results(plan), *uncovered_regions(plan, basis, names)]
    passes = passes_of(plan, basis)
    results = [one.of_results for one in passes]
    unfinished = sum(work.unfinished_bytes for own in results for work in own.values())
    check_limit(unfinished, MAX_UNFINISHED, "bytes of partial results to bring together from sites")
    answer_bytes = {site: sum(own[site].answer_bytes for own in results) for site in results[0]}
    batches = [tuple(map(_batch_counts, one)) for one in passes]
    return _Round(basis, packed, missing, batches, answer_bytes)


def _batch_counts(work: dict[str, Work]) -> dict[str, int]:
    return {site: len(own.batches) for site, own in work.items()}


def _merged_means(packed_basis: bytes, sums: Collector) -> dict[int, bytes]:
    """By flow, from all the sites' partial results."""
    flows, cascades = flows_of(plan_from(packed_basis), of_means=True), dict[int, Cascade]()
    for frame, body in sums.frames():
        assert isinstance(frame, Partials)
        cascade = cascades.setdefault(frame.flow, Cascade(flows[frame.flow].program))
        cascade.ground = wire.unpack_ground(frame.ground) if frame.ground else cascade.ground
        for partial in wire.decode(frame.heads, body):
            cascade.add(partial)
    return {flow: wire.pack_means(side_by_side(own.drain())) for flow, own in cascades.items()}
