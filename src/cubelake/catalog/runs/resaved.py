"""Keeps a hidden step for snapshots, while a later attempt keeps some of its fields unchanged.

The attempt saved those fields anew, but an earlier snapshot reads them in the step that it had.
"""

from collections import defaultdict

import numpy as np

from cubelake.catalog.records import Resaved
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.stream import Stream


def note(state: State, resaved: list[Resaved]) -> None:
    by_stream = defaultdict[str, list[Resaved]](list)
    for one in resaved:
        by_stream[one.old[0]].append(one)
    for name, own in by_stream.items():
        if stream := state.tables.streams.get(name):
            stream.resaved = known = dict(stream.resaved)
            for (_, step), new in own:
                known[step] = (*known.get(step, ()), new)


def keep_due_steps(state: State, now: float) -> None:
    """Gives the steps that are due the latest expiry of the steps that they were saved again in."""
    for _, name in state.live_streams.up_to(now):
        stream = state.tables.streams[name]
        if due := [step for step in stream.resaved if stream.expiry(step) <= now]:
            stream.lengthen(np.array(due), np.array([_latest(state, stream, at) for at in due]))
            state.note_change(stream)


def _latest(state: State, stream: Stream, sequence: int) -> float:
    latest, waiting, seen = 0.0, [(stream, sequence)], set[tuple[str, int]]()
    while waiting:
        own, step = waiting.pop()
        latest = max(latest, own.expiry(step))
        for name, at in own.resaved.get(step, ()) if step not in own.freed else ():
            later = state.tables.streams.get(name)
            if later and at <= later.last and (name, at) not in seen:
                seen.add((name, at))
                waiting.append((later, at))
    return latest
