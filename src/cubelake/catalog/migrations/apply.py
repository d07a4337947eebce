"""The records that had another effect before format 5, or that only earlier formats have."""

from cubelake.catalog import records as r
from cubelake.catalog.migrations import publishing, sparing, upgrading
from cubelake.catalog.migrations.old_schedule import OldSchedule
from cubelake.catalog.rules import scheduling
from cubelake.catalog.runs import hiding
from cubelake.catalog.state.indexed import State


def apply_frozen(state: State, record: r.AnyRecord) -> int | None:
    """Returns the record's outcome, or None if the present rule holds for it."""
    match record:
        case r.Restart():
            return upgrading.apply_restart(state, record)
        case r.Withdraw():
            hiding.hide(state, record.selections, "withdrawn", record.reason, at=record.at)
        case r.Publish():
            publishing.publish(state, record.simulations)
        case r.CopySpacing():
            scheduling.copy_spacing(state, record.variables, OldSchedule.unpack(record.original))
        case r.NoteSent():
            sparing.note_sent(state.tables, record)
        case r.NoteRepeat():  # Only gateways of an older release ask.
            state.tables.repeats = [*state.tables.repeats[-9999:], record]
        case _:
            return None
    return True
