"""Keeps selections prepared, since analysts ask for the same keys at other places and dates.

Each part lasts until what it rests on changes. The variables last until the site gains or forgets
one, what is told of their runs until one of their streams changes, and a plan until other steps are
asked for. See journal/prepared-selections.md.
"""

from collections import Counter

import msgspec
from cachetools import LRUCache

from cubelake.catalog.view import View
from cubelake.errors import BadRequest
from cubelake.gateway.reading.packing import keep_packed
from cubelake.gateway.reading.planning.plan import Plan, Planner
from cubelake.gateway.reading.planning.prepared import Prepared
from cubelake.gateway.reading.planning.selection import Selection
from cubelake.gateway.reading.planning.undated import refuse_passing_over
from cubelake.model.moments import DAY
from cubelake.query import Request

KEPT_BYTES = 32 << 20
# About the memory of each selection, of each series and variable in it, and of each stream.
LEAST_BYTES, SERIES_BYTES, VARIABLE_BYTES, STREAM_BYTES = 8192, 600, 100, 400
KEY_GROWS = 32  # from its encoded bytes to its objects
MANY_STARTS = 256


class _Kept(msgspec.Struct):
    prepared: Prepared
    times: bytes  # of the latest request
    steps: object  # that those take, as `Planner.steps_taken` has them
    plan: Plan  # for those
    size: int


class Plans:
    """It counts in `outcomes` how many selections were `kept`, `extended` and `new`."""

    def __init__(self, site: str, most_fields: int) -> None:
        self.outcomes = Counter[str]()
        self._site, self._most_fields = site, most_fields
        self._view: View | None = None
        self._kept = LRUCache[bytes, _Kept](KEPT_BYTES, lambda kept: kept.size)
        self._of_many_starts = LRUCache[int, None](64)  # the keys that lately had them

    def joins_many_starts(self, request: Request) -> bool:
        """A guess, from earlier requests for the same keys."""
        if not (self._of_many_starts and _digest_of_keys(request) in self._of_many_starts):
            return False
        first, last = request.base_bounds()
        return last - first > MANY_STARTS // 4 * DAY

    async def plan(self, view: View, request: Request, *, listing: bool = False) -> Plan:
        """The catalog must be pinned. The caller may replace the result's members only."""
        view = view.for_listing(request) if listing else view
        refuse_passing_over(view, request)
        if view.whole is not self._view:
            self._view = view.whole
            self._kept.clear()
        keys, times = request.keys_only(), request.packed_times
        index, reader = view.index, _reader_of(view)
        kept = self._kept.get(key := msgspec.msgpack.encode((keys, listing, reader)))
        prepared = self._prepare(view, keys, kept.prepared if kept else None, listing=listing)
        if kept and kept.prepared is not prepared:
            kept = None
        if kept and kept.times == times:
            plan, past = kept.plan, kept.plan.past
        else:
            planner = Planner(view, self._site, request, self._most_fields, prepared=prepared)
            steps = planner.steps_taken()
            if sum(map(len, planner.links.values())) >= MANY_STARTS:
                self._of_many_starts[_digest_of_keys(request)] = None
            if kept and steps and steps == kept.steps:  # Its dates differ beyond this site's.
                plan, past = kept.plan, planner.past_of(kept.plan)
            else:
                plan = await planner.plan_in_turns()
                plan.site_result.series, past = keep_packed(plan.site_result.series), plan.past
                size = _size_of(plan, prepared) + KEY_GROWS * len(key) + len(times)
                if view.whole is self._view and size < KEPT_BYTES // 2:
                    self._kept[key] = _Kept(prepared, times, steps, plan, size)
        if plan.undated and request.feature is not None:
            raise BadRequest(
                f"fields such as undated={plan.undated} have a date or a step that cannot be"
                " put on the calendar, so they can only be downloaded. A list in `date` leaves"
                " them out"
            )
        result = msgspec.structs.replace(plan.site_result, cells={}, off_grid={}, reach={})
        basis = view.whole, index, reader, prepared
        return Plan(result, plan.slices, past, None, plan.sources, plan.links, basis)

    def still_holds(self, plan: Plan, view: View, request: Request) -> bool:
        """Whether planning the same request for the same reader again would give the same."""
        assert plan.basis
        whole, index, reader, prepared = plan.basis
        if whole is view.whole and index == view.index:
            return True
        refuse_passing_over(view, request)
        is_for_view = whole is view.whole and reader == _reader_of(view)
        return is_for_view and prepared.selection.is_current(view) and prepared.is_current(view)

    def _prepare(
        self, view: View, keys: Request, before: Prepared | None, *, listing: bool
    ) -> Prepared:
        if not (before and before.selection.is_current(view)):
            self.outcomes["new"] += 1
            return Prepared(view, Selection(view, keys, listing=listing))
        is_current = before.is_current(view)
        self.outcomes["kept" if is_current else "extended"] += 1
        return before if is_current else Prepared(view, before.selection)


def _digest_of_keys(request: Request) -> int:
    return hash(msgspec.msgpack.encode(request.keys))


def _reader_of(view: View) -> object:
    """All that sets it apart from other views of the same catalog."""
    hidden = sorted(view.closed), sorted(view.hidden_grid_files)
    return *hidden, view.as_of, sorted(view.later_orders), view.is_kept


def _size_of(plan: Plan, prepared: Prepared) -> int:
    result = plan.site_result
    size = LEAST_BYTES + sum(map(len, result.timelines))
    size += SERIES_BYTES * (len(result.series) + len(prepared.variables) + len(result.holes))
    size += VARIABLE_BYTES * len(prepared.selection.variables)
    for slices in plan.slices.values():
        size += slices.nbytes
    for group in prepared.groups:
        size += STREAM_BYTES * len(group.streams)
    return size
