"""Runs whose project is not known for sure: those of older formats, and those just begun.

A run that a release before format 7 stored without knowing its project has a stand-in for all its
writer's projects, which only members of all can read. It takes no change until another site's word,
or an upload that names the project, has settled it.

A writer who begins an open run while a site is silent may not be its only first writer.
The record's `writers` then say so, and each site signs them when it hears of that,
beside any writer of its own.
"""

from collections.abc import Collection, Iterable

from msgspec.structs import replace

from cubelake.errors import Unavailable
from cubelake.runs.record import RunRecord

_PREFIX = "?"  # No project's name begins so.
UNSETTLED = (
    "an earlier release saved steps of the run without knowing its project. Wait until every site"
    " answers, or have its writer send one of them to the same site again, with the `project`"
)
_HEARD_AT = "heard at:"


def stand_in(projects: Collection[str] | None) -> str:
    """Returns the stand-in for a writer's projects. An admin's, None, are any at all."""
    return _PREFIX + ",".join(sorted(projects or ()))


def is_stand_in(project: str) -> bool:
    return project.startswith(_PREFIX)


def require_settled(projects: Iterable[str]) -> None:
    if any(map(is_stand_in, projects)):
        raise Unavailable(UNSETTLED)


def require_apart(one: str, other: str) -> None:
    """Raises if the two owners of some keys may turn out to be the same."""
    if may_become(one, other) or may_become(other, one):
        require_settled([one, other])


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


def signature(site: str) -> frozenset[str]:
    return frozenset([_HEARD_AT + site])


def signed(news: RunRecord, site: str) -> RunRecord:
    """Returns the news as that site is to record it."""
    return replace(news, writers=news.writers | signature(site)) if unaware(news, [site]) else news


def unaware(record: RunRecord, sites: Iterable[str]) -> list[str]:
    """Returns those of the sites that may have a first writer whom the record lacks."""
    heard = {one.removeprefix(_HEARD_AT) for one in record.writers if one.startswith(_HEARD_AT)}
    return [site for site in sites if heard and site not in heard]
