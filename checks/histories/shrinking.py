"""Makes a history shorter and plainer, for as long as it breaks the same rule."""

from collections.abc import Callable
from dataclasses import fields, replace
from functools import partial
from typing import Any

from checks.histories.calls import EVERY_PARAM, Call
from checks.histories.findings import Verdict

History = list[Call]
Edit = Callable[[History], History]
Play = Callable[[list[History]], list[Verdict]]
AXES = ("members", "params", "days")
KEYLESS = ("wait", "cut", "heal", "forecast", "close", "reopen", "outwait", "unmirror")
PLAIN = ("again", "partly", "onwards", "free", "expires", "replace", "attempt", "named", "off")


def shrink(verdict: Verdict, play: Play, jobs: int) -> Verdict:
    """`play` gets up to `jobs` histories at a time."""
    for list_edits in (_shorter, _narrower, _shorter, _plainer, _shorter):
        edits = list_edits(verdict.history)
        while edits:
            batch, edits = edits[:jobs], edits[jobs:]
            edited = {edit: edit(verdict.history) for edit in batch}
            edited = {edit: new for edit, new in edited.items() if new and new != verdict.history}
            verdicts = zip(edited, play([*edited.values()]), strict=True)
            if good := [(edit, each) for edit, each in verdicts if each.rule == verdict.rule]:
                verdict = good[0][1]
                edits = [edit for edit, _ in good[1:]] + edits
    return verdict


def _shorter(history: History) -> list[Edit]:
    """From the end, so that an edit moves no call that another means."""

    def without(at: int, calls: History) -> History:
        return calls[:at] + calls[at + 1 :]

    return [partial(without, at) for at in reversed(range(len(history)))]


def _narrower(history: History) -> list[Edit]:
    def without(axis: str, value: int, calls: History) -> History:
        kept = []
        for call in calls:
            rest: dict[str, Any] = {axis: tuple(v for v in getattr(call, axis) if v != value)}
            if call.kind in KEYLESS or (call.kind == "restart" and axis == "params"):
                kept.append(call)
            elif rest[axis]:
                kept.append(replace(call, **rest))
        return kept

    every = Call("", params=EVERY_PARAM)
    return [partial(without, axis, value) for axis in AXES for value in getattr(every, axis)]


def _plainer(history: History) -> list[Edit]:
    def plain(at: int, default: dict[str, Any], calls: History) -> History:
        return [replace(call, **default) if n == at else call for n, call in enumerate(calls)]

    return [
        partial(plain, at, {each.name: each.default})
        for at, call in enumerate(history)
        for each in fields(call)
        if each.name in PLAIN and getattr(call, each.name) != each.default
        if each.name != "attempt" or call.kind not in ("part", "restart")
    ]
