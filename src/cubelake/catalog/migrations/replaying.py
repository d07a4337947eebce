"""Applies a record as the format that it was logged in did."""

from cubelake.catalog import records as r
from cubelake.catalog.migrations import (
    older_attempts,
    older_changes,
    older_commits,
    older_news,
    upgrading,
)
from cubelake.catalog.migrations.forms import forms_of, in_force
from cubelake.catalog.migrations.scheduling import OldSchedule
from cubelake.catalog.rules import apply as rules
from cubelake.catalog.rules import maintenance, scheduling
from cubelake.catalog.runs import hiding
from cubelake.catalog.state.indexed import State
from cubelake.protocol.formats import FORMAT
from cubelake.runs.record import RunRecord


def is_older(state: State, record: r.AnyRecord) -> bool:
    return state.tables.format < FORMAT or isinstance(record, r.LearnOlder)


def migrate(state: State) -> None:
    """Takes a state that has no log of its own to the present format."""
    for record in upgrading.upgrades_from(state.tables.format):
        apply(state, record)


def foresee(state: State, news: RunRecord) -> None:
    """Takes facts from before format 6 into a closed site's account. That compares no bytes."""
    with in_force(state, forms_of(5)):
        older_news.learn(state, news, (), RunRecord(news.run), 0.0)


def apply(state: State, record: r.AnyRecord) -> int:
    stored = 5 if isinstance(record, r.LearnOlder) else state.tables.format
    with in_force(state, forms_of(stored)):
        if stored < 5 and (outcome := _apply_before_5(state, record)) is not None:
            return outcome
        if isinstance(record, r.Upgrade):
            upgrading.upgrade(state, record)
            return True
        return (_apply_before_6 if state.tables.format < 6 else rules.apply)(state, record)


def _apply_before_6(state: State, record: r.AnyRecord) -> int:
    tables, disks, outcome = state.tables, state.tables.disks, 1
    match record:
        case r.NoteFormat():
            tables.formats[record.site] = record.format
        case r.Retire():
            tables.retired = frozenset(record.nodes)
        case r.Expire() if not maintenance.refuses(tables.maintenance, record):
            older_commits.expire(state, record.now)
        case _:
            outcome = rules.apply(state, record)
    if isinstance(record, r.Drain):  # It went by name alone.
        tables.disks = disks
    tables.admins, tables.backlogs = frozenset(), {}  # Neither was kept.
    return outcome


def _apply_before_5(state: State, record: r.AnyRecord) -> int | None:
    """Returns the record's outcome, or None if format 5's rule holds for it."""
    match record:
        case r.Restart():
            return upgrading.apply_restart(state, record)
        case r.Withdraw():
            hiding.hide(state, record.selections, "withdrawn", record.reason, at=record.at)
        case r.Publish():
            older_changes.publish(state, record.simulations)
        case r.CopySpacing():
            scheduling.copy_spacing(state, record.variables, OldSchedule.unpack(record.original))
        case r.NoteSent():
            older_attempts.note_sent(state.tables, record)
        case r.NoteRepeat():
            state.tables.repeats = [*state.tables.repeats[-9999:], record]
        case _:
            return None
    return True
