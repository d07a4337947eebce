"""Fields that a source has under a mirror's name, and this site under another. No I/O.

Only an offer shows that the mirror fits them, so no commit here has given them its expiry. It owes
them that from when they were saved or it was ordered. So looking again renews nothing.
"""

import numpy as np

from cubelake.catalog.records import Lengthen
from cubelake.catalog.runs.numbering import numbers_of
from cubelake.catalog.runs.stamps import Stamps
from cubelake.catalog.state.hiding_codes import ranges_of
from cubelake.catalog.state.simulation_rows import MirrorRow
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.view import View
from cubelake.gateway.replication.calls import Offer
from cubelake.gateway.replication.lacking import held_with
from cubelake.gateway.runs.mirror_expiry import MirrorExpiries, steps_of
from cubelake.model.arrays import Flags, Ints
from cubelake.model.moments import Moments


class OtherNames:
    def __init__(self, view: View, row: MirrorRow, offer: Offer, expiries: MirrorExpiries) -> None:
        self._view, self._row, self._offer, self._expiries = view, row, offer, expiries
        steps = steps_of(row.order)
        self._name = steps.name
        self._is_by_name = not steps.request or steps.request.streams is not None

    def lengthenings(self) -> list[Lengthen]:
        view, offer, records = self._view, self._offer, []
        for one in offer.steps if self._is_by_name else ():
            here = (view.numbers.get(offer.variables[n].identity) for n in one.variables)
            numbers, moments = [n for n in here if n is not None], Moments.unpack(one.moments)
            for stream, alike, steps in held_with(view, numbers, moments):
                steps = stream.readable(alike[0], steps)
                short = stream.expiry_array()[steps - stream.first_kept] < self._owed(stream, steps)
                expires = self._expiries.of_order(self._row.order)
                records += [Lengthen(stream.name, *at, expires) for at in ranges_of(steps[short])]
        return records

    def went_early(self, stream: Stream, expired: Ints) -> Flags:
        """Whether each step expired before the mirror could extend it.

        An order that is given again brings back nothing.
        """
        row = self._row
        early: Flags = self._owed(stream, expired) > self._expiries.now()
        if row.changed != row.began and early.any():
            early &= self._saved_at(stream, expired) > row.order.at
        return early

    def _owed(self, stream: Stream, steps: Ints) -> np.ndarray:
        owner, order = self._view.owner_by_name(stream.name), self._row.order
        is_fitted = stream.source == self._offer.simulation or self._name in stream.default_names
        if is_fitted or not self._is_by_name or (owner and owner.project != self._offer.project):
            return np.zeros(len(steps))
        since = np.maximum(self._saved_at(stream, steps), order.at)
        times, places = np.unique(since, return_inverse=True)
        return np.array([self._expiries.of_order(order, at) for at in times.tolist()])[places]

    def _saved_at(self, stream: Stream, steps: Ints) -> np.ndarray:
        simulation = self._view.simulation(stream.source)
        assert simulation
        numbers = numbers_of(simulation, stream.name, steps)
        return Stamps(simulation.stamps).nearest(numbers, early=False)
