"""Ingest with a durable acknowledgement a step, then a point read back from what it saved."""

import itertools
import time
from concurrent.futures import Executor, ThreadPoolExecutor

import msgspec
import numpy as np

from cubelake.bench.driving import machine
from cubelake.bench.driving.simulation import FIRST_STEP, STEP_PARAMS, ModelRun, write_step
from cubelake.bench.driving.target import Target, process_pool
from cubelake.bench.figures.records import Measurement, Usage
from cubelake.bench.figures.summary import Waits, commonest_causes, waits_of
from cubelake.client import Lake
from cubelake.errors import TooLarge
from cubelake.grib import decode

MOST_BYTES = 16 << 30  # all the fields are made before the clock starts, and held in memory
POINT = {"type": "timeseries", "points": [[48.86, 2.35]]}
Steps = list[list[bytes]]


class Workload(msgspec.Struct, frozen=True):
    nside: int
    steps: int  # of each writer
    fields_per_step: int
    writers: int = 1


class ReadBack(msgspec.Struct):
    seconds: float
    read_bytes_per_field: float
    exact: bool


class IngestReport(msgspec.Struct):
    workload: Workload
    site: str
    copies: int | None  # this and the storage are known only for a local cluster
    fields: int
    bytes: int
    seconds: float
    acknowledgements: Waits
    causes: dict[str, int]
    stored_per_byte: float | None
    usage: Usage
    point: ReadBack | None  # None if a step was not saved


def time_ingest(
    target: Target, site: str | None, workload: Workload, *, processes: int, settle: float
) -> IngestReport:
    """Storage is measured `settle` seconds after the last step, so derived copies count."""
    fields = workload.writers * workload.steps * workload.fields_per_step
    if fields * 24 * workload.nside**2 > MOST_BYTES:
        raise TooLarge(f"these fields could take more than {MOST_BYTES >> 30} GiB of memory")
    params = STEP_PARAMS[: workload.fields_per_step]
    simulations = [ModelRun(workload.nside, params) for _ in range(workload.writers)]
    lakes, cluster = [target.connect(site) for _ in simulations], target.cluster()
    with process_pool(processes) as pool:
        outputs = [_run_ahead(simulation, workload.steps, pool) for simulation in simulations]
    size = sum(len(message) for steps in outputs for step in steps for message in step)

    before = machine.stored_bytes(cluster) if cluster else 0
    with machine.Meter(cluster) as meter, ThreadPoolExecutor(len(lakes)) as threads:
        began, cpu_before = time.perf_counter(), time.process_time()
        records = list(itertools.chain(*threads.map(_write, lakes, outputs)))
        seconds, client_seconds = time.perf_counter() - began, time.process_time() - cpu_before
    time.sleep(settle)
    waits = waits_of(records)
    return IngestReport(
        workload=workload,
        site=lakes[0].site,
        copies=cluster.config.sites[lakes[0].site].copies if cluster else None,
        fields=fields,
        bytes=size,
        seconds=seconds,
        acknowledgements=waits,
        causes=commonest_causes(records),
        stored_per_byte=(machine.stored_bytes(cluster) - before) / size if cluster else None,
        usage=meter.usage(client_seconds),
        point=None if waits.misses else _read_back(lakes[0], simulations[0], outputs[0]),
    )


def _run_ahead(simulation: ModelRun, steps: int, pool: Executor) -> Steps:
    numbers, params = zip(*itertools.product(range(steps), simulation.params), strict=True)
    messages = pool.map(simulation.field, numbers, params, chunksize=1 + steps // 16)
    return [list(itertools.islice(messages, len(simulation.params))) for _ in range(steps)]


def _write(lake: Lake, steps: Steps) -> list[Measurement]:
    records = []
    for messages in steps:
        records.append(write_step(lake, messages, "1h", time.time()))
        if records[-1].outcome != "ok":
            break
    return records


def _read_back(lake: Lake, simulation: ModelRun, steps: Steps) -> ReadBack:
    request = simulation.keys | {"param": list(simulation.params), "date": "all", "feature": POINT}
    result = lake.extract(request)
    cell = result.series()[0].index[0]
    days = np.datetime64(FIRST_STEP, "D") + np.arange(len(steps))
    got = {series.name: series for series in result.series()}
    exact = len(got) == len(simulation.params) and all(
        np.array_equal(got[param].times, days)
        and got[param].values.tobytes() == np.array([decode(m)[cell] for m in sent]).tobytes()
        for param, sent in zip(simulation.params, zip(*steps, strict=True), strict=True)
    )
    return ReadBack(result.seconds, result.read_bytes / len(result), exact)
