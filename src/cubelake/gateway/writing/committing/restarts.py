"""Whether an upload begins its simulation again, or continues a superseded run. No I/O."""

import math
from collections.abc import Set

from msgspec.structs import replace

from cubelake.catalog.records import Restart
from cubelake.catalog.simulations.hiding import MEMBER_KEY, end_of
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.view import View
from cubelake.errors import Conflict
from cubelake.gateway.simulations.calls import Run
from cubelake.gateway.simulations.comparing import Elsewhere, Key, head_of, restarts_of
from cubelake.gateway.writing.fields import Files
from cubelake.model.field import key_text
from cubelake.model.slices import Address


def restart_for(
    view: View,
    run: Run,
    keys: list[Key],
    alike: Set[Key],
    elsewhere: Elsewhere,
    site: str,
    now: float,
    files: Files | None,
) -> Restart | None:
    """A restart from the first field that differs from, or comes before, what is stored.

    So a writer may pass `supersede` with every step or file, and send any of them twice.
    `alike` are the keys that the lake already has with the same bytes.
    """
    if not (news := [key for key in keys if key not in alike]):
        return None
    numbers, first = sorted({n for n, _ in news}), min(moment for _, moment in news)
    lasts = view.last_of_series([*map(view.variable, numbers)], first, end_of(run.base))
    here = dict(zip(numbers, lasts, strict=True))
    starts = [
        moment
        for number, moment in news
        for latest in (here[number], elsewhere.latest.get((run, number)))
        if latest and moment <= latest
    ]
    members = sorted({view.variable(number).key.get(MEMBER_KEY, "") for number, _ in keys})
    known = sorted(restarts_of(view, {run}), key=lambda restart: restart.issued)
    own = [r for r in known if r.members is None or set(members).issubset(r.members)]
    covered = own and own[-1].site == site and own[-1].start <= first
    # A silent site may hold any of these steps, even if the run has moved there since a restart.
    only_elsewhere = bool(covered and not starts)
    if starts and files:
        _check_in_order(view, run, own, files, elsewhere)
    if elsewhere.silent:
        starts.append(first)
    if not starts:
        return None
    issued = max([now, *(math.nextafter(restart.issued, math.inf) for restart in known)])
    among = None if "" in members else tuple(members)
    restart = Restart(run.name, run.base, among, min(starts), site, issued, project=run.project)
    return replace(restart, only_elsewhere=only_elsewhere)


def _check_in_order(
    view: View, run: Run, known: list[Restart], files: Files, elsewhere: Elsewhere
) -> None:
    """Refuses files that would hide steps which were saved after the files were written.

    They may be an earlier part of this run, or a third run, so either choice could be wrong.
    """
    streams = _streams_of(view, run)
    beginnings = [(one.start, one.issued) for one in known if not one.only_elsewhere][-1:]
    beginnings += sorted((s.begins, view.stamps(s.source).first) for s in streams)[:1]
    head = max(filter(None, [head_of(view, run), elsewhere.heads.get(run)]), default=None)
    if head and any(files.last < start <= head and files.written < at for start, at in beginnings):
        raise Conflict(
            f"these files would hide later steps of {run.name} that were saved after the files were"
            " written. If all are of one run, send them in one call. If not, withdraw those steps"
        )


def check_continues(view: View, run: Run, first: Key, elsewhere: Elsewhere) -> None:
    """Refuses a step that seems to come from the job which a restart replaced.

    Such a step would leap over the new run, or go on from where another site has just got to.
    """
    known = [one for one in view.restarts_of(run.name, run.project) if one.restart.run == run.base]
    number, moment = first
    variable, streams = view.variable(number), _streams_of(view, run)
    for one in known:
        restart, members = one.restart, one.restart.members
        if not (one.replaced and moment > one.replaced):
            continue
        since = min(later.entry for later in known if later.restart.issued >= restart.issued)
        if any(s.ends >= one.replaced and s.last > s.last_at(since - 1) for s in streams):
            continue  # The new run has been this far here, even if those steps were withdrawn.
        here, there = head_of(view, run) or restart.start, elsewhere.heads.get(run, restart.start)
        is_member = members is None or variable.key.get(MEMBER_KEY) in members
        if is_member and here < one.replaced and there <= one.replaced:
            raise Conflict(
                f"{key_text(variable.key_at(*moment))} would continue steps that a restart at"
                f" {restart.site} has superseded. If it belongs to the new run, pass `supersede`"
            )


def _streams_of(view: View, run: Run) -> list[Stream]:
    streams = view.streams_by_default_name(run.name)
    return [stream for stream in streams if run.base is None or stream.begins[0] == run.base]


def superseded_copies(view: View, run: Run, keys: list[Key]) -> list[Address]:
    """Where this site had all these keys before one of the run's restarts. Else empty."""
    for one in reversed(view.restarts_of(run.name, run.project)):
        if one.replaced and all(one.restart.start <= moment <= one.replaced for _, moment in keys):
            before = view.narrowed(as_of=one.entry - 1)
            found = [saved.address for key in keys if (saved := before.locate(*key))]
            if len(found) == len(keys):
                return found
    return []
