"""Puts fragments whose keys differ only in how their periods were written into one series."""

from msgspec.structs import replace

from cubelake.client.results.ledger import Fragment
from cubelake.model.field import TIME_OFFSET_KEY, Identity, Variable
from cubelake.model.moments import Moments
from cubelake.query.continuations import first_periods, uneven_stamps


def with_continuations_joined(fragments: list[Fragment]) -> list[Fragment]:
    """Each field keeps its own `timespan` and `timeoffset` in `Series.keys()`."""
    keys = (fragment.variable.key for fragment in fragments)
    if len({(key["timespan"], key.get(TIME_OFFSET_KEY)) for key in keys if "timespan" in key}) < 2:
        return fragments
    held: dict[Identity, tuple[Variable, list[Moments]]] = {}
    for own in fragments:
        held.setdefault(own.variable.identity, (own.variable, []))[1].append(own.moments)
    continued = first_periods(held) | uneven_stamps(held)
    return [_as_part_of(continued.get(own.variable.identity), own) for own in fragments]


def _as_part_of(variable: Variable | None, fragment: Fragment) -> Fragment:
    if variable is None:
        return fragment
    own_keys = dict(fragment.variable.key.items() - variable.key.items())
    return replace(fragment, variable=variable, own_keys=(fragment.own_keys or {}) | own_keys)
