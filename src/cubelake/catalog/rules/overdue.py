"""Steps that were past their expiry at a rescue, and of which no node that answered had bytes.

A lost entry has either freed or extended each. So it is kept while a silent node may have it, and
expires once none can.
"""

from collections import defaultdict
from collections.abc import Container

import numpy as np
from msgspec.structs import replace

from cubelake.catalog.records import FindOverdue
from cubelake.catalog.rules.releasing import LONG_AGO
from cubelake.catalog.state.hiding_codes import sequences_in
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.tables import Tables
from cubelake.model.arrays import Ints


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
                expiries = stream.expiry_array()[live - stream.first_kept]
                stream.shorten(live[expiries <= overdue.until], LONG_AGO)
                state.note_change(stream)
    return True
