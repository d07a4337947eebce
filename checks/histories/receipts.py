"""Compares a call's receipt or refusal with the model."""

from collections import Counter
from collections.abc import Callable
from datetime import datetime
from typing import Any

from checks.histories.calls import UPLOADS, Call
from checks.histories.findings import Disagreement
from checks.histories.model import Run
from checks.histories.naming import Names
from cubelake.errors import Unavailable

LISTS = dict.fromkeys([*UPLOADS, "restart", "withdraw"], "hidden")
LISTS |= {"reinstate": "shown", "release": "released"}
Expiry = Callable[[int], datetime]


def check_outcome(run: Run, call: Call, answer: Any) -> None:
    error = _error(answer)
    if call.site in run.closed and isinstance(answer, Unavailable):
        error = "Unavailable"  # A gateway that is switched off gives a subclass.
    if error != run.error:
        got, due = error or "no refusal", run.error or "no refusal"
        raise Disagreement(f"{call.kind} gets {got}, not {due}", str(answer) if error else "")
    if call.kind in UPLOADS and not error:
        pending = any(step.status == "pending" for step in answer.steps)
        if pending != run.pending:
            raise Disagreement("a part waits" if pending else "a part does not wait")


def check(run: Run, before: Run, call: Call, receipt: Any, names: Names, expiry: Expiry) -> None:
    old, new = before.shown().items(), run.shown().items()
    if call.kind in LISTS:
        changed = new - old if call.kind == "reinstate" else old - new
        asked = before.side_of(call.site)
        listed = _by_site(call, receipt)
        due = Counter(site for (site, _), _ in changed if site in asked)
        if listed != due:
            raise Disagreement(
                f"a receipt miscounts what is {LISTS[call.kind]}", f"{listed}, not {due}"
            )
    if call.kind in (*UPLOADS, "restart") and receipt.attempt != (call.attempt or 0):
        raise Disagreement("a receipt names another attempt", str(receipt.attempt))
    if call.kind == "reinstate" and not call.site:
        _check_left(run, call, receipt)
    if call.kind == "copy" and receipt.fields != len(new - old):
        raise Disagreement("a copy miscounts its fields", f"{receipt.fields}, not {len(new - old)}")
    if call.kind in UPLOADS and not run.pending:
        _check_upload(run, before, call, receipt, names, expiry)


def check_plan(call: Call, plan: Any, answer: Any) -> None:
    def told(receipt: Any) -> Any:
        if error := _error(receipt):
            return error
        return sorted(_by_site(call, receipt).items()), getattr(receipt, "attempt", None)

    if told(plan) != told(answer):
        raise Disagreement("a dry run differs from its call", f"{told(plan)}, then {told(answer)}")


def _check_left(run: Run, call: Call, receipt: Any) -> None:
    """It must give a reason for each field that stays withdrawn."""
    left = [one for one in run.held if one.state == "withdrawn" and one.key in call.keys]
    told = Counter[str]()
    for each in receipt.left:
        told[each.site] += each.fields * (each.reason in ("rival", "mixed"))
    lasting = Counter(one.site for one in left if one.least > run.now)
    if not lasting <= told <= Counter(one.site for one in left):
        raise Disagreement("a receipt miscounts what is left", f"{receipt.left}, not {lasting}")


def _check_upload(
    run: Run, before: Run, call: Call, receipt: Any, names: Names, expiry: Expiry
) -> None:
    if {names.day(step.key[names.time]) for step in receipt.steps} != {*call.days}:
        raise Disagreement("a receipt lists other steps", str(receipt.steps))
    for day in call.days:
        steps = [step for step in receipt.steps if names.day(step.key[names.time]) == day]
        sent = [one for one in run.live([call.site]) if one.key in run.sent and one.key.day == day]
        readable = before.versions(run.side_of(call.site))
        is_new = any(one.version not in readable[one.key] for one in sent)
        if is_new and all(step.status != "saved" for step in steps):
            raise Disagreement("a new step is not called saved", str(steps))
        is_replay = all(before.shown().get((one.site, one.key)) == one.version for one in sent)
        if is_replay and any(step.status != "replayed" for step in steps):
            raise Disagreement("a replay is not called one", str(steps))
        stated = min(step.expires for step in steps)
        orders = [order.call for order in run.mirrors if order.call.site == call.site]
        fitting = [one.expires for one in orders if all(each.key in one.keys for each in sent)]
        if stated < expiry(max([call.expires, *fitting])).timestamp() - 1:
            raise Disagreement("a receipt states too early an expiry", str(steps))
        for one in sent:  # What a receipt states is promised.
            while one.least < one.most and expiry(one.least + 1).timestamp() <= stated + 1:
                one.least += 1


def _by_site(call: Call, receipt: Any) -> Counter[str]:
    changes = getattr(receipt, LISTS[call.kind])
    return sum((Counter({each.site: each.fields}) for each in changes), Counter[str]())


def _error(answer: Any) -> str | None:
    return type(answer).__name__ if isinstance(answer, Exception) else None
