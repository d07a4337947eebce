"""Which fields of an offer a mirror is to draw. No I/O, and no Python for each field."""

from collections import defaultdict
from collections.abc import Callable, Iterator, Set

import numpy as np
from msgspec.structs import replace

from cubelake.catalog.records import Lengthen
from cubelake.catalog.runs.numbering import numbers_of
from cubelake.catalog.runs.stamps import Stamps
from cubelake.catalog.state.hiding_codes import KINDS, SHOWN, ranges_of
from cubelake.catalog.state.rows import MirrorRow
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.view import View
from cubelake.gateway.replication.calls import Offer, Offered
from cubelake.gateway.runs.mirror_expiry import MirrorExpiries, steps_of
from cubelake.model.arrays import Flags, Ints
from cubelake.model.moments import Moment, Moments
from cubelake.model.slices import VOLUME

WentEarly = Callable[[Stream, Ints], Flags]  # of expired steps. See lacking.py.


def lacking(view: View, offer: Offer, began: int, damaged: Set[int], early: WentEarly) -> Offer:
    """Leaves out the versions that this site has, unless they lie in `damaged` volumes.

    It also leaves out what has gone since the entry `began`: versions that have expired here, and
    keys that were released here and not saved again. A site in maintenance has no bytes to
    compare, so any version that is served here counts as its own, unless it knows of a rival.
    """
    parts = (_lacking(view, offer, one, began, damaged, early) for one in offer.steps)
    return replace(offer, steps=[part for own in parts for part in own])


def hidden_since(view: View, entry: int) -> dict[str, Moment]:
    """Returns the first step that later entries have hidden or shown, by default name.

    A source may still serve such a version, as when a higher attempt has replayed it there.
    """
    firsts: dict[str, Moment] = {}
    for stream in view.streams_changed_since(entry):
        later = stream.hidings[stream.count_hidings_by(entry) :]
        if steps := [hiding.steps[0][0] for hiding in later if hiding.steps]:
            first = stream.moment(min(steps))
            firsts |= {name: min(first, firsts.get(name, first)) for name in stream.default_names}
    return firsts


def _lacking(
    view: View, offer: Offer, offered: Offered, began: int, damaged: Set[int], early: WentEarly
) -> Iterator[Offered]:
    moments, numbers = Moments.unpack(offered.moments), np.array(offered.numbers)
    here = (view.numbers.get(offer.variables[theirs].identity) for theirs in offered.variables)
    rows = {number: row for row, number in enumerate(here) if number is not None}
    shape = len(offered.variables), len(moments)
    had, released, held = np.zeros(shape, bool), np.zeros(shape, np.int64), []
    any_will_do = np.full(len(moments), offer.rivalled is not None)
    if offer.rivalled:
        any_will_do &= ~np.isin(moments.sortable(), Moments.unpack(offer.rivalled).sortable())
    for stream, alike, steps in held_with(view, list(rows), moments):
        columns = moments.sortable().searchsorted(stream.moments(steps).sortable())
        held.append((stream, steps, at := np.ix_(np.array([rows[n] for n in alike]), columns)))
        same = np.zeros(len(steps), bool)
        for origin, own, logged in stream.versions_of(alike[0], steps):
            places = steps.searchsorted(own)
            same[places] = (logged == numbers[columns[places]]) & (origin == offered.origin)
        same |= any_will_do[columns] & (live := stream.are_live(steps))
        same[~live] &= ~early(stream, steps[~live])
        had[at] |= same & _are_settled(stream, alike[0], steps, began, damaged)
        released[at] = np.maximum(released[at], _releases(stream, alike[0], steps))
    for entry in np.unique(released[released > began]).tolist():
        for stream, steps, at in held:
            released[at] *= (released[at] != entry) | (steps <= stream.last_at(entry))
    wanted, alike_rows = ~had & (released <= began), defaultdict(list)
    for row in np.flatnonzero(wanted.any(axis=1)).tolist():
        alike_rows[wanted[row].tobytes()].append(row)
    for own_rows in alike_rows.values():
        yield offered.only([offered.variables[row] for row in own_rows], wanted[own_rows[0]])


def held_with(
    view: View, variables: list[int], moments: Moments
) -> Iterator[tuple[Stream, list[int], Ints]]:
    """Yields this site's fields with those keys, whatever has become of them."""
    groups = dict.fromkeys(map(view.streams_of, variables))
    streams = {one.name: one for group in groups for one in group.reaching(*moments.ends(), 0)}
    for stream in streams.values():
        near = stream.steps_at(moments)
        for alike in stream.alike(variables):
            if len(steps := stream.steps_of(alike[0], near)):
                yield stream, alike, steps


def _are_settled(
    stream: Stream, variable: int, steps: Ints, began: int, damaged: Set[int]
) -> Flags:
    """Whether each field is served and not in doubt, or was until it expired since that entry."""
    live = stream.are_live(steps)
    settled: Flags = stream.codes_at(variable, steps) % KINDS == SHOWN
    for at in np.flatnonzero(settled & live).tolist() if damaged else ():
        address = stream.address(variable, int(steps[at]))
        settled[at] = not (address and address[VOLUME] in damaged)
    if stream.lifetimes and not live.all():
        settled[~live] &= stream.lifetimes.may_have_expired_since(steps[~live], began)
        return settled
    return settled & live


def _releases(stream: Stream, variable: int, steps: Ints) -> Ints:
    """Returns the entry that released each field, or 0."""
    numbers, places = np.unique(stream.codes_at(variable, steps) // KINDS, return_inverse=True)
    hidings = (stream.hidings[number - 1] if number else None for number in numbers.tolist())
    return np.array([one.entry if one and one.kind == "released" else 0 for one in hidings])[places]


class OtherNames:
    """Fields that a source has under a mirror's name, and this site under another.

    Only an offer shows that the mirror fits them, so no commit here has given them its expiry. It
    owes them that from when they were saved or it was ordered. So looking again renews nothing.
    """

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
                short = stream.expiries_of(steps) < self._owed(stream, steps)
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
