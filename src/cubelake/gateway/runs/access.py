"""Who may read a run, and who may change what its readers get.

Every run has an owner: its project, or else its first writer. An open run that began before first
writers were recorded belongs to the writers of the sites that had it then. One that several
writers began, each unaware of the others, belongs to none of them alone.
"""

from collections.abc import Iterable

from cubelake.catalog.records import Owner
from cubelake.errors import Forbidden, Unavailable
from cubelake.gateway.runs.spreading import Spreader
from cubelake.model.field import GRID_STREAM_PREFIX
from cubelake.protocol.api import Access
from cubelake.runs import doubt
from cubelake.runs.record import RunName, RunRecord
from cubelake.security.tokens import Identity, Projects, is_member

SUBJECT, SITE = "subject:", "site:"  # the kinds of owner in `RunRecord.writers`


def access_to(owner: Owner, projects: Projects) -> Access:
    """`projects` are those of whoever is told."""
    is_told = not doubt.is_stand_in(owner.project) and is_member(projects, owner.project)
    return Access((is_told and owner.project) or None, owner.published or not owner.project)


def owners_of(record: RunRecord) -> frozenset[str]:
    """Returns the owners of an open run. It has none until it has begun."""
    recorded = frozenset(one for one in record.writers if one.startswith((SUBJECT, SITE)))
    return recorded or frozenset(SITE + site for site in record.sites)


def is_owner(record: RunRecord, caller: Identity) -> bool:
    if record.run.project:
        return is_member(caller.sees, record.run.project)
    owners = owners_of(record)
    sites = {one.removeprefix(SITE) for one in owners if one.startswith(SITE)}
    subjects = {one.removeprefix(SUBJECT) for one in owners if one.startswith(SUBJECT)}
    return subjects <= {caller.subject} and (not sites or caller.site in sites)


async def require_owner(
    spreader: Spreader,
    runs: Iterable[RunName],
    caller: Identity | None,
    *,
    is_local: bool = False,
    is_unseen: bool = False,
) -> None:
    """Raises unless the caller may hide the runs' fields, declare them, or change their grid.

    A caller of None is the lake itself. A change `is_local` if it stays within the caller's site,
    as a grid file's always does. That site's admin may make it, whoever owns an open run.
    A change `is_unseen` if it will also hide what silent sites hold.
    """
    if caller is None or caller.sees is None or not (named := set(runs)):
        return
    grid_files = {run for run in named if run.name.startswith(GRID_STREAM_PREFIX)}
    records, silent = await spreader.look_up(sorted(named))
    for record in (one for one in records if not is_owner(one, caller)):
        if record.run.project:
            raise Forbidden("only the writers of its project may change a simulation")
        is_regridded = record.run not in named - grid_files
        if caller.role == "admin" and (is_local or is_regridded):
            continue
        if grid_files or record.sites - {caller.site}:
            raise _refusal(record)
        if silent:
            raise Unavailable(
                f"{record.run.name!r} is not yours, and {silent[0]} cannot be asked whether it has"
                " any of it. Nothing was changed: try again later, or ask the run's owner"
            )
    if is_unseen:
        _require_sole_beginning(records, silent)


def _require_sole_beginning(records: list[RunRecord], silent: list[str]) -> None:
    for record in records:
        if unaware := doubt.unaware(record, silent):
            raise Unavailable(
                f"{unaware[0]} has been silent since {record.run.name!r} began, and may hold"
                " another writer's run with its keys. Nothing was changed: try again once it"
                " answers, or ask an admin of the whole lake"
            )


def _refusal(record: RunRecord) -> Forbidden:
    owners = [
        one.replace(SITE, "the writers of ", 1) if one.startswith(SITE) else one[len(SUBJECT) :]
        for one in sorted(owners_of(record))
    ]
    is_shared = len(owners) > 1 and any(one.startswith(SUBJECT) for one in record.writers)
    return Forbidden(
        f"{record.run.name!r} belongs to {' and '.join(owners)}"
        + (", who began it apart. Only" if is_shared else ". Only its owner or")
        + " an admin of the whole lake may hide its fields or declare its schedule while it is at"
        " sites that your token may not write. Its grid file is for them or the site's admin to"
        " change. Nothing was changed: ask one of those, or share runs in a project"
    )
