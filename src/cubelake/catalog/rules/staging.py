"""The rules by which the parts of a step wait for each other."""

import itertools
import math
from operator import itemgetter

import numpy as np
from msgspec.structs import replace

from cubelake.catalog import records as r
from cubelake.catalog.rules.volumes import close
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.revisions import revised
from cubelake.catalog.state.rows import Staged
from cubelake.model.slices import Address


def stage(state: State, record: r.StagePart) -> bool:
    fields = np.frombuffer(record.fields, r.STAGED_FIELD)
    if not state.open_volumes.issuperset(set(fields["volume"].tolist()) - {0}):
        return False
    variables = fields["variable"].tolist()
    if not all(state.tables.variables[number].variable.key for number in variables):
        return False  # One was forgotten during the upload.
    if record.step not in state.tables.staged and state.tables.staged.keys() & record.unless:
        return False
    staged = state.tables.staged.setdefault(record.step, Staged(record.at, {}))
    kept = {number: part for number, part in staged.parts.items() if not record.replaces(part)}
    if lasts_longer(state, record, staged):
        # Begun anew, so that no commit with the shorter expiry follows.
        longer = replace(staged.parts[record.part], expires=record.expires, at=record.at)
        begun = max(record.at, math.nextafter(staged.begun, math.inf))
        state.tables.staged[record.step] = Staged(begun, staged.parts | {record.part: longer})
        return True
    if record.part in kept or not all(map(record.fits, kept.values())):
        return False
    if len(kept) < len(staged.parts):  # Begun anew, so that no commit of the old parts follows.
        unstage(state, record.step, staged.begun)
        staged = state.tables.staged[record.step] = Staged(record.at, kept)
    staged.parts[record.part] = record
    return True


@revised
def lasts_longer(state: State, record: r.StagePart, staged: Staged) -> bool:
    """Whether it is a part that waits, sent again with a later expiry."""
    first = staged.parts.get(record.part, record)
    return record.fits(first) and record.digest == first.digest and record.expires > first.expires


def unstage(state: State, step: str, begun: float, *, is_saved: bool = False) -> list[int] | None:
    """Drops a staged step. Returns the volumes of its parts, or None if it has gone already."""
    staged = state.tables.staged.get(step)
    if staged is None or staged.begun != begun:
        return None
    del state.tables.staged[step]
    fields = np.frombuffer(b"".join(part.fields for part in staged.parts.values()), r.STAGED_FIELD)
    volumes = np.unique(fields["volume"]).tolist()
    if not is_saved:
        discard(state, fields[fields["volume"] > 0][["volume", "column", "position"]].tolist())
    state.note_shrunk(set(volumes) - state.open_volumes)
    return volumes


@revised
def discard(state: State, addresses: list[Address]) -> None:
    """Lets upkeep free these staged fields without keeping them aside."""
    for number, own in itertools.groupby(sorted(addresses), itemgetter(0)):
        places = ((column, position) for _, column, position in own)
        state.tables.discarded[number] = state.tables.discarded.get(number, frozenset()).union(
            places
        )
    state.note_shrunk({number for number, *_ in addresses} - state.open_volumes)


def abandon(state: State, record: r.Abandon) -> bool:
    staged = state.tables.staged.get(record.step)
    touched = unstage(state, record.step, record.begun)
    if staged and touched is not None and record.part is not None:
        kept = {number: part for number, part in staged.parts.items() if number != record.part}
        if kept:  # Begun anew, so that no commit with that part follows.
            state.tables.staged[record.step] = Staged(math.nextafter(staged.begun, math.inf), kept)
    close(state, touched or [])  # Only a closed volume gives up fields that no commit named.
    return touched is not None
