"""Makes a history shorter and plainer, for as long as it breaks the same rule."""

from collections.abc import Callable, Iterator
from dataclasses import fields, replace
from typing import Any

from checks.histories.calls import Call
from checks.histories.findings import Verdict

PLAIN = ("job", "again", "free", "expires", "supersede", "replace", "attempt")


def shrink(
    verdict: Verdict, play: Callable[[list[list[Call]]], list[Verdict]], jobs: int
) -> Verdict:
    """`play` gets up to `jobs` histories at a time."""
    tried: set[tuple[Call, ...]] = set()
    for simpler in (_shorter, _plainer, _shorter):
        while batch := [each for each in simpler(verdict.history) if (*each,) not in tried][:jobs]:
            tried.update((*each,) for each in batch)
            same = [each for each in play(batch) if each.rule == verdict.rule]
            verdict = min(same, key=lambda each: len(each.history), default=verdict)
    return verdict


def _shorter(history: list[Call]) -> Iterator[list[Call]]:
    for size in (4, 2, 1):
        for at in range(0, len(history) - size + 1, size):
            if len(history) > size:
                yield history[:at] + history[at + size :]


def _plainer(history: list[Call]) -> Iterator[list[Call]]:
    for axis in ("members", "params", "days"):
        for value in sorted({value for call in history for value in getattr(call, axis)}):
            narrowed = [_without(call, axis, value) for call in history]
            if (kept := [call for call in narrowed if getattr(call, axis)]) and kept != history:
                yield kept
    for at, call in enumerate(history):
        for each in fields(call):
            needed = (call.kind, each.name) == ("part", "attempt")
            if each.name in PLAIN and getattr(call, each.name) != each.default and not needed:
                plain: dict[str, Any] = {each.name: each.default}
                yield [*history[:at], replace(call, **plain), *history[at + 1 :]]


def _without(call: Call, axis: str, value: int) -> Call:
    if call.kind in ("wait", "cut", "heal"):
        return call
    rest: dict[str, Any] = {axis: tuple(each for each in getattr(call, axis) if each != value)}
    return replace(call, **rest)
