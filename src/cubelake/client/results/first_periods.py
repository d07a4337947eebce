"""Puts the first period of each run into the series of the periods that follow it.

Steps 0-1 start with their run, so their key says `timespan=fs`, while steps 1-2 and all later
ones say `timespan=1h`. They are one series all the same.
"""

import numpy as np
from msgspec.structs import replace

from cubelake.client.results.ledger import Fragment
from cubelake.model.dating import dating_of
from cubelake.model.field import FROM_START, Identity, Variable
from cubelake.query.parse.spelling import timespan_text


def with_first_periods_joined(fragments: list[Fragment]) -> list[Fragment]:
    """Each field keeps its own `timespan` in `Series.keys()`."""
    timespans = {fragment.variable.key.get("timespan") for fragment in fragments}
    if FROM_START not in timespans or len(timespans - {None}) < 2:
        return fragments
    by_variable: dict[Identity, list[Fragment]] = {}
    for fragment in fragments:
        by_variable.setdefault(fragment.variable.identity, []).append(fragment)
    joined = []
    for own in by_variable.values():
        if later := _continuation(own, by_variable):
            own_key = {"timespan": FROM_START}
            own = [replace(f, variable=later, own_keys=(f.own_keys or {}) | own_key) for f in own]
        joined += own
    return joined


def _continuation(
    firsts: list[Fragment], by_variable: dict[Identity, list[Fragment]]
) -> Variable | None:
    """The variable whose periods are as long as all of these, if they start with their runs."""
    variable = firsts[0].variable
    if variable.key.get("timespan") != FROM_START:
        return None
    leads = np.concatenate([fragment.moments.lead for fragment in firsts])
    length = int(leads.max())
    key = variable.key | {"timespan": timespan_text(length)}
    later = by_variable.get(replace(variable, key=key).identity)
    if not later or leads.min() != length:
        return None
    stated = dating_of(later[0].variable).length
    is_apart = all((fragment.moments.lead != length).all() for fragment in later)
    return later[0].variable if is_apart and stated in (length, None) else None
