"""Which project an upload's simulations belong to, and whether its writer may add to them."""

from collections import Counter
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field, replace

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import OPEN, AcceptGridFile, Owner, Ownership
from cubelake.catalog.runs.publications import SingleRun, was_left_out
from cubelake.catalog.view import View
from cubelake.errors import BadRequest, Conflict, Forbidden, OverQuota, Unavailable
from cubelake.gateway.federation.summaries import Summaries
from cubelake.gateway.ingest.committing.staged import waiting_bytes
from cubelake.gateway.ingest.fields import Terms, UploadedField, by_run
from cubelake.gateway.runs.access import SUBJECT, owners_of
from cubelake.gateway.runs.calls import Run
from cubelake.gateway.runs.owning import Holders, Registry, check_may_begin
from cubelake.grib.grids.gridfields import stream_of, version_name
from cubelake.model.field import GRID_FILE_KEY, Variable
from cubelake.model.run_names import exact_name, simulation_name
from cubelake.runs import doubt
from cubelake.runs.doubt import signature
from cubelake.runs.record import RunName, RunRecord, of_unknown_project
from cubelake.security.tokens import NO_PROJECT, Projects, is_member

RunsByName = dict[str, set[SingleRun]]  # in each stream of an upload
# The same for any bytes, dates and project, so that it tells an outsider no more than it must.
NOT_YOURS = "this token may not write under that name or those keys: choose others"
NOT_OPEN = (
    f"that name or those keys are a project's, so {NO_PROJECT!r} cannot open them. Name that"
    " project, or choose others. Upload open runs apart from private ones"
)
MAY_BE_LOST = "may be a project's run that a rescue has lost"
SAY_WHOSE = f"Nothing was saved: name the `project`, or give {NO_PROJECT!r} for none"


@dataclass(frozen=True)
class Owners:
    by_name: dict[str, Owner] = field(default_factory=dict)  # of each stream asked for
    by_keys: dict[str, str] = field(default_factory=dict)  # the project of each default name
    begins: list[RunName] = field(default_factory=list)  # projects' runs that no site has shown
    elsewhere: Collection[str] = ()  # the default names that other sites have shown
    is_unsure: bool = False  # whether a site could not be asked

    def project_of(self, one: UploadedField) -> str:
        return self.by_name.get(one.stream, OPEN).project

    def by_run(self, view: View, fields: list[UploadedField]) -> dict[Run, list[UploadedField]]:
        runs = by_run(view, fields).items()
        return {run._replace(project=self.by_keys.get(run.name, "")): own for run, own in runs}

    def first_writers(self, view: View, terms: Terms) -> list[RunRecord]:
        """Returns facts that record the owners of open runs."""
        facts = []
        for name, project in self.by_keys.items():
            record = view.record(RunName(name))
            owners = owners_of(record)
            if terms.writer and not (owners or name in self.elsewhere):
                owners = frozenset([SUBJECT + terms.writer.subject])
                owners |= signature(view.site) if self.is_unsure else set()
            if owners - record.writers and not project:
                facts.append(RunRecord(record.run, writers=owners))
        return facts

    def check(self, view: View) -> None:
        """Raises Unavailable if another writer has begun or published a name meanwhile."""
        for run in self.begins:
            check_may_begin(view, run)
        named = ((view.owner_by_name(name), own) for name, own in self.by_name.items())
        if any(now not in (None, own) for now, own in named) or any(
            view.project_by_keys(name) not in (None, own) for name, own in self.by_keys.items()
        ):
            raise Unavailable("another writer has just begun or published that run; send it again")

    def charge(
        self, view: View, site: str, new: list[UploadedField], counts: Callable[[str], bool]
    ) -> dict[str, int]:
        """The bytes that each project gains. Raises OverQuota.

        `counts` says of each waiting step whether its parts' room is taken.
        """
        charges: Counter[str] = Counter()
        for one in new if any(self.by_keys.values()) else ():
            charges[self.project_of(one)] += one.size
        for project, more in charges.items():
            _check_quota(view, site, project, more, counts)
        return dict(charges)

    def for_commit(
        self, steps: dict[tuple[str, int], list[UploadedField]], charges: dict[str, int]
    ) -> Ownership | None:
        """`steps`: the new fields, by the stream and sequence that they are to have."""
        owned = {name: self.by_name.get(own[0].stream, OPEN) for (name, _), own in steps.items()}
        owned = {name: owner for name, owner in owned.items() if owner.project}
        return Ownership(owned, self.by_keys, charges) if self.by_keys else None


