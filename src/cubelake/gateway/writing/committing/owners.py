"""Which project an upload's simulations belong to, and whether its writer may add to them."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import OPEN, Owner, Ownership
from cubelake.catalog.view import View
from cubelake.errors import Conflict, Forbidden, OverQuota, Unavailable
from cubelake.gateway.other_sites.summaries import Summaries
from cubelake.gateway.simulations.comparing import Comparer
from cubelake.gateway.writing.fields import Terms, UploadedField, by_run
from cubelake.security.tokens import is_member

# The same for any bytes, dates and project, so that it tells an outsider no more than it must.
NOT_YOURS = "this token may not write under that name or those keys: choose others"


@dataclass(frozen=True)
class Owners:
    by_name: dict[str, Owner] = field(default_factory=dict)  # of each stream asked for
    by_keys: dict[str, str] = field(default_factory=dict)  # the project of each default name

    def project_of(self, one: UploadedField) -> str:
        return self.by_name.get(one.stream, OPEN).project

    def check(self, view: View) -> None:
        """Raises Unavailable if another project's writer has begun the simulation meanwhile."""
        named = ((view.owner_by_name(name), own.project) for name, own in self.by_name.items())
        if any(now and now.project != project for now, project in named) or any(
            view.project_by_keys(name) not in (None, own) for name, own in self.by_keys.items()
        ):
            raise Unavailable("another writer has just begun that simulation; send it again")

    def charge(self, view: View, site: str, new: list[UploadedField]) -> dict[str, int]:
        """The bytes that each project gains. Raises OverQuota."""
        charges: Counter[str] = Counter()
        for one in new if any(self.by_keys.values()) else ():
            charges[self.project_of(one)] += one.size
        for project, more in charges.items():
            if not view.has_quota_for(project, more):
                raise OverQuota(
                    f"{project} keeps {view.use_of(project):,} bytes at {site}, and {more:,} more"
                    f" would pass its quota of {view.quotas[project]:,}. They were not saved: wait"
                    " for steps to expire, or ask the site's admin for more"
                )
        return dict(charges)

    def for_commit(
        self, steps: dict[tuple[str, int], list[UploadedField]], charges: dict[str, int]
    ) -> Ownership | None:
        """`steps`: the new fields, by the stream and sequence that they are to have."""
        owned = {name: self.by_name.get(own[0].stream, OPEN) for (name, _), own in steps.items()}
        owned = {name: owner for name, owner in owned.items() if owner.project}
        return Ownership(owned, self.by_keys, charges) if self.by_keys else None


async def find_owners(
    catalog: Replica,
    comparer: Comparer,
    summaries: Summaries,
    fields: list[UploadedField],
    terms: Terms,
) -> Owners:
    """This site's records decide. A simulation that is new here has its owner elsewhere."""
    view = catalog.view
    if view.format < 2:
        heard_of = (summaries.owner_of(name) for name in {one.stream for one in fields})
        if theirs := {owner.project for owner in heard_of if owner}:
            _choose(theirs, terms, "this upload")
            await catalog.require_format(2, "saving a project's simulation")
        return Owners()
    samples = list({(one.stream, one.variable): one for one in fields}.values())
    names = sorted({one.stream for one in samples})
    known = all(view.owner_by_name(one.stream) and view.streams_of(one.variable) for one in samples)
    if not (terms.project or view.has_projects) and (known or not comparer.others):
        return Owners()
    defaults: defaultdict[str, set[str]] = defaultdict(set)  # by stream. A grid file has none.
    for run, own in by_run(view, samples).items():
        for stream in {one.stream for one in own}:
            defaults[stream].add(run.name)
    view = view if known else await catalog.sync()
    asked = {
        default
        for name in names
        for default in defaults[name]
        # A project's next forecast may have been published where it began.
        if (here := view.project_by_keys(default)) is None
        or (here and not view.owner_by_name(name))
    }
    held, owners = await comparer.owners_elsewhere(sorted(asked)), Owners()
    for name in names:
        named, heard = view.owner_by_name(name), summaries.owner_of(name)
        keys_here = {d: owners.by_keys.get(d, view.project_by_keys(d)) for d in defaults[name]}
        projects = {
            one for one in (named and named.project, *keys_here.values()) if one is not None
        }
        if heard and not projects:
            projects.add(heard.project)
        for default in (default for default, here in keys_here.items() if here is None):
            theirs = {one.project for one in held.get(default, ())}
            projects |= (theirs & {terms.project}) or (theirs - {""}) or theirs
        project = _choose(projects, terms, name)
        there = (one for default in defaults[name] for one in held.get(default, ()))
        shown = any(one.project == project and name in one.published for one in there)
        owners.by_name[name] = named or Owner(project, shown or heard == Owner(project, True))
        owners.by_keys.update(dict.fromkeys(sorted(defaults[name]), project))
    return owners


def _choose(projects: set[str], terms: Terms, name: str) -> str:
    """The upload's project. `projects` already have its name or keys; "" is open data."""
    if not all(is_member(terms.projects, project) for project in projects):
        raise Forbidden(NOT_YOURS)
    wanted = projects | ({terms.project} if terms.project else set())
    if len(wanted) > 1:
        whose = " and ".join(f"of {one}" if one else "open to all" for one in sorted(projects))
        raise Conflict(
            f"the name or the keys of {name!r} are already {whose}. A simulation has one project"
            " for good: use another name and `expver`"
        )
    return next(iter(wanted), "")
