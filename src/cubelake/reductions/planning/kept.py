"""Plans that are used again. A plan follows from the fields and the stages, not from the place."""

import math
import threading

import msgspec
from cachetools import LRUCache, cached

from cubelake.model.reduction import Reduction
from cubelake.protocol.answer import (
    Basis,
    SiteResult,
)
from cubelake.query.completeness.runs import untold
from cubelake.reductions.planning.flows import ReductionPlan, make_plan
from cubelake.scheduling.effort import Size

KEPT_FIELDS = 500_000  # Each takes about 150 bytes.
LARGE_PLAN = 1_000_000  # fields, counted once for each window
A_SERIES, A_PLAN = 20, 1000  # take as much memory as so many fields
_decode = msgspec.msgpack.Decoder(Basis).decode


def plan_reduction(basis: Basis) -> ReductionPlan:
    """Raises BadRequest if the stages make no sense for these fields. Do not change the plan."""
    return plan_from(pack_basis(basis))


def planning_size(reduction: Reduction, results: list[SiteResult]) -> Size:
    """A plan may list a field once for each window that holds it. Large ones are made in turn."""
    fields = sum(sum(result.rows.values()) for result in results)
    copies = math.prod(stage.window or 1 for stage in reduction.stages)
    return "large" if copies > 1 and fields * copies > LARGE_PLAN else "small"


def pack_basis(basis: Basis) -> bytes:
    bare = list(map(_anywhere, basis.site_results))
    return msgspec.msgpack.encode(msgspec.structs.replace(basis, site_results=bare))


def is_among(result: SiteResult, packed_basis: bytes) -> bool:
    return msgspec.msgpack.encode(_anywhere(untold(result))) in packed_basis


def _anywhere(result: SiteResult) -> SiteResult:
    return msgspec.structs.replace(result, cells={}, reach={}, alternatives={}, whole_bytes=0)


def _size(plan: ReductionPlan) -> int:
    return A_PLAN + sum(len(own.leaves) + A_SERIES * len(own.inputs) for own in plan.distributed)


@cached(LRUCache(KEPT_FIELDS, _size), condition=threading.Condition())
def plan_from(packed_basis: bytes) -> ReductionPlan:
    return make_plan(_decode(packed_basis))