def _check_quota(
    view: View, site: str, project: str, more: int, counts: Callable[[str], bool]
) -> None:
    if (quota := view.quotas.get(project)) is None:
        return
    waiting = waiting_bytes(view, project, counts)
    if (use := view.use_of(project) + waiting) + more > quota:
        raise OverQuota(
            f"{project} keeps {use:,} bytes at {site}, and {more:,} more would pass its quota"
            f" of {quota:,}. They were not saved: wait for steps to expire, or ask the site's"
            " admin for more"
            + f". {waiting:,} of them are parts that wait for others"
            * bool(waiting)
        )


async def find_owners(
    catalog: Replica,
    registry: Registry,
    summaries: Summaries,
    fields: list[UploadedField],
    terms: Terms,
) -> Owners:
    """This site's catalog decides, and asks the others about what it cannot know."""
    view = catalog.view
    samples = list({(one.stream, one.variable): one for one in fields}.values())
    known = all(view.owner_by_name(one.stream) and view.streams_of(one.variable) for one in samples)
    is_all_open = known and not (terms.project or view.has_projects)
    if is_all_open and (registry.is_alone or _goes_on_openly(view, samples, terms)):
        return Owners()
    runs = _runs_by_name(view, fields)
    if not known:
        await catalog.sync()
    if terms.project and not terms.dry_run:
        await _settle_doubts(catalog, registry, runs, terms.project, terms.projects)
    owners = await _ask_and_choose(catalog.view, registry, summaries, runs, terms)
    _refuse_to_open_other_keys(catalog.view, samples, owners)
    for run in owners.begins:
        await registry.prepare(run)
    owners.check(catalog.view)
    return owners


def _refuse_to_open_other_keys(view: View, samples: list[UploadedField], owners: Owners) -> None:
    def is_new(one: UploadedField) -> bool:
        return not (view.streams_of(one.variable) and view.owner_by_name(one.stream))

    new = (one for one in samples if owners.project_of(one) and is_new(one))
    for one in (one for one in new if owners.by_name[one.stream].published):
        variable = view.variable(one.variable)
        record = view.record(RunName(simulation_name(variable), owners.project_of(one)))
        if was_left_out(own := exact_name(variable), record):
            raise Conflict(
                f"{own} have the default name of a published run, {record.run.name!r}, and would"
                " be open with it. Nothing was saved: give them another `expver`"
            )


def refuse_an_outsider(
    view: View, variables: Iterable[Variable], streams: Iterable[str], terms: Terms
) -> None:
    """Comes before an upload is described or compared, which would tell of a project's run."""
    if terms.projects is None or not view.has_projects:
        return
    names = {simulation_name(one) for one in variables if GRID_FILE_KEY not in one.key}
    taken = {view.project_by_keys(name) or "" for name in names}
    taken.update(view.project_by_name(name) for name in streams)
    _require_member(taken, terms)


def _require_member(projects: set[str], terms: Terms) -> None:
    if foreign := [project for project in projects if not is_member(terms.projects, project)]:
        doubt.require_settled(foreign)
        raise Forbidden(NOT_OPEN if terms.waives_projects else NOT_YOURS)


def refuse_if_taken(taken: dict[str, str], terms: Terms) -> None:
    """Refuses open keys that another site has for a project, though no record here says so yet."""
    for name, project in taken.items():
        _choose({"", project}, terms, name)


def opened_by(view: View, fields: list[UploadedField], terms: Terms, owners: Owners) -> list[str]:
    """The streams that a project's member is about to begin with no project, perhaps by a slip."""
    samples = {one.stream: one for one in fields} if terms.projects else {}
    return sorted(
        name
        for name, one in samples.items()
        if not (owners.project_of(one) or view.owner_by_name(name))
        and GRID_FILE_KEY not in view.variable(one.variable).key
    )


async def _ask_and_choose(
    view: View, registry: Registry, summaries: Summaries, runs: RunsByName, terms: Terms
) -> Owners:
    """Keys that turn out to be open are reserved as such, so that the writer need not ask again."""
    asked = [name for name in _default_names(*runs.values()) if _must_ask(view, name, terms)]
    holders = await registry.owners_elsewhere(asked)

    def choose(holders: Holders) -> Owners:
        owners = _Chooser(view, terms, holders, summaries).choose(runs)
        for name in (name for name, project in owners.by_keys.items() if not project):
            _require_meant_open(view, name, holders, terms)
        return owners

    owners = choose(holders)
    if holders.silent or terms.dry_run:
        return owners
    free = (one for one in asked if not (owners.by_keys[one] or any(holders.projects_of(one))))
    unsure = await registry.reserve([RunName(one) for one in free if not view.is_surely_open(one)])
    return choose(replace(holders, silent=unsure)) if unsure else owners


