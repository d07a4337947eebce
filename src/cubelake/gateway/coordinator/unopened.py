"""Marks an answer that has only a part of a published run, since a site has not opened the rest."""

from collections.abc import Mapping

from cubelake.catalog.runs.publications import SingleRun
from cubelake.errors import Missing
from cubelake.gateway.reading.calls import ClosedRun, Opened
from cubelake.gateway.reading.packing import unpack
from cubelake.model.moments import Moments
from cubelake.model.run_names import simulation_name

NOT_OPENED = (
    "the run is published, but this site has not opened all of it yet. If that lasts, ask its"
    " project to publish it again"
)


def unopened_parts(opened: Mapping[str, Opened]) -> list[Missing]:
    """Names only runs of which the reader gets a part, and so tells nothing of private ones."""
    if not any(own.history.closed for own in opened.values()):
        return []
    shown = [
        (ClosedRun.code_of(one.run), one.run.name, own)
        for own in opened.values()
        for one in own.history.runs
    ]
    lacking = {
        (site, str(run))
        for site, own in opened.items()
        for closed in own.history.closed
        for code, name, result in shown
        if code == closed.code and _delivers(result, run := SingleRun(name, closed.base))
    }
    return [
        Missing({"source": name}, "unreachable", None, site, NOT_OPENED)
        for site, name in sorted(lacking)
    ]


def _delivers(opened: Opened, run: SingleRun) -> bool:
    result = unpack(opened.site_result)
    own = {one.timeline for one in result.series if simulation_name(one.variable) == run.name}
    bases = (Moments.unpack(result.timelines[at]).base for at in own)
    return any(len(some) if run.base is None else run.base in some for some in bases)
