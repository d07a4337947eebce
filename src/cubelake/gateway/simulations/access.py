"""Who may read a run, and who may hide its fields.

Every run has an owner: its project, or else its first writer. An open run that began before first
writers were recorded belongs to the writers of the sites that had it then.
"""

from collections.abc import Iterable

from cubelake.catalog.records import Owner
from cubelake.errors import Forbidden
from cubelake.gateway.simulations.spreading import Spreader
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


async def require_owner(
    spreader: Spreader, runs: Iterable[RunName], caller: Identity | None
) -> None:
    """Raises Forbidden unless the caller may hide the runs' fields. None is the lake itself."""
    if caller is None or caller.sees is None:
        return
    for record in await spreader.look_up(sorted(set(runs))):
        if is_owner(record, caller):
            continue
        if record.run.project:
            raise Forbidden("only the writers of its project may change a simulation")
        owners = (
            one.replace(SITE, "the writers of ", 1) if one.startswith(SITE) else one[len(SUBJECT) :]
            for one in sorted(owners_of(record))
        )
        raise Forbidden(
            f"{record.run.name!r} belongs to {' and '.join(owners)}, and only its owner or an admin"
            " may replace or hide its fields or grid file. Nothing was changed: ask one of them."
            " Writers who share a run should begin it in a project"
        )
