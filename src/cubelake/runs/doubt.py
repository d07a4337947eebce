"""Whose a simulation is while that cannot be known.

A writer need name its project only once. If its run then moves to a site that has never heard of
it, and that cannot ask the others, the run may be of any of the writer's projects. It is saved
under a stand-in for all of them, which only members of all can read, until a record settles it.
"""

from collections.abc import Collection, Iterable

_PREFIX = "?"  # No project's name begins so.


def stand_in(projects: Collection[str] | None) -> str:
    """Returns the stand-in for a writer's projects. An admin's, None, are any at all."""
    return _PREFIX + ",".join(sorted(projects or ()))


def is_stand_in(project: str) -> bool:
    return project.startswith(_PREFIX)


def may_be(stand_in: str, project: str) -> bool:
    return stand_in == _PREFIX or project in projects_of(stand_in)


def is_in_all(projects: Collection[str], stand_in: str) -> bool:
    return stand_in != _PREFIX and all(one in projects for one in projects_of(stand_in))


def may_become(project: str, owner: str) -> bool:
    """Whether `project` is a stand-in that may turn out to be that owner. "" is open data."""
    return is_stand_in(project) and not is_stand_in(owner) and (not owner or may_be(project, owner))


def settled(project: str, owners: Iterable[str], *, is_open: bool) -> str | None:
    """Returns what a stand-in turns out to be, given the owners of its keys at other sites.

    Anyone may have used the same keys behind a cut, so no other owner shows that it is open. It is
    open only if the caller knows so, and no site has the keys for a project that it stands for.
    Returns None if it is no stand-in, or is still in doubt.
    """
    fitting = (owner for owner in owners if owner and may_become(project, owner))
    return min(fitting, default="" if is_open and is_stand_in(project) else None)


def projects_of(stand_in: str) -> list[str]:
    """Those that it stands for. An admin's names none."""
    return list(filter(None, stand_in.removeprefix(_PREFIX).split(",")))
