"""Twins are CF variables that differ only in their time stamps, or in how they were restated.

Only one of them may have each period, or a request for that period would be ambiguous.
"""

from itertools import product

from cubelake.catalog.state.indexed import State
from cubelake.model.field import RESTATED_KEY, TIME_OFFSET_KEY, Identity, Variable

_KEYS = TIME_OFFSET_KEY, RESTATED_KEY


def shared_by_twins(variable: Variable) -> Identity:
    return Variable(_key_with(variable, ("", "")), variable.axes).identity


def twins_of(state: State, variable: Variable) -> list[int]:
    """Includes all that have fields at this site, which need not know the variable itself."""
    if variable.cell_methods is None:
        return []
    choices = product(*(["", *sorted(state.searchable.values_of(name))] for name in _KEYS))
    keys = (key for values in choices if (key := _key_with(variable, values)) != variable.key)
    numbers = (state.numbers.get(Variable(key, variable.axes).identity) for key in keys)
    return [number for number in numbers if number is not None]


def _key_with(variable: Variable, values: tuple[str, ...]) -> dict[str, str]:
    key = variable.key | dict(zip(_KEYS, values, strict=True))
    return {name: value for name, value in key.items() if value}
