"""Marks an answer that has only a part of a published run, since a site has not opened the rest."""

from collections.abc import Iterable, Mapping

from cubelake.catalog.runs.publications import SingleRun
from cubelake.errors import Missing
from cubelake.gateway.reading.calls import ClosedRun, Opened
from cubelake.gateway.reading.packing import unpack
from cubelake.model.moments import Moments
from cubelake.model.run_names import simulation_name
from cubelake.runs.record import RunName

NOT_OPENED = (
    "this site has not opened all of the run yet. If that lasts, ask its writers to publish it"
    " again, or to name its project"
)


def unopened_parts(opened: Mapping[str, Opened]) -> list[Missing]:
    """Names only runs of which the reader gets a part, and so tells nothing of private ones."""
    if not (hidden := [one for own in opened.values() for one in own.history.closed]):
        return []
    may_be_open = any(one.may_be_open for one in hidden)
    shown = [
        (ClosedRun.code_of(run), run.name, own)
        for own in opened.values()
        for run in _runs(own, with_open=may_be_open)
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


def _runs(opened: Opened, *, with_open: bool) -> Iterable[RunName]:
    """A result's history may leave out open runs, and finding them takes a look at each series."""
    series = unpack(opened.site_result).series if with_open else ()
    runs = {name: RunName(name) for name in (simulation_name(one.variable) for one in series)}
    return (runs | {one.run.name: one.run for one in opened.history.runs}).values()


def _delivers(opened: Opened, run: SingleRun) -> bool:
    result = unpack(opened.site_result)
    own = {one.timeline for one in result.series if simulation_name(one.variable) == run.name}
    bases = (Moments.unpack(result.timelines[at]).base for at in own)
    return any(len(some) if run.base is None else run.base in some for some in bases)
