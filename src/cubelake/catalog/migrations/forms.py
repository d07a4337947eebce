"""The table of each revised rule's earlier forms, and how one format's are put in force."""

import contextlib
import functools
from collections.abc import Callable, Iterator, Mapping
from typing import Any, Concatenate, ParamSpec, TypeVar

from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.revisions import Revised

P = ParamSpec("P")
R = TypeVar("R")
Form = Callable[Concatenate[State, P], R]
Forms = Mapping[object, Callable[..., Any]]
_forms: list[tuple[int, object, Callable[..., Any]]] = []


def before(format: int, rule: Revised[P, R]) -> Callable[[Form[P, R]], Form[P, R]]:
    """Marks the form that the rule had before that format, back to any still earlier form."""

    def note(form: Form[P, R]) -> Form[P, R]:
        _forms.append((format, rule, form))
        return form

    return note


def began_in(format: int, rule: Revised[Any, R], result: R | None = None) -> None:
    """Before that format the rule did nothing, and gave that result."""
    _forms.append((format, rule, lambda *_, **__: result))


@functools.cache
def forms_of(format: int) -> Forms:
    latest_first = sorted(_forms, key=lambda one: -one[0])
    return {rule: form for end, rule, form in latest_first if format < end}


@contextlib.contextmanager
def in_force(state: State, forms: Forms) -> Iterator[None]:
    outer, state.older_rules = state.older_rules, forms
    try:
        yield
    finally:
        state.older_rules = outer
