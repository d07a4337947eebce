"""A stream as people see it: what it holds, and until when."""

from collections import defaultdict

import numpy as np

from cubelake.catalog.state import State
from cubelake.catalog.stream import EXPIRED, FIRST, IN_VOLUME, LENGTH, SPACING, Stream, sequences_of
from cubelake.model.api import Sighting, StreamListing
from cubelake.model.field import SOFT_KEYS
from cubelake.model.moments import time_key
from cubelake.model.pieces import table_of


def step_key(stream: Stream, sequence: int) -> dict[str, str]:
    """A selector for the step's fields."""
    shared = {name: value for name, value in stream.key.items() if name not in SOFT_KEYS}
    return shared | time_key(stream.axes, *stream.moment(sequence))


def describe_shape(
    state: State, stream: Stream
) -> tuple[dict[str, list[str]], dict[str, str], list[Sighting]]:
    """The values of each key, the short name of each param, and every variable."""
    knowns = [state.tables.variables[number] for number in stream.runs]
    keys: defaultdict[str, dict[str, None]] = defaultdict(dict)
    for known in knowns:
        for name, value in known.variable.key.items():
            keys[name][value] = None
    names = {known.variable.key["param"]: known.variable.short_name for known in knowns}
    sightings = [Sighting(known.variable, known.cadence) for known in knowns]
    return {name: list(values) for name, values in keys.items()}, names, sightings


def list_stream(
    state: State, stream: Stream, keys: dict[str, list[str]], names: dict[str, str]
) -> StreamListing:
    expiries = stream.expiry_array()
    live = np.flatnonzero(expiries != EXPIRED)
    ends = (live[[0, -1]] + stream.first_kept).tolist() if len(live) else [1, stream.last]
    fields, size = _live_fields(state, stream, with_holes=len(live) < len(expiries))
    return StreamListing(
        name=stream.name,
        keys=keys,
        names=names,
        first=time_key(stream.axes, *stream.moment(ends[0])),
        last=time_key(stream.axes, *stream.moment(ends[1])),
        steps=len(live),
        expired_steps=stream.last - len(live),
        sequence=stream.last,
        fields=fields,
        bytes=size,
        first_expiry=stream.next_expiry if len(live) else None,
        last_expiry=float(expiries.max()) if len(live) else None,
    )


def _live_fields(state: State, stream: Stream, with_holes: bool) -> tuple[int, int]:
    """Their count, and about their bytes."""
    runs = table_of(b"".join(stream.runs.values()))
    runs = runs[runs[:, IN_VOLUME] != 0]
    if not len(runs):
        return 0, 0
    lengths = runs[:, LENGTH]
    if with_holes:
        live = stream.are_live(sequences_of(runs)).astype(np.int64)
        counts = np.add.reduceat(live, np.cumsum(lengths) - lengths)
    else:
        gone = -((runs[:, FIRST] - stream.first_kept) // runs[:, SPACING])
        counts = lengths - np.clip(gone, 0, lengths)
    return int(counts.sum()), state.estimate_bytes(runs[:, IN_VOLUME], counts)
