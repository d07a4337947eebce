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
    return stand_in == _PREFIX or project in _candidates(stand_in)


def is_in_all(projects: Collection[str], stand_in: str) -> bool:
    return stand_in != _PREFIX and all(one in projects for one in _candidates(stand_in))


def settled(project: str, owners: Iterable[str]) -> str | None:
    """Returns what a stand-in turns out to be, given the owners of its keys at other sites.

    Returns None if it is no stand-in, or is still in doubt.
    """
    known = sorted(owner for owner in owners if not is_stand_in(owner))
    if not (known and is_stand_in(project)):
        return None
    return next((owner for owner in known if owner and may_be(project, owner)), "")


def _candidates(stand_in: str) -> list[str]:
    return stand_in.removeprefix(_PREFIX).split(",")
