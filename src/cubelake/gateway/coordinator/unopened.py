"""Marks an answer that has only a part of a published run, since a site has not opened the rest."""

from collections.abc import Mapping

from cubelake.catalog.simulations.publications import SingleRun
from cubelake.errors import Missing
from cubelake.gateway.reading.calls import Opened
from cubelake.gateway.reading.packing import unpack
from cubelake.grib.naming.streams import simulation_name
from cubelake.model.moments import Moments

NOT_OPENED = (
    "the run is published, but this site has not opened all of it yet. If that lasts, ask its"
    " project to publish it again"
)


def unopened_parts(opened: Mapping[str, Opened]) -> list[Missing]:
    """Names only runs of which the reader gets a part, and so tells nothing of private ones."""
    return [
        Missing({"source": str(run)}, "unreachable", None, site, NOT_OPENED)
        for site, own in opened.items()
        for project, run in own.history.closed
        if any(_delivers(other, project, run) for other in opened.values())
    ]


def _delivers(opened: Opened, project: str, run: SingleRun) -> bool:
    if all(one.run != (run.name, project) for one in opened.history.runs):
        return False
    result = unpack(opened.site_result)
    own = {one.timeline for one in result.series if simulation_name(one.variable) == run.name}
    bases = (Moments.unpack(result.timelines[at]).base for at in own)
    return any(len(some) if run.base is None else run.base in some for some in bases)
