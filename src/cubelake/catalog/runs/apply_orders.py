"""What the orders in a run's record do to this site's fields. See runs/orders.py."""

import bisect
from collections import defaultdict
from collections.abc import Iterable, Iterator
from operator import attrgetter, itemgetter

import numpy as np

from cubelake.catalog.records import Append
from cubelake.catalog.runs import hiding, lost_orders, overtaking
from cubelake.catalog.state.hiding_codes import Hiding, ranges_of
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.spans import NO_STREAMS, Streams
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.state.tables import Tables
from cubelake.model.arrays import without
from cubelake.model.moments import Moment
from cubelake.runs import doubt, orders
from cubelake.runs.orders import Fields, Order, code_of
from cubelake.runs.record import FieldSelection, RunName, RunRecord, Versions, given_between

_UNDONE_BY = {"withdrawn": "reinstated", "reinstated": "withdrawn"}


def record_for(name: str, project: str) -> RunName:
    """Returns the record that keeps a run's orders. It must be one that sites share."""
    return RunName(name, "" if doubt.is_stand_in(project) else project)


def orders_in(records: Iterable[RunRecord]) -> Iterator[Order]:
    return (order for record in records for own in record.orders.values() for order in own)


def applied(tables: Tables, run: RunName, entry: int) -> Versions:
    """Returns the stamp of each site's last order that had been applied here by that entry."""
    steps = tables.orders_applied.get(run, ())
    count = bisect.bisect_right(steps, entry, key=itemgetter(0))
    return steps[count - 1][1] if count else {}


def given_here(
    state: State, record: RunRecord, first: Moment, last: Moment
) -> Iterator[tuple[int, Order]]:
    """Yields this site's own orders about those times, each with the entry that gave it."""
    site, steps = state.tables.site, state.tables.orders_applied.get(record.run, ())
    for order in state.order_spans.reaching(record, first, last):
        if order.site == site:
            at = bisect.bisect_left(steps, order.stamp, key=lambda step: step[1].get(site, 0.0))
            yield steps[at][0] if at < len(steps) else state.index, order


def obey(
    state: State, before: RunRecord, news: RunRecord, epoch: complex, *, is_told: bool
) -> list[Order]:
    """Carries out the orders that the site's record lacked before the news, and returns them.

    The news `is_told` by another site, or else is being stated here.
    """
    if not (new := given_between(news.orders, before.seen, news.seen)):
        return []
    tables, run = state.tables, news.run
    stamps = applied(tables, run, state.index)
    stamps = stamps | {site: max(own[-1].stamp, stamps.get(site, 0.0)) for site, own in new.items()}
    tables.orders_applied[run] = (*tables.orders_applied.get(run, ()), (state.index, stamps))
    due = sorted((order for own in new.values() for order in own), key=attrgetter("name"))
    records = (tables.runs[run.name] | {run.project: before}).values()
    for order in due:
        known = (one for own in records for one in state.order_spans.reaching(own, *order.ends))
        later = (one for one in known if one.kind == _UNDONE_BY.get(order.kind))
        undone = (fields for one in later if one.name > order.name for fields in one.fields)
        selections = held_of(state, run.name, orders.apart_from(order.fields, undone))
        if order.kind == "superseded":  # A withdrawal is answered: see late_withdrawals.py.
            spared = [*lost_orders.spared_by(state, before, order, selections, is_told=is_told)]
            selections = overtaking.apart_from(selections, spared) if spared else selections
        blank = Hiding(
            (), None, state.index, order.kind, order.reason, (), order.stamp, order=order.name
        )
        if order.kind == "reinstated":
            hiding.reinstate(state, selections, blank, epoch)
        else:
            hiding.hide_as(state, selections, blank, epoch)
        if order.free_at:
            hiding.free(state, selections, order.free_at)
    return due


def held_of(state: State, name: str, named: Iterable[Fields]) -> list[FieldSelection]:
    """Returns this site's fields among those that an order about the run names."""
    streams, selections = streams_of_run(state, name), []
    codes = VariableCodes(state.tables)
    for fields in named:
        for stream in streams.reaching(*fields.ends, 0):
            near = stream.steps_at(fields.moments)
            for alike in stream.alike(codes.among(stream, fields.variables)) if len(near) else ():
                versions = stream.versions_of(alike[0], stream.steps_of(alike[0], near))
                selections += [
                    FieldSelection(stream.name, ranges_of(own), frozenset(alike))
                    for origin, steps, numbers in versions
                    if origin == fields.origin
                    and len(own := steps[np.isin(numbers, fields.numbers)])
                ]
    return selections


def streams_of_run(state: State, name: str) -> Streams:
    """A grid file has no default name, and counts as a run under its own."""
    return state.by_default_name.get(name) or state.by_simulation.get(name, NO_STREAMS)


class VariableCodes(dict[int, int]):
    """The code of each of the site's variables, worked out when it is first asked for."""

    def __init__(self, tables: Tables) -> None:
        self._tables = tables

    def __missing__(self, number: int) -> int:
        return self.setdefault(number, code_of(self._tables.variables[number].variable))

    def among(self, stream: Stream, codes: frozenset[int]) -> list[int]:
        return [number for number in stream.schema.variables.tolist() if self[number] in codes]


def saved_again(state: State, append: Append) -> Iterator[RunRecord]:
    """Yields the orders that keep the withdrawn versions of some new fields from coming back."""
    tables, stream = state.tables, state.tables.streams[append.stream]
    ends = stream.moment(append.after + 1), stream.ends
    for name in stream.default_names:
        run = record_for(name, tables.simulations[stream.source].project)
        record = tables.runs.get(name, {}).get(run.project, RunRecord(run))
        near = state.order_spans.reaching(record, *ends)
        if withdrawn := orders.hidden(near, *ends)["withdrawn"]:
            outdated = tuple(
                part
                for variables, times in _new_versions(tables, stream, append)
                for one in withdrawn
                for part in one.only(
                    one.variables & variables, np.isin(one.moments.sortable(), times)
                )
            )
            if outdated:
                order = Order("superseded", outdated, hiding.SAVED_AGAIN)
                yield RunRecord(run, orders={tables.site: (order,)})


def _new_versions(
    tables: Tables, stream: Stream, append: Append
) -> Iterator[tuple[frozenset[int], np.ndarray]]:
    """Yields the codes and the sortable moments of the appended fields that are not copies."""
    codes, copied = VariableCodes(tables), defaultdict(list)
    for sequence, variables, _ in append.copies:
        copied[variables].append(sequence)
    for alike in stream.alike(stream.schema.variables.tolist()):
        steps = stream.steps_of(alike[0], np.arange(append.after + 1, stream.last + 1))
        for variables, sequences in copied.items():
            if variables is None or alike[0] in variables:
                steps = without(steps, np.array(sequences))
        yield frozenset(codes[number] for number in alike), stream.moments(steps).sortable()