def _require_meant_open(view: View, name: str, holders: Holders, terms: Terms) -> None:
    """Raises unless the site can establish that the writer means open data by these keys."""
    is_new, for_good = not holders.has_open(view, name), "would be open to all, for good"
    if is_new and _may_be_lost_run(view, name, terms):
        raise BadRequest(f"{name!r} {for_good}, and {MAY_BE_LOST}. {SAY_WHOSE}")
    if not _is_meant_open(view, name, terms) and (sites := holders.may_keep_private(view, name)):
        raise Unavailable(
            f"{name!r} may be a project's run at {' or '.join(sites)}, which cannot be asked."
            f" {SAY_WHOSE}"
        )
    if is_new and terms.projects:
        raise BadRequest(f"{name!r} {for_good}, and this token is in a project. {SAY_WHOSE}")


def _may_be_lost_run(view: View, name: str, terms: Terms) -> bool:
    is_admins = terms.projects is None and view.may_lack_runs
    was_found = view.record(of_unknown_project(name)).reserved and not terms.running
    return (is_admins or was_found or terms.has_rescued) and not terms.means_open


def _runs_by_name(view: View, fields: list[UploadedField]) -> RunsByName:
    """A grid file has none."""
    samples = [*{(one.stream, one.variable, one.moment[0]): one for one in fields}.values()]
    found: RunsByName = {name: set() for name in sorted({one.stream for one in samples})}
    for run, own in by_run(view, samples).items():
        for name in {one.stream for one in own}:
            found[name].add(SingleRun(run.name, run.base))
    return found


def _default_names(*runs: set[SingleRun]) -> list[str]:
    return sorted({run.name for own in runs for run in own})


async def _settle_doubts(
    catalog: Replica, registry: Registry, runs: RunsByName, named: str, own: Projects
) -> None:
    """A writer who names the project of steps that were stored in doubt ends that doubt."""
    for default in _default_names(*runs.values()):
        here = catalog.view.project_by_keys(default) or ""
        if doubt.may_become(here, named) and is_member(own, here):
            await registry.prepare(run := RunName(default, named))
            check_may_begin(catalog.view, run)
            await registry.settle(run)
            if catalog.view.project_by_keys(default) == here:
                raise Unavailable("the run's owner was being settled; send it again")


def _goes_on_openly(view: View, samples: list[UploadedField], terms: Terms) -> bool:
    """It goes by the names that saved streams have, since working them out is slow."""
    names = {name for one in samples for name in view.streams_of(one.variable)[0].default_names}
    return not any(_must_ask(view, one, terms) for one in names)


def _must_ask(view: View, default: str, terms: Terms) -> bool:
    if (project := view.project_by_keys(default)) != "":
        return project is None
    return not _is_meant_open(view, default, terms) or _is_contested(view, default)


def _is_contested(view: View, default: str) -> bool:
    """Whether a project has used these open keys too, as it can behind a cut."""
    return any(view.recorded_owners(default))


def _is_meant_open(view: View, default: str, terms: Terms) -> bool:
    """Whether this writer can only mean open data by these keys. If not, it may mean a project."""
    return terms.projects == () or view.is_surely_open(default)


class _Chooser:
    """Gives each stream of an upload its owner, from what this site knows and others have said."""

    def __init__(self, view: View, terms: Terms, holders: Holders, summaries: Summaries) -> None:
        self._view, self._terms, self._holders, self._summaries = view, terms, holders, summaries
        self.owners = Owners(elsewhere=holders.found.keys(), is_unsure=bool(holders.silent))

    def choose(self, runs: RunsByName) -> Owners:
        for name, own in runs.items():
            project = self._project_of(name, defaults := _default_names(own))
            shown = bool(project) and _is_published(self._view, name, project, own)
            self.owners.by_name[name] = self._view.owner_by_name(name) or Owner(project, shown)
            self.owners.by_keys.update(dict.fromkeys(defaults, project))
        return self.owners

    def _project_of(self, name: str, defaults: list[str]) -> str:
        named, heard = self._view.owner_by_name(name), self._summaries.owner_of(name)
        here = {
            one for one in (named and named.project, *map(self._here, defaults)) if one is not None
        }
        taken = here.union(*map(self._elsewhere, defaults))
        is_told = name in defaults and name in self._holders.found  # which outdates a summary
        if heard and not (here or is_told or doubt.is_stand_in(heard.project)):
            taken.add(heard.project)
        if taken == {""} and not here:
            self._require_an_answer(name)
        project = _choose(taken, self._terms, name)
        if project and project not in taken and not self._terms.dry_run:
            self.owners.begins.extend(RunName(one, project) for one in defaults)
        return project

    def _require_an_answer(self, name: str) -> None:
        """Keys that are open at another site may also be the named project's at a silent one."""
        if (project := self._terms.project) and (silent := self._holders.silent):
            raise Unavailable(
                f"{name!r} is open to all at another site, and may be {project}'s at"
                f" {' or '.join(sorted(silent))}, which cannot be asked. Nothing was saved:"
                " send it again later"
            )

    def _here(self, default: str) -> str | None:
        return self.owners.by_keys.get(default, self._view.project_by_keys(default))

    def _elsewhere(self, default: str) -> set[str]:
        """Returns the projects that have these keys at other sites, as far as they bear on it."""
        here, terms = self._here(default), self._terms
        theirs = self._holders.projects_of(default)
        in_doubt = set(filter(doubt.is_stand_in, theirs))
        theirs -= in_doubt
        if here is not None:  # A project's run goes on, but open data must give way to one.
            return set() if here else theirs
        theirs |= self._view.former_projects(default)  # Keys stay a project's for good.
        if self._holders.silent:
            theirs.update(self._view.recorded_owners(default))
        own = {one for one in theirs if one and is_member(terms.projects, one)}
        in_doubt -= {one for one in in_doubt if terms.project and doubt.may_be(one, terms.project)}
        return (theirs & {terms.project}) or own or (theirs - {""}) or theirs or in_doubt


