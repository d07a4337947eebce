"""Which project an upload's simulations belong to, and whether its writer may add to them."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import OPEN, Owner, Ownership
from cubelake.catalog.view import View
from cubelake.errors import Conflict, Forbidden, OverQuota, Unavailable
from cubelake.gateway.other_sites.summaries import Summaries
from cubelake.gateway.simulations.calls import Run
from cubelake.gateway.simulations.comparing import Comparer, Holders
from cubelake.gateway.writing.fields import Terms, UploadedField, by_run
from cubelake.security.tokens import is_member
from cubelake.simulations import doubt

# The same for any bytes, dates and project, so that it tells an outsider no more than it must.
NOT_YOURS = "this token may not write under that name or those keys: choose others"


@dataclass(frozen=True)
class Owners:
    by_name: dict[str, Owner] = field(default_factory=dict)  # of each stream asked for
    by_keys: dict[str, str] = field(default_factory=dict)  # the project of each default name

    def project_of(self, one: UploadedField) -> str:
        return self.by_name.get(one.stream, OPEN).project

    def by_run(self, view: View, fields: list[UploadedField]) -> dict[Run, list[UploadedField]]:
        runs = by_run(view, fields).items()
        return {run._replace(project=self.by_keys.get(run.name, "")): own for run, own in runs}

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
    """This site's catalog decides. A simulation that is new here has its owner elsewhere."""
    view = catalog.view
    samples = list({(one.stream, one.variable): one for one in fields}.values())
    if view.format < 2:
        heard_of = (summaries.owner_of(name) for name in {one.stream for one in samples})
        if theirs := {owner.project for owner in heard_of if owner}:
            _choose(theirs, terms, "this upload")
            await catalog.require_format(2, "saving a project's simulation")
        return Owners()
    known = all(view.owner_by_name(one.stream) and view.streams_of(one.variable) for one in samples)
    if not (terms.project or view.has_projects) and (known or not comparer.others):
        return Owners()
    defaults = _default_names(view, samples)
    view = view if known else await catalog.sync()
    await _settle_doubts(catalog, comparer, defaults, terms)
    view, owners = catalog.view, Owners()
    asked = {d for name, own in defaults.items() for d in own if _must_ask(view, name, d)}
    holders = await comparer.owners_elsewhere(sorted(asked))
    for name, own in defaults.items():
        heard = summaries.owner_of(name)
        taken = _projects_having(view, name, own, owners, heard, holders, terms)
        project = _choose(taken, terms, name)
        # Open data at another site may be an outsider's, so it says nothing of a member's run.
        is_unknown = not taken or (terms.projects and _is_new_here(view, name, own, owners))
        if own and holders.silent and is_unknown and not project:
            project = _stand_in(view, terms)
        there = (one for default in own for one in holders.found.get(default, ()))
        shown = any(one.project == project and name in one.published for one in there)
        shown = shown or heard == Owner(project, True)
        owners.by_name[name] = view.owner_by_name(name) or Owner(project, shown)
        owners.by_keys.update(dict.fromkeys(own, project))
    return owners


def _default_names(view: View, samples: list[UploadedField]) -> dict[str, list[str]]:
    """Returns those of each stream that was asked for. A grid file has none."""
    found: defaultdict[str, set[str]] = defaultdict(set)
    for run, own in by_run(view, samples).items():
        for stream in {one.stream for one in own}:
            found[stream].add(run.name)
    return {name: sorted(found[name]) for name in sorted({one.stream for one in samples})}


async def _settle_doubts(
    catalog: Replica, comparer: Comparer, defaults: dict[str, list[str]], terms: Terms
) -> None:
    """A writer who names the project of steps that were saved in doubt ends that doubt."""
    for default in sorted({one for own in defaults.values() for one in own}):
        here, named = catalog.view.project_by_keys(default) or "", terms.project or ""
        may_settle = doubt.is_stand_in(here) and is_member(terms.projects, here)
        if named and may_settle and not terms.dry_run and doubt.may_be(here, named):
            await comparer.settle(default, named)


def _must_ask(view: View, name: str, default: str) -> bool:
    """A project's next forecast is asked about too: it may have been published where it began."""
    project = view.project_by_keys(default)
    return project is None or (bool(project) and not view.owner_by_name(name))


def _is_new_here(view: View, name: str, defaults: list[str], decided: Owners) -> bool:
    projects = (decided.by_keys.get(one, view.project_by_keys(one)) for one in defaults)
    return not view.owner_by_name(name) and all(project is None for project in projects)


def _projects_having(
    view: View,
    name: str,
    defaults: list[str],
    decided: Owners,
    heard: Owner | None,
    holders: Holders,
    terms: Terms,
) -> set[str]:
    """Returns the projects that already have this name or these keys. "" is open data."""
    named = view.owner_by_name(name)
    here = {one: decided.by_keys.get(one, view.project_by_keys(one)) for one in defaults}
    projects = {one for one in (named and named.project, *here.values()) if one is not None}
    if heard and not projects and not doubt.is_stand_in(heard.project):
        projects.add(heard.project)
    for default in (default for default, project in here.items() if project is None):
        theirs = {one.project for one in holders.found.get(default, ())}
        theirs = theirs or (set(view.recorded_owners(default)) if holders.silent else theirs)
        projects |= (theirs & {terms.project}) or (theirs - {""}) or theirs
    return projects


def _stand_in(view: View, terms: Terms) -> str:
    """Returns the project for a simulation that a silent site may have begun.

    Only a member could have begun a project's. An admin is one of all, if the lake has any.
    """
    in_doubt = view.projects_known if terms.projects is None else terms.projects
    return doubt.stand_in(terms.projects) if in_doubt and view.format >= 3 else ""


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
