"""Makes a short run seal in every way that a site does in its life, and counts each way."""

from collections import Counter
from collections.abc import Callable
from typing import Any

from checks.simulation.machine.scheduler import world
from cubelake.catalog.log.replica import Replica
from cubelake.gateway.upkeep.sealing import job as jobs
from cubelake.gateway.upkeep.sealing import plan
from cubelake.gateway.upkeep.sealing.sealer import Sealer
from cubelake.kernel.layers import LAYER_ROWS


def vary_sealing(cubes_from: float) -> Counter[str]:
    """Until that time, sites seal records, as they do before an upgrade.

    Returns a count that grows with each stripe. The nodes' own counters end at each restart.
    """
    made, seals_cubes = Counter[str](), vars(Sealer)["_cubes"].fget
    run: Callable[..., Any] = jobs.run

    async def run_and_count(catalog: Replica, *rest: Any) -> Any:
        way = _way(catalog, next(one for one in rest if isinstance(one, jobs.SealJob)))
        replaced = await run(catalog, *rest)
        made.update([way] if replaced is not None else [])
        return replaced

    vars(plan)["DEEP_STEPS"] = 3 * LAYER_ROWS  # Or a series would merge only long after its end.
    vars(jobs)["run"] = run_and_count
    cubes = property(lambda sealer: world.now >= cubes_from and seals_cubes(sealer))
    Sealer._cubes = cubes  # type: ignore[method-assign, assignment]
    return made


def _way(catalog: Replica, job: jobs.SealJob) -> str:
    volumes = catalog.view.volumes
    olds = {volumes[number].sealed_in for number in job.volumes if number in volumes}
    stripes = [stripe for old in olds if old in volumes and (stripe := volumes[old].stripe)]
    if job.by_copying:
        return "merged by copying" if len(stripes) > 1 else "copied"
    if job.cubes and not all(stripe.cubes for stripe in stripes):
        return "rewritten as cubes"
    return "sealed again" if stripes else "sealed"
