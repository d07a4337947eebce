"""How each record changes the state. Deterministic: every gateway must come to the same result."""

from cubelake.catalog import records as r
from cubelake.catalog.eras import ERAS_KEPT, Era
from cubelake.catalog.rules import (
    backlogs,
    commits,
    drains,
    maintenance,
    mirroring,
    releasing,
    revising,
    scheduling,
    staging,
    volumes,
)
from cubelake.catalog.rules.forgetting import forget, forget_if_misdescribed
from cubelake.catalog.runs import cursors, elsewhere, mixing, projects, recording, same_bytes
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.rows import Known
from cubelake.query import Schedule
from cubelake.query.schedules.declared import Declarations


def apply(state: State, record: r.AnyRecord) -> int:
    tables = state.tables
    if maintenance.refuses(tables.maintenance, record):
        return maintenance.REFUSED
    match record:
        case r.Commit():
            return commits.commit(state, record)
        case r.AddFacts():
            recording.add_facts(state, record)
        case r.Learn():
            recording.take_news(state, record)
        case r.Keep():
            return releasing.keep(state, record)
        case r.Release():
            return releasing.release(state, record)
        case r.OrderMirror():
            return mirroring.order(state, record)
        case r.EndMirror():
            mirroring.end(tables, record)
        case r.NoteMirrored():
            mirroring.note_progress(tables, record)
        case r.KeepMirrored():
            if mirroring.note_kept(tables, record):
                commits.lengthen(state, *record.lengthen)
        case r.ConfirmCorrection():
            tables.corrections.pop(record.id, None)
        case r.AdvanceMaintenance():
            maintenance.advance(state, record)
        case r.AccountPiece() | r.RelyOnAccount() | r.Defer() | r.EndAccount():
            return maintenance.change_account(tables, record)
        case r.BeginBacklog() | r.AddToBacklog() | r.MergeBacklog():
            return backlogs.change(tables, record)
        case r.ApplyDeferred():
            backlogs.apply_deferred(state, record)
        case r.HoldSteps():
            backlogs.hold(state, record)
        case r.NoteHeard():
            backlogs.note_heard(tables, record)
        case r.EndHold():
            backlogs.end_hold(state, record)
        case r.SetQuota():
            projects.set_quota(tables, record.project, record.bytes)
        case r.AcceptGridFile():
            projects.accept_grid_file(tables, record)
        case r.NoteWriter():
            elsewhere.note_writer(tables, record)
        case r.NoteInquiry():
            elsewhere.note_inquiry(tables, record, state.index)
        case r.NoteSameBytes():
            same_bytes.note(state, record)
        case r.NoteSenders():
            recording.note_senders(state, record)
        case r.EndMixed():
            mixing.end_marks(state, record)
        case r.NoteRivals():
            elsewhere.note_rivals(tables, record)
        case r.Relabel():
            return revising.apply_relabel(state, record)
        case r.StagePart():
            return staging.stage(state, record)
        case r.Open():
            return volumes.open_volume(state, record)
        case r.Place():
            return volumes.place(state, record)
        case r.BeginStripe():
            return volumes.begin_stripe(state, record)
        case r.Seal():
            return volumes.seal(state, record)
        case r.NoteZones():
            volumes.note_zones(state, record)
        case r.Drop():
            return volumes.drop(state, record.volume)
        case r.Abandon():
            return staging.abandon(state, record)
        case r.Identify():
            return volumes.identify(state, record)
        case r.Enrol():
            return volumes.enrol(state, record)
        case r.Define():
            _define(state, record)
        case r.Declare():
            scheduling.declare(state, record.variables, Declarations.unpack(record.schedule))
        case r.CopySpacing():
            scheduling.copy_spacing(state, record.variables, Schedule.unpack(record.original))
        case r.Expire():
            commits.expire(state, record.now)
        case r.FindOverdue():
            return releasing.find(state, record)
        case r.KeepSnapshot():
            return _keep_snapshot(state, record)
        case r.DropSnapshot():
            if (kept := tables.kept_snapshots.get(record.name)) and kept[0] == record.ticket:
                del tables.kept_snapshots[record.name]
                tables.snapshot_ends.pop(record.name, None)
        case r.EndSnapshots():
            for name, end in record.ends.items():
                if name in tables.kept_snapshots:
                    tables.snapshot_ends.setdefault(name, end)
        case r.Forget():
            forget(state, record.streams)
        case r.Close():
            volumes.close(state, record.volumes)
        case r.Lengthen():
            return commits.lengthen(state, record)
        case r.MoveCursor():
            return cursors.move(tables, record)
        case r.DropCursor():
            return cursors.drop(tables, record)
        case r.Drain():
            drains.drain(tables, record)
        case r.NoteRemoval():
            is_removed = record.is_removed and record.node in tables.draining
            (tables.removed.add if is_removed else tables.removed.discard)(record.node)
        case r.Revoke():
            for name, when in record.tokens.items():
                tables.revoked[name] = max(tables.revoked.get(name, 0.0), when)
            state.revoked_at = state.index
        case r.NoteToken():
            known = (*tables.tokens.values(), record.token)
            admins = (one for one in known if one.role == "admin")
            tables.admins |= {(one.subject, one.site or "") for one in admins}
            tables.tokens = {token.id: token for token in known if token.expires > record.now}
        case r.ListGateways():
            tables.gateways = dict.fromkeys(record.identities, 0)
        case r.NoteEdition():
            tables.editions[record.gateway] = record.edition
        case r.EndNewness():
            tables.is_new, tables.acquainted_with = False, frozenset(record.running)
        case r.NameHolders():
            tables.log_holders, tables.retired = tuple(record.nodes), frozenset()
        case r.WriteOff():
            tables.written_off = frozenset(record.nodes)
        case r.NoteClock():
            tables.clock = record.note
        case r.Anchor():
            tables.anchored = record.generation
        case r.BeginEra():
            tables.eras = [*tables.eras[1 - ERAS_KEPT :], Era(state.index, record.name)]
        case r.NoteEras():
            tables.awaits_eras = False
    return True


def _keep_snapshot(state: State, record: r.KeepSnapshot) -> bool:
    kept = state.tables.kept_snapshots
    if record.name in kept:
        kept[record.name] = record.ticket, kept[record.name][1]
    elif record.name == record.ticket:
        changed = (state.tables.streams[name] for _, name in state.by_change.above(record.entry))
        if not any(one.lifetimes and one.lifetimes.earlier > record.entry for one in changed):
            kept[record.name] = record.ticket, record.entry
    return record.name in kept


def _define(state: State, record: r.Define) -> None:
    for grid in record.grids:
        state.tables.grids.setdefault(grid.name, grid)
    for variable in record.variables:
        number = state.numbers.get(variable.identity)
        if number is None or forget_if_misdescribed(state, number, variable):
            state.tables.variables.append(Known(variable.with_shared_texts()))
            state.index_variable(variable)
        else:
            revising.redescribe(state, number, variable)
