"""The rules by which a site gives up fields: those that other sites keep, and those overdue.

A release begins, has other sites log that they keep the fields, and is then logged at its own site.
It is turned down if that site has agreed to keep any of its streams since it began. So each release
relies on a promise that was made later than any which relied on it, and the last copy cannot go.

A lost entry has either freed or extended each. So it is kept while a silent node may have it, and
expires once none can.
"""

from collections import defaultdict
from collections.abc import Container, Iterator
from operator import attrgetter

import numpy as np
from msgspec.structs import replace

from cubelake.catalog.eras import Mark
from cubelake.catalog.records import FindOverdue, Keep, Lengthen, Release
from cubelake.catalog.runs.hiding import by_stream, change_fields, groups_in, states_of
from cubelake.catalog.runs.step_expiry import share_expiries
from cubelake.catalog.state.hiding_codes import SHOWN, SUPERSEDED, Hiding, sequences_in
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.state.tables import Tables
from cubelake.model.arrays import Ints

LONG_AGO = 1.0  # an expiry that has passed by any clock


def keep(state: State, record: Keep) -> bool:
    are_there = all(one.stream in state.tables.streams for one in record.fields) and all(
        len(stream.readable(alike[0], steps)) == len(steps)
        for stream, alike, steps in groups_in(state, record.fields)
    )
    if not (are_there and state.has_passed(Mark.parse(record.mark))):
        return False
    lengthened = []
    for stream, steps, expiries in _by_step(state, record.lengthen):
        stream.lengthen(steps, expiries)
        stream.kept_at = state.index
        state.note_change(stream)
        lengthened.append((stream, steps))
    share_expiries(state, lengthened)
    if record.correction:
        state.tables.corrections[record.correction.id] = record.correction
    return True


def release(state: State, record: Release) -> bool:
    """Subscribers are told nothing, so the simulation's log gains no change."""
    mark = Mark.parse(record.mark)
    if not (state.has_passed(mark) and all(_are_as_seen(state, one, mark) for one in record.steps)):
        return False
    blank = Hiding(
        (), None, state.index, "released", f"released at {state.tables.site}", at=record.at
    )
    for stream, selections in by_stream(state, record.fields):
        change_fields(stream, selections, SHOWN, blank)
    for stream, steps, _ in _by_step(state, record.steps):
        stream.shorten(steps[states_of(stream, steps) == SUPERSEDED], LONG_AGO)
        state.note_change(stream)
    return True


def _by_step(state: State, ranges: list[Lengthen]) -> Iterator[tuple[Stream, Ints, np.ndarray]]:
    """Yields each stream once, with its steps and the latest expiry that is given for each."""
    by_name = defaultdict(list)
    for one in sorted(ranges, key=attrgetter("expires"), reverse=True):
        by_name[one.stream].append(one)
    for name, own in by_name.items():
        steps = sequences_in(tuple((one.first, one.last) for one in own))
        expiries = np.repeat([one.expires for one in own], [o.last + 1 - o.first for o in own])
        steps, firsts = np.unique(steps, return_index=True)
        yield state.tables.streams[name], steps, expiries[firsts]


def _are_as_seen(state: State, steps: Lengthen, mark: Mark) -> bool:
    """Whether no site has come to rely on the steps, and nobody has extended them."""
    if not (stream := state.tables.streams.get(steps.stream)):
        return False
    start, stop = (max(at - stream.first_kept, 0) for at in (steps.first, steps.last + 1))
    latest = stream.expiry_array()[start:stop].max(initial=0.0)
    return stream.kept_at <= mark.entry and latest <= steps.expires


def without_bytes(
    tables: Tables, steps: dict[str, Ints], unfound: Container[int]
) -> dict[str, Ints]:
    """Returns those of each stream's ascending steps that have only `unfound` volumes."""
    stored, left = defaultdict[str, list[tuple[int, int]]](list), {}
    for number, volume in tables.volumes.items():
        for name, first, last in volume.spans if number not in unfound else ():
            stored[name].append((first, last))
    for name, own in steps.items():
        lacks = np.ones(len(own), bool)
        for first, last in stored[name] if len(own) else ():
            lacks[own.searchsorted(first) : own.searchsorted(last, "right")] = False
        left[name] = own[lacks]
    return left


def find(state: State, record: FindOverdue) -> bool:
    tables = state.tables
    if not (overdue := tables.overdue):
        return False
    unfound = overdue.volumes.difference(record.volumes)
    tables.overdue = None if record.is_all else replace(overdue, volumes=unfound)
    if record.is_all:
        steps = {name: sequences_in(own) for name, own in overdue.steps.items()}
        for name, own in without_bytes(tables, steps, unfound).items():
            if (stream := tables.streams.get(name)) and len(live := own[stream.are_live(own)]):
                expiries = stream.expiries_of(live)
                stream.shorten(live[expiries <= overdue.until], LONG_AGO)
                state.note_change(stream)
    return True
