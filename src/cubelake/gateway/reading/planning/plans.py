"""Plans that are used again, since analysts ask for the same fields at one place after another."""

from dataclasses import dataclass

import msgspec
from cachetools import TTLCache

from cubelake.catalog.view import View
from cubelake.errors import BadRequest
from cubelake.gateway.reading.packing import keep_packed
from cubelake.gateway.reading.planning.plan import Plan, Planner
from cubelake.gateway.reading.planning.undated import refuse_passing_over
from cubelake.query import Request
from cubelake.runtime import runtime

KEPT_BYTES = 32 << 20
KEPT_FOR = 300.0  # seconds after its last use. Most are used once, and would pile up for hours.
SERIES_BYTES, LEAST_BYTES = 200, 4096


def selection_key(request: Request) -> bytes:
    """Equal for requests that differ only in their feature and their stages."""
    keys = msgspec.structs.replace(request, feature=None, reduce=None)
    return msgspec.msgpack.encode((keys, request.infers_times))


class Sources:
    """The version of all that a plan reads of the catalog. It is compared mostly by identity."""

    def __init__(self, view: View, variables: list[int]) -> None:
        self._variables = variables
        self._index = view.index
        self._version = view.version_of(variables)

    def are_unchanged(self, view: View) -> bool:
        if view.index != self._index:
            if self._version != view.version_of(self._variables):
                return False
            self._index = view.index
        return True

    def __len__(self) -> int:
        return len(self._variables)


@dataclass(slots=True)
class _Kept:
    plan: Plan
    sources: Sources
    size: int


class Plans:
    def __init__(self, site: str, most_fields: int) -> None:
        self._site, self._most_fields = site, most_fields
        self._view: View | None = None
        self._kept: TTLCache[bytes, _Kept] = TTLCache(
            KEPT_BYTES, KEPT_FOR, lambda: runtime().monotonic(), lambda kept: kept.size
        )

    async def plan(self, view: View, request: Request, *, listing: bool = False) -> Plan:
        """The catalog must be pinned. The caller may replace the result's members only."""
        refuse_passing_over(view, request)
        if view.whole is not self._view:
            self._view = view.whole
            self._kept.clear()
        key = selection_key(request) + bytes([listing]) + " ".join(sorted(view.closed)).encode()
        if view.as_of is not None:
            key += msgspec.msgpack.encode((view.as_of, sorted(view.later_orders)))
        kept = self._kept.get(key)
        if not (kept and kept.sources.are_unchanged(view)):
            planner = Planner(view, self._site, request, self._most_fields, listing=listing)
            sources = Sources(view, planner.variables)
            plan = await planner.plan_in_turns()
            plan.site_result.series = keep_packed(plan.site_result.series)
            size = sum(slices.nbytes for slices in plan.slices.values()) + len(key) + LEAST_BYTES
            size += sum(map(len, plan.site_result.timelines))
            kept = _Kept(
                plan, sources, size + SERIES_BYTES * (len(plan.site_result.series) + len(sources))
            )
        if view.whole is self._view and kept.size < KEPT_BYTES // 4:
            self._kept[key] = kept
        if kept.plan.undated and request.feature is not None:
            raise BadRequest(
                f"fields such as undated={kept.plan.undated} have a date or a step that cannot be"
                " put on the calendar, so they can only be downloaded. A list in `date` leaves"
                " them out"
            )
        return Plan(
            msgspec.structs.replace(kept.plan.site_result, cells={}, off_grid={}, reach={}),
            kept.plan.slices,
            kept.plan.past,
        )
