"""What a site in maintenance may not log, and how the others keep its account."""

import typing

from msgspec.structs import replace

from cubelake.catalog import records as r
from cubelake.catalog.rules.backlogs import is_outdated, leave_service
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.revisions import revised
from cubelake.catalog.state.rows import Account, Maintenance
from cubelake.catalog.state.tables import Tables

REFUSED = -1  # the outcome of a record that would make the site's account untrue
_STAGES = typing.get_args(r.MaintenanceStage)
_WRITES = (
    r.Commit
    | r.StagePart
    | r.AddFacts
    | r.Keep
    | r.KeepMirrored
    | r.Release
    | r.Define
    | r.Declare
    | r.CopySpacing
    | r.Relabel
    | r.NoteSenders
    | r.EndMixed
    | r.Expire
    | r.FindOverdue
    | r.Forget
)
_NEWS = r.Learn | r.Lengthen | r.MoveCursor | r.DropCursor | r.ApplyDeferred | r.EndHold


def refuses(maintenance: Maintenance, record: r.Record) -> bool:
    if maintenance.stage == "over":
        return False
    is_returning = maintenance.stage in ("ending", "rescued")
    return isinstance(record, _WRITES if is_returning else _WRITES | _NEWS)


def refusal(tables: Tables) -> str:
    if tables.maintenance.stage != "rescued":
        return f"{tables.site} is in maintenance, and takes no changes"
    return (
        f"{tables.site} was rescued or restored, and takes no changes while another site may take"
        f" it to be in maintenance. `cubelake maintenance LAKE {tables.site} --end` says which it"
        " waits for"
    )


def allow_for_lost_period(tables: Tables) -> None:
    """A site that is known to be in maintenance stays so, and its return ends a lost period too."""
    if tables.maintenance.stage == "over":
        tables.maintenance = replace(tables.maintenance, stage="rescued")
        leave_service(tables)


@revised
def advance(state: State, record: r.AdvanceMaintenance) -> None:
    if record.stage == "rescued":  # as a restored site notes
        allow_for_lost_period(state.tables)
    else:
        go_forward(state.tables, record, state.index)


def go_forward(tables: Tables, record: r.AdvanceMaintenance, index: int) -> None:
    """A period's stages only go forward, so a record that comes late or twice does nothing."""
    before = tables.maintenance
    if record.stage == "stopping" and before.stage == "over" and record.period > before.period:
        tables.maintenance = Maintenance(record.period, "stopping")
    elif record.period == before.period:
        stage = max(before.stage, record.stage, key=_STAGES.index)
        closed_at = before.closed_at or index * (stage != "stopping")
        keepers = tuple(sorted({*before.keepers, *record.keepers}))
        tables.maintenance = Maintenance(before.period, stage, closed_at, keepers)
        # A site that closed before format 6 has yet to note what it may have missed.
        if before.stage in ("stopping", "closed") and stage != before.stage:
            leave_service(tables)


def change_account(tables: Tables, record: r.AccountRecord) -> bool:
    """Nothing brings back a period that has ended, or that a later one has followed."""
    account = tables.accounts.get(record.site, Account())
    if record.period > account.period:
        account = Account(record.period)
    if record.period < account.period or account.has_ended:
        return False
    if changed := _changed(account, record):
        tables.accounts[record.site] = changed
    return bool(changed)


def _changed(account: Account, record: r.AccountRecord) -> Account | None:
    match record:
        case r.AccountPiece() | r.RelyOnAccount() if account.in_force:
            return account
        case r.AccountPiece():
            pieces = account.pieces if record.digest == account.digest else ()
            if record.number == len(pieces):
                return replace(account, digest=record.digest, pieces=(*pieces, record.piece))
            return account if record.number < len(pieces) else None
        case r.RelyOnAccount():
            is_whole = (record.digest, record.pieces) == (account.digest, len(account.pieces))
            return replace(account, in_force=record) if is_whole else None
        case r.Defer():
            kept = [old for old in account.deferred if not is_outdated(old, record.records)]
            return replace(account, deferred=(*kept, *record.records))
    return Account(account.period, has_ended=True, deferred=account.deferred)
