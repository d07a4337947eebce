"""Who may read a run, and who may hide its fields.

Every run has an owner: its project, or else its first writer. An open run that began before first
writers were recorded belongs to the writers of the sites that had it then.
"""

from collections.abc import Iterable

from cubelake.catalog.records import Owner
from cubelake.errors import Forbidden
from cubelake.gateway.simulations.spreading import Spreader
from cubelake.model.field import GRID_STREAM_PREFIX
from cubelake.protocol.api import Access
from cubelake.security.tokens import Identity, Projects, is_member
from cubelake.simulations import doubt
from cubelake.simulations.record import RunName, RunRecord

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
    owners, names = owners_of(record), {SUBJECT + caller.subject}
    names.update(SITE + site for site in record.sites if caller.site in (None, site))
    return caller.role == "admin" or not owners or not owners.isdisjoint(names)


async def _writes_wherever_it_is(spreader: Spreader, record: RunRecord, caller: Identity) -> bool:
    """Such a writer may hide an open run's fields."""
    if record.run.project:
        return False
    if caller.site is None:
        return True
    own = {caller.site}
    return record.sites <= own and (await spreader.fetch(record.run)).sites <= own


async def require_owner(
    spreader: Spreader, runs: Iterable[RunName], caller: Identity | None
) -> None:
    """Raises Forbidden unless the caller may act as the runs' owner. None is the lake itself."""
    if caller is None or caller.sees is None:
        return
    named = sorted(set(runs))
    has_grid_file = any(run.name.startswith(GRID_STREAM_PREFIX) for run in named)
    for record in await spreader.look_up(named):
        if is_owner(record, caller):
            continue
        if not has_grid_file and await _writes_wherever_it_is(spreader, record, caller):
            continue
        if record.run.project:
            raise Forbidden("only the writers of its project may change a simulation")
        owners = (
            one.replace(SITE, "the writers of ", 1) if one.startswith(SITE) else one[len(SUBJECT) :]
            for one in sorted(owners_of(record))
        )
        raise Forbidden(
            f"{record.run.name!r} belongs to {' and '.join(owners)}. Only its owner or an admin"
            " may change its grid file, or hide its fields while it is at sites that your token"
            " may not write. Nothing was changed: ask one of them, or share runs in a project"
        )
