"""Who may give a grid file, and which projects rely on it.

A grid file places the cells of every field on its grid. So only a writer who owns all the runs that
have such fields may change it, and a project uses a file only once one of its members has sent it.
"""

from dataclasses import replace

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import AcceptGridFile
from cubelake.catalog.view import View
from cubelake.errors import BadRequest, Forbidden
from cubelake.gateway.ingest.fields import Terms, UploadedField
from cubelake.gateway.runs.owning import Registry
from cubelake.grib.grids.gridfields import stream_of, version_name
from cubelake.model.field import GRID_FILE_KEY
from cubelake.runs.record import RunName
from cubelake.security.tokens import is_member


async def admit_grid_files(
    catalog: Replica, registry: Registry, fields: list[UploadedField], terms: Terms
) -> None:
    """Before the commit. A version that is about to change loses the trust of every project."""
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
