"""The rules by which the parts of a step wait for each other."""

import math
from typing import TypeVar

import numpy as np
from msgspec.structs import replace

from cubelake.catalog import records as r
from cubelake.catalog.rules.volumes import close
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.tables import JobSeen, Staged, Tables

K = TypeVar("K")
V = TypeVar("V")
REMEMBERED = 10_000  # steps that several jobs made, jobs, and repeats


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
    if state.tables.format >= 4 and _lasts_longer(record, staged):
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
    if record.job:
        seen = state.tables.jobs.get(record.job, JobSeen(state.index, 0))
        _remember(state.tables.jobs, record.job, seen._replace(last=state.index))
    return True


def note_repeat(tables: Tables, record: r.NoteRepeat) -> None:
    tables.repeats.append(record)
    del tables.repeats[:-REMEMBERED]


def _lasts_longer(record: r.StagePart, staged: Staged) -> bool:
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
    tables = state.tables
    for number in filter(None, volumes) if tables.format >= 4 and not is_saved else ():
        places = fields[fields["volume"] == number][["column", "position"]].tolist()
        tables.discarded[number] = tables.discarded.get(number, frozenset()).union(places)
    state.note_shrunk(set(volumes) - state.open_volumes)
    return volumes


def abandon(state: State, record: r.Abandon) -> bool:
    staged = state.tables.staged.get(record.step)
    touched = unstage(state, record.step, record.begun)
    if staged and touched is not None and record.part is not None:
        kept = {number: part for number, part in staged.parts.items() if number != record.part}
        if kept:  # Begun anew, so that no commit with that part follows.
            state.tables.staged[record.step] = Staged(math.nextafter(staged.begun, math.inf), kept)
    close(state, touched or [])  # Only a closed volume gives up fields that no commit named.
    return touched is not None


def note_makers(state: State, step: str) -> None:
    """Remembers who made a step that is now whole, if its parts named no attempt.

    Only gateways that know no format 4 ask, but all of a site's must hold the same tables.
    """
    tables, parts = state.tables, state.tables.staged[step].parts
    tables.mixable.pop(step, None)
    step = _once_saved(tables, step)
    tables.mixable.pop(step, None)
    tables.makers.pop(step, None)
    if any(part.named for part in parts.values()):
        return
    if sum(part.supersedes for part in parts.values()) > 1:
        _remember(tables.mixable, step, None)
    jobs = {number: part.job for number, part in parts.items() if part.job in tables.jobs}
    if len(set(jobs.values())) > 1:
        _remember(tables.makers, step, jobs)
    for job in jobs.values():
        if not tables.jobs[job].first_step:
            tables.jobs[job] = tables.jobs[job]._replace(first_step=state.index)


def _once_saved(tables: Tables, step: str) -> str:
    """Drops the project from a staged step's name, since a project that was in doubt changes."""
    return step.partition("\n")[0] if tables.format >= 3 else step


def _remember(table: dict[K, V], key: K, value: V) -> None:
    table.pop(key, None)
    table[key] = value
    if len(table) > REMEMBERED:
        del table[next(iter(table))]
