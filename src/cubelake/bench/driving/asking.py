"""One request: timed until its values are arrays, and checked afterwards."""

import time
from collections.abc import Callable

from cubelake.bench.figures.records import Measurement, Outcome
from cubelake.bench.workload.oracle import Oracle
from cubelake.bench.workload.places import Spot
from cubelake.client import Lake
from cubelake.errors import CubelakeError, Incomplete, Overloaded, TooLarge


def ask(
    lake: Lake,
    oracle: Oracle,
    kind: str,
    place: Spot,
    due: float | None = None,
    progress: Callable[..., None] | None = None,
) -> Measurement:
    """`due` is in seconds since 1970; now if unset."""
    request = oracle.request | {"feature": place.feature}
    sent, began = time.time(), time.perf_counter()
    due = sent if due is None else due
    late = sent - due
    try:
        result = lake.extract(request, progress=progress)
        for series in result.series():
            series.values  # noqa: B018 (the client builds it on first use, so that is timed too)
    except CubelakeError as error:
        return failure(kind, due, late, error)
    wait = late + time.perf_counter() - began
    flaw = oracle.flaw(result.series(), place.cells)
    outcome: Outcome = "partial" if result.partial else "wrong" if flaw else "ok"
    return Measurement(kind, due, late, wait, outcome, result.read_bytes, result.site_bytes, flaw)


def failure(kind: str, due: float, late: float, error: CubelakeError) -> Measurement:
    refused = isinstance(error, Incomplete | Overloaded | TooLarge)
    outcome: Outcome = "refused" if refused else "failed"
    return Measurement(kind, due, late, time.time() - due, outcome, cause=str(error)[:200])
