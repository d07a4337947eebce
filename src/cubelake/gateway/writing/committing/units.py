"""The catalog describes a variable once, so all its fields need the same units and method.

Other units, or other time stamps, make another variable. Only one of them may have each period.
"""

from collections.abc import Iterator
from itertools import product

from cubelake.catalog.view import View
from cubelake.errors import Conflict
from cubelake.gateway.writing.fields import UploadedField
from cubelake.model.field import RESTATED_KEY, TIME_OFFSET_KEY, Variable, key_text
from cubelake.model.quantities import quantity_of


def described_otherwise(view: View, variables: list[Variable]) -> Iterator[Variable]:
    for own in variables:
        number = view.numbers.get(own.identity)
        if number is not None and quantity_of(view.variable(number)) != quantity_of(own):
            yield own


def refuse_other_units(view: View, variables: list[Variable]) -> None:
    """Call it once they are defined."""
    if own := next(described_otherwise(view, variables), None):
        known = view.variable(view.numbers[own.identity])
        raise Conflict(
            f"some fields of {key_text(own.key)} are {quantity_of(known)}, and these are"
            f" {quantity_of(own)}: convert them, or give them another name by `--set param=NAME`."
            " If the saved ones are wrong, withdraw them, and send these with a new value of the"
            f" key `{RESTATED_KEY}`, as in `--set {RESTATED_KEY}=1`"
        )


def refuse_periods_saved_otherwise(view: View, fields: list[UploadedField]) -> None:
    """A request for a period that was saved twice would be ambiguous."""
    if not view.values_of(TIME_OFFSET_KEY) and not view.values_of(RESTATED_KEY):
        return
    twins = {number: list(_twins(view, number)) for number in {one.variable for one in fields}}
    for one in fields:
        for twin in twins[one.variable]:
            if view.locate(twin, one.moment) and not view.locate(one.variable, one.moment):
                saved, sent = (view.variable(n).key_at(*one.moment) for n in (twin, one.variable))
                raise Conflict(
                    f"nothing was saved, since {key_text(sent)} is the same field as the saved"
                    f" {key_text(saved)}. To replace that, withdraw it first"
                )


def _twins(view: View, number: int) -> Iterator[int]:
    """Yields the CF variables that differ from this one only in time stamps or description."""
    own, names = view.variable(number), (TIME_OFFSET_KEY, RESTATED_KEY)
    if own.cell_methods is None:
        return
    for values in product(*(["", *view.values_of(name)] for name in names)):
        key = {n: v for n, v in (own.key | dict(zip(names, values, strict=True))).items() if v}
        if (twin := view.numbers.get(Variable(key, own.axes).identity, number)) != number:
            yield twin
