"""Marks the rules that a stored log may need in an earlier form. `migrations` has those forms."""

from collections.abc import Callable
from typing import Concatenate, Generic, ParamSpec, TypeVar

from cubelake.catalog.state.indexed import State

P = ParamSpec("P")
R = TypeVar("R")


class Revised(Generic[P, R]):
    def __init__(self, present: Callable[Concatenate[State, P], R]) -> None:
        self.present = present

    def __call__(self, state: State, /, *args: P.args, **kwargs: P.kwargs) -> R:
        rule: Callable[Concatenate[State, P], R] = state.older_rules.get(self, self.present)
        return rule(state, *args, **kwargs)


def revised(present: Callable[Concatenate[State, P], R]) -> Revised[P, R]:
    """While an older entry is replayed, a call goes to the form that its format had."""
    return Revised(present)
