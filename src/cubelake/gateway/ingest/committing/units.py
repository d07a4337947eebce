"""The catalog describes a variable once, so all its fields need the same units and method."""

from collections.abc import Iterable, Iterator

from cubelake.catalog.view import View
from cubelake.errors import Conflict
from cubelake.model.field import RESTATED_KEY, Variable, key_text
from cubelake.model.quantities import are_one_quantity, quantity_of


def described_otherwise(view: View, variables: list[Variable]) -> Iterator[Variable]:
    for own in variables:
        number = view.numbers.get(own.identity)
        if number is not None and not are_one_quantity(view.variable(number), own):
            yield own


def left_over_otherwise(view: View, variables: Iterable[Variable]) -> Iterator[Variable]:
    """Those that a dry run or a refused upload has described in other words."""
    for own in variables:
        number = view.numbers.get(own.identity)
        if number is not None and not view.streams_of(number) and view.variable(number) != own:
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