def _is_published(view: View, name: str, project: str, runs: set[SingleRun]) -> bool:
    """Whether the runs are. Raises Conflict if the name would gain runs of the other kind."""
    published = {run for run in runs if view.is_published(project, run)}
    is_open = named.published if (named := view.owner_by_name(name)) else bool(published)
    unfit = runs - published if is_open else published
    if unfit and named and not is_open:
        unfit = {run for run in unfit if name not in view.names_of(project, run)}
    if unfit and is_open:
        raise Conflict(
            f"{name!r} is published, and would open a private run, {min(map(str, unfit))!r}."
            " Save that under another name, or publish it first"
        )
    if unfit:
        raise Conflict(
            f"{name!r} holds a private run at this site, and would hide a published run."
            " Publish the private run first, or save the other under another name"
        )
    return is_open


def _choose(projects: set[str], terms: Terms, name: str) -> str:
    """The upload's project. `projects` already have its name or keys; "" is open data."""
    _require_member(projects, terms)
    doubt.require_settled(projects)
    wanted = projects | ({terms.project} if terms.project else set())
    if len(wanted) > 1:
        whose = " and ".join(f"of {one}" if one else "open to all" for one in sorted(projects))
        raise Conflict(
            f"the name or the keys of {name!r} are already {whose}. A simulation has one project"
            " for good: use another name and `expver`"
        )
    return next(iter(wanted), "")


async def admit_grid_files(
    catalog: Replica, registry: Registry, fields: list[UploadedField], terms: Terms
) -> None:
    """Who may give a grid file, and which projects rely on it.

    A grid file places the cells of every field on its grid. So only a writer who owns all the runs
    that have such fields may change it, and a project uses a file only once one of its members has
    sent it. Before the commit. A version that is about to change loses the trust of every project.
    """
    if not (own := _of_grid_files(catalog.view, fields)):
        return
    if terms.project:
        raise BadRequest("a grid file serves the whole site, and cannot belong to a project")
    view = await catalog.sync()
    changed = [one for one in own if not view.locate(*one.key)]
    for stream in {one.stream for one in changed}:
        if not all(is_member(terms.projects, one) for one in view.projects_placed_by(stream)):
            raise Forbidden(
                "other projects' fields lie on this grid: ask an admin to give its file"
            )
        if view.stream(stream):
            await registry.require_owner([RunName(stream)], terms.writer)
    if terms.projects is not None and not terms.dry_run:
        for version in _versions(changed):
            await catalog.propose(AcceptGridFile(version, [], anew=True))


async def accept_grid_files(catalog: Replica, fields: list[UploadedField], terms: Terms) -> None:
    """After the commit, which has shown that the writer has the very bytes that are saved."""
    projects = None if terms.projects is None else list(terms.projects)
    for version in _versions(_of_grid_files(catalog.view, fields)):
        if catalog.view.projects_accepting(version) is not None and projects != []:
            await catalog.propose(AcceptGridFile(version, projects))


def _of_grid_files(view: View, fields: list[UploadedField]) -> list[UploadedField]:
    """Told by their keys, and each with its file's stream, since that also goes by other names."""
    keys = {number: view.variable(number).key for number in {one.variable for one in fields}}
    streams = {n: stream_of(key["gridspec"]) for n, key in keys.items() if GRID_FILE_KEY in key}
    return [replace(one, stream=streams[one.variable]) for one in fields if one.variable in streams]


def _versions(fields: list[UploadedField]) -> list[str]:
    return sorted({version_name(one.stream, one.moment[1]) for one in fields})
