"""Compares a call's receipt or refusal with the model."""

from collections import Counter
from collections.abc import Callable
from datetime import datetime
from typing import Any

from checks.histories.amending import NOTHING
from checks.histories.calls import SITES, UPLOADS, Call
from checks.histories.findings import Disagreement
from checks.histories.model import Run
from checks.histories.naming import EVE

REFUSALS = ("NotFound", "Conflict", "BadRequest", "Incomplete")


def check_outcome(run: Run, call: Call, answer: Any) -> None:
    error = _error(answer)
    idle = error in REFUSALS or (error == "Unavailable" and run.silent)
    if error != run.error and not (run.error == NOTHING and idle):
        got, due = error or "no refusal", run.error or "no refusal"
        raise Disagreement(f"{call.kind} gets {got}, not {due}", str(answer) if error else "")
    if call.kind in UPLOADS and not error:
        pending = any(step.status == "pending" for step in answer.steps)
        if pending != run.pending:
            raise Disagreement("a part waits" if pending else "a part does not wait")


def check(
    run: Run, before: Run, call: Call, receipt: Any, expiry: Callable[[int], datetime]
) -> None:
    old, new = before.shown().items(), run.shown().items()
    if call.kind in (*UPLOADS, "withdraw"):
        retaken = Counter(site for (site, key), _ in old & new if key in run.retaken)
        _check_listed(
            run, "hid", receipt.hidden, Counter(site for (site, _), _ in old - new), retaken
        )
    if call.kind == "reinstate":
        _check_listed(
            run, "showed", receipt.shown, Counter(site for (site, _), _ in new - old), Counter()
        )
    if call.kind == "copy" and receipt.fields != len(new - old):
        raise Disagreement("a copy miscounts its fields", f"{receipt.fields}, not {len(new - old)}")
    if call.kind in UPLOADS and not run.pending:
        _check_upload(run, before, call, receipt, expiry)


def check_plan(call: Call, plan: Any, answer: Any) -> None:
    def told(receipt: Any) -> Any:
        if error := _error(receipt):
            return error
        changes = receipt.shown if call.kind == "reinstate" else receipt.hidden
        return sorted(_by_site(changes).items()), getattr(receipt, "attempt", None)

    if told(plan) != told(answer):
        raise Disagreement("a dry run differs from its call", f"{told(plan)}, then {told(answer)}")


def _check_upload(
    run: Run, before: Run, call: Call, receipt: Any, expiry: Callable[[int], datetime]
) -> None:
    if receipt.attempt != run.attempt:
        raise Disagreement(
            "a receipt names another attempt", f"{receipt.attempt}, not {run.attempt}"
        )
    if {int(step.key["date"]) - EVE for step in receipt.steps} != {*call.days}:
        raise Disagreement("a receipt lists other steps", str(receipt.steps))
    for day in call.days:
        steps = [step for step in receipt.steps if int(step.key["date"]) == EVE + day]
        sent = [one for one in run.live(call.site) if one.key in call.keys and one.key.day == day]
        readable = before.readable()
        is_new = any(readable.get(one.key) != one.version for one in sent)
        if is_new and all(step.status != "saved" for step in steps):
            raise Disagreement("a new step is not called saved", str(steps))
        stated = min(step.expires for step in steps)
        if stated < expiry(call.expires).timestamp() - 1:
            raise Disagreement("a receipt states too early an expiry", str(steps))
        for one in sent:  # What a receipt states is promised.
            while one.least < one.most and expiry(one.least + 1).timestamp() <= stated + 1:
                one.least += 1


def _check_listed(
    run: Run, verb: str, changes: list[Any], due: Counter[str], optional: Counter[str]
) -> None:
    listed = _by_site(changes)
    for site in SITES:
        if site != run.silent and not due[site] <= listed[site] <= due[site] + optional[site]:
            how = "fewer" if listed[site] < due[site] else "more"
            detail = f"{listed[site]} at {site}, not {due[site]}"
            raise Disagreement(f"a receipt lists {how} fields than the call {verb}", detail)


def _by_site(changes: list[Any]) -> Counter[str]:
    return sum((Counter({each.site: each.fields}) for each in changes), Counter[str]())


def _error(answer: Any) -> str | None:
    return type(answer).__name__ if isinstance(answer, Exception) else None
