"""One request: timed until its values are arrays, and checked afterwards."""

import time
from collections.abc import Callable

from cubelake.bench.figures.records import Measurement, Outcome
from cubelake.bench.workload.oracle import AS_LOADED, Dates, Oracle, digests_of
from cubelake.bench.workload.places import Spot
from cubelake.client import Lake
from cubelake.client.result import Result
from cubelake.errors import CubelakeError, Incomplete, Overloaded, TooLarge


def ask(
    lake: Lake,
    oracle: Oracle,
    kind: str,
    place: Spot,
    dates: Dates = AS_LOADED,
    due: float | None = None,
    progress: Callable[..., None] | None = None,
    later: list[Callable[[], None]] | None = None,
) -> Measurement:
    """`due` is in seconds since 1970; now if unset. The check is left to `later`, if given."""
    request = oracle.request_for(dates) | {"feature": place.feature}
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
    digests = digests_of(result.series())
    outcome: Outcome = "partial" if result.partial else "failed"
    steps = dates.first + max((series.steps for series in digests), default=0)
    costs = result.read_bytes, result.site_bytes
    record = Measurement(
        kind,
        due,
        late,
        wait,
        outcome,
        *costs,
        "not checked",
        len(result),
        steps * dates.to_the_newest,
    )
    record.answer_bytes, record.request_id = result.bytes_moved, result.request_id
    record.timings, record.last_machine = _along_last_site(result), result.last_machine or ""

    def check() -> None:
        record.cause = oracle.flaw_in(digests, place.cells, dates)
        if outcome != "partial":
            record.outcome = "wrong" if record.cause else "ok"

    if later is None:
        check()
    else:
        later.append(check)
    return record


def _along_last_site(result: Result) -> dict[str, float]:
    last = f"{result.last_site}."
    return {
        "site." + phase.removeprefix(last) if "." in phase else phase: round(seconds, 6)
        for phase, seconds in result.timings.items()
        if "." not in phase or phase.startswith(last)
    }


def failure(kind: str, due: float, late: float, error: CubelakeError) -> Measurement:
    refused = isinstance(error, Incomplete | Overloaded | TooLarge)
    outcome: Outcome = "refused" if refused else "failed"
    facts = kind, due, late, time.time() - due, outcome
    return Measurement(*facts, cause=str(error)[:200], request_id=error.request_id or "")
