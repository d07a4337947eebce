"""The earlier forms of the rules by which steps are staged, saved, expired and forgotten."""

from collections.abc import Iterator

from msgspec.structs import replace

from cubelake.catalog import records as r
from cubelake.catalog.migrations import upgrading
from cubelake.catalog.migrations.forms import before, began_in
from cubelake.catalog.rules import commits, drains, forgetting, maintenance, revising, staging
from cubelake.catalog.runs import cursors, lost_orders, numbering, resaved, same_bytes, step_expiry
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.rows import SimulationRow
from cubelake.catalog.state.spans import Streams
from cubelake.catalog.state.stream import Stream
from cubelake.model.moments import Moments
from cubelake.runs.record import FieldSelection, RunRecord

Completed = list[tuple[str, float]]

began_in(2, commits.add_to_simulations)
began_in(2, numbering.enter)
began_in(2, numbering.learn_names)
began_in(2, step_expiry.share_expiries)
began_in(3, forgetting.note_lapsed)
began_in(4, commits.supersede_earlier_versions)
began_in(4, cursors.forget)
began_in(4, staging.discard)
began_in(4, staging.lasts_longer, False)
began_in(5, forgetting.last_withdrawal, 0)
began_in(5, same_bytes.name_steps)
began_in(6, drains.follow_disk)
began_in(6, lost_orders.note_repeat)
began_in(6, revising.may_be_described_anew, False)


@before(4, commits.may_commit)
def _may_commit(state: State, record: r.Commit, completed: Completed) -> bool:
    """An upload could repeat a step that had expired meanwhile."""
    is_current = record.restarts_seen in (None, len(state.tables.restarts))
    return is_current and commits.may_commit.present(state, replace(record, at=0.0), completed)


@before(3, commits.hidden_first)
def _hidden_first(state: State, record: r.Commit) -> list[FieldSelection]:
    restarted = (one for append in record.appends for one in _restarted(state, record, append))
    return [*commits.hidden_first.present(state, record), *restarted]


def _restarted(state: State, record: r.Commit, append: r.Append) -> Iterator[FieldSelection]:
    steps = Moments.unpack(append.moments).pairs()
    for number, first, length, spacing in commits.extents_of(append) if record.restarts else ():
        variable = state.tables.variables[number].variable
        for moment in steps[first - append.after - 1 :: spacing][:length]:
            is_reached = any(upgrading.supersedes(one, variable, moment) for one in record.restarts)
            if is_reached and (saved := state.locate(number, moment)):
                step = saved.sequence, saved.sequence
                yield FieldSelection(saved.stream.name, (step,), frozenset([number]))


@before(6, commits.save)
def _save(state: State, record: r.Commit, completed: Completed) -> None:
    tables = state.tables
    for restart in record.restarts:
        upgrading.apply_restart(state, restart)
    commits.save.present(state, replace(record, replayed=()), completed)
    if record.mirror:
        known = tables.mirrors[record.mirror.id]
        tables.mirrors[record.mirror.id] = replace(known, saved=(*known.saved, state.index))
    for append in record.appends if tables.format < 4 else ():
        tables.streams[append.stream].uploads = b""


@before(6, commits.append_all)
def _append_all(state: State, record: r.Commit) -> dict[str, list[int]]:
    newcomers = commits.append_all.present(state, record)
    for append in record.appends:
        stream = state.tables.streams[append.stream]
        if state.tables.format < 2:
            stream.born = 0
        if record.copied:
            stream.note_copied(append.after + 1)
        stream.note_mirrored(append.mirrored)
        if record.unchecked:
            stream.note_unchecked(append.after + 1, record.at)
    return newcomers


def expire(state: State, now: float) -> None:
    """As before format 6, which noted no endings."""
    commits.keep_due_steps(state, now)
    resaved.keep_due_steps(state, now)
    tables = state.tables
    kept_since = min((entry for _, entry in tables.kept_snapshots.values()), default=state.index)
    for _, name in state.live_streams.up_to(now):
        stream = tables.streams[name]
        if tables.format >= 5:
            stream.note_lifetimes(now, state.index, kept_since)
        state.note_shrunk(stream.expire(now))
        if tables.format >= 2:
            stream.expired_at = state.index
        state.note_change(stream)


@before(6, step_expiry.of_the_name)
def _of_the_simulation(state: State, stream: Stream) -> Streams:
    return numbering.streams_of(state, stream.simulation)


@before(6, maintenance.advance)
def _advance(state: State, record: r.AdvanceMaintenance) -> None:
    maintenance.go_forward(state.tables, record, state.index)


@before(4, forgetting.last_number)
def _last_number(state: State, simulation: SimulationRow, secret: str) -> dict[str, int]:
    return {} if secret else {simulation.name: simulation.last}


@before(5, forgetting.is_stated)
def _is_stated(state: State, record: RunRecord) -> bool:
    return bool(record.seen or ((record.published or record.schedule) and state.tables.format == 4))
