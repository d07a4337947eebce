"""GRIB's `param` fixes a field's units. A CF name does not, so such fields must be compared."""

from collections.abc import Hashable, Iterable

from cubelake.errors import BadRequest
from cubelake.model.field import SOFT_KEYS, Variable, key_text
from cubelake.model.units import are_same

_VARY_IN_A_SERIES = frozenset(SOFT_KEYS) - {"timespan"}


def quantity_of(variable: Variable) -> str:
    """Its units and its method over time, in words. Empty unless its writer has stated them."""
    if variable.cell_methods is None:
        return ""
    return f"{variable.own_step_type} in {variable.units!r}"


def are_one_quantity(one: Variable, other: Variable) -> bool:
    if one.cell_methods is None or other.cell_methods is None:
        return one.cell_methods == other.cell_methods
    return one.own_step_type == other.own_step_type and are_same(one.units, other.units)


def refuse_mixed_series(variables: Iterable[Variable]) -> None:
    """Sites describe their variables apart, and so do the runs of a join."""
    firsts: dict[Hashable, Variable] = {}
    for variable in variables:
        key = {name: own for name, own in variable.key.items() if name not in _VARY_IN_A_SERIES}
        if not are_one_quantity(
            known := firsts.setdefault(frozenset(key.items()), variable), variable
        ):
            first, quantity = quantity_of(known), quantity_of(variable)
            raise BadRequest(
                f"{key_text(key)} is partly {first} and partly {quantity}, which make no one"
                " series: ask for each part by its dates, its run or its site"
            )


def refuse_mixed_units(variables: Iterable[Variable]) -> None:
    """Of the inputs of one statistic."""
    stated = {own.units: own for own in variables if own.cell_methods is not None}
    if not all(are_same(units, next(iter(stated))) for units in stated):
        each = (f"{key_text(own.key)} is in {units!r}" for units, own in stated.items())
        raise BadRequest(f"reduce: a statistic needs the same units, but {' and '.join(each)}")
