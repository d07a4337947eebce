"""Finds the variables that are one series, though a key says that they were written differently.

Steps 0-1 start with their run, so their key says `timespan=fs`, while steps 1-2 and all later
ones say `timespan=1h`. Monthly means that are stamped on their last day have a `timeoffset` for
each length of month.
"""

from collections.abc import Mapping

import numpy as np
from msgspec.structs import replace

from cubelake.model.arrays import Ints
from cubelake.model.dating import dating_of, stamps_in
from cubelake.model.field import FROM_START, TIME_OFFSET_KEY, Identity, Variable
from cubelake.model.moments import Moments
from cubelake.model.units import spelt_alike
from cubelake.query.parse.spelling import timespan_text

Held = Mapping[Identity, tuple[Variable, list[Moments]]]


def first_periods(held: Held) -> dict[Identity, Variable]:
    """For periods that start with their runs, the variable whose periods are as long."""
    found: dict[Identity, Variable] = {}
    for identity, (variable, parts) in held.items():
        if variable.key.get("timespan") != FROM_START:
            continue
        leads = np.concatenate([moments.lead for moments in parts])
        length = int(leads.max())
        key = variable.key | {"timespan": timespan_text(length)}
        later, its_parts = held.get(replace(variable, key=key).identity, (None, []))
        if later and leads.min() == length and dating_of(later).length in (length, None):
            is_apart = all((moments.lead != length).all() for moments in its_parts)
            found |= {identity: later} if is_apart else {}
    return found


def uneven_stamps(held: Held) -> dict[Identity, Variable]:
    """For those that differ only in `timeoffset` and share no period or stamp, the bare one."""
    families: dict[object, list[tuple[Identity, Variable]]] = {}
    for identity, (variable, _) in held.items():
        if "timespan" in variable.key:
            key = {name: own for name, own in variable.key.items() if name != TIME_OFFSET_KEY}
            bare = replace(variable, key=key)
            alike = bare.identity, spelt_alike(bare.units), bare.step_type
            families.setdefault(alike, []).append((identity, bare))
    found: dict[Identity, Variable] = {}
    for family in filter(lambda family: len(family) > 1, families.values()):
        times = np.concatenate([one.sortable() for own, _ in family for one in held[own][1]])
        stamps = np.concatenate([np.unique(_stamps(*held[own])) for own, _ in family])
        if all(len(np.unique(each)) == len(each) for each in (times, stamps)):
            found |= {identity: family[0][1] for identity, _ in family}
    return found


def _stamps(variable: Variable, parts: list[Moments]) -> Ints:
    """A period that is stamped at its end has the time of the next, if that is at its start."""
    dating, offset = dating_of(variable), variable.key.get(TIME_OFFSET_KEY, "")
    each = ((dating.periods(moments), moments) for moments in parts)
    return np.concatenate(
        [stamps_in(*periods, offset) if periods else dating.valid_times(at) for periods, at in each]
    )
