"""Which of this site's steps a mirror is to extend. No I/O.

A mirror neither copies a version that is here, nor brings it back once it has expired. So it must
keep such a step for as long as one that it copied. It does so once, or a restart would renew all.
"""

import numpy as np

from cubelake.catalog.records import KeepMirrored, Lengthen
from cubelake.catalog.state.hiding_codes import ranges_of, sequences_in
from cubelake.catalog.state.simulation_rows import MirrorRow
from cubelake.catalog.view import View
from cubelake.gateway.simulations import selecting
from cubelake.gateway.simulations.selecting import Chosen
from cubelake.model.arrays import Ints


def keeping(view: View, row: MirrorRow, chosen: list[Chosen], expires: float) -> KeepMirrored:
    """`chosen` has what its selector fits, in each stream that has changed since `row.kept`."""
    lengthen = [
        Lengthen(one.stream.name, first, last, expires)
        for one in chosen
        if not selecting.is_foreign(view, [one], row.order.owner.sees)
        for first, last in ranges_of(_saved_by_others(one, row))
    ]
    return KeepMirrored(row.order.id, row.changed, view.index, lengthen)


def _saved_by_others(one: Chosen, row: MirrorRow) -> Ints:
    steps, last_at = selecting.shown_since(one, row.kept).readable, one.stream.last_at
    own = tuple((last_at(entry - 1) + 1, last_at(entry)) for entry in row.saved if len(steps))
    return steps[~np.isin(steps, sequences_in(own))]
