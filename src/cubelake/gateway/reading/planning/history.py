"""What a result says of its simulations' past: hidden fields, restarts, rivals and its snapshot."""

import copy
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import islice

import numpy as np

from cubelake.catalog.eras import Mark
from cubelake.catalog.state.stream import EXPIRED, Hiding, Ranges, Stream, sequences_in
from cubelake.catalog.view import View
from cubelake.errors import Missing
from cubelake.gateway.reading.calls import ResultHistory
from cubelake.grib.naming.streams import simulation_keys, simulation_name
from cubelake.model.field import SOFT_KEYS, Variable
from cubelake.model.moments import Moment, Moments, time_key
from cubelake.protocol.answer import SiteResult
from cubelake.query.completeness.reasons import Gone

MOST_LISTED = 100  # steps of a rival, and series of a snapshot that have expired


@dataclass(slots=True)
class PlannedHistory:
    """As much of a result's history as follows from its plan."""

    names: list[str] = field(default_factory=list)  # the default names that the request reaches
    bounds: tuple[int, int] = (0, 0)  # of the bases that it asks for
    gone: list[Gone] = field(default_factory=list)
    lapsed: list[Missing] = field(default_factory=list)


def history_of(view: View, mark: Mark, result: SiteResult, past: PlannedHistory) -> ResultHistory:
    """`mark` is where the view stood when the result was planned."""
    history = ResultHistory(str(mark) if view.format >= 2 else "", past.gone, lapsed=past.lapsed)
    if view.restarts:
        (low, high), known = past.bounds, (r for name in past.names for r in view.restarts_of(name))
        applied = (one.restart for one in known if one.entry <= mark.entry)
        history.restarts = [one for one in applied if one.run is None or low <= one.run <= high]
    if view.rivals and view.as_of is None:
        history.rivals = list(islice(_rivals(view, result, past.names), MOST_LISTED))
    return history


def _rivals(view: View, result: SiteResult, names: list[str]) -> Iterator[Missing]:
    noted = {place: packed for place, packed in view.rivals.items() if place[0] in names}
    series = result.series if noted else ()
    held = {(simulation_name(one.variable), one.timeline): one.variable for one in series}
    for (name, site), packed in noted.items():
        rival, shown = Moments.unpack(packed), dict[Moment, Variable]()
        for (own, timeline), variable in held.items():
            if own == name:
                delivered = Moments.unpack(result.timelines[timeline]).sortable()
                shown |= dict.fromkeys(
                    rival[np.isin(rival.sortable(), delivered)].pairs(), variable
                )
        for moment in sorted(shown):
            key = simulation_keys(shown[moment]) | time_key(shown[moment].axes, *moment)
            yield Missing(key, "unreachable", None, site, "it holds other bytes for this step")


class Historian:
    """Lets the planner treat hidden fields as expired, and notes why each is really gone."""

    def __init__(self, as_of: int | None, streams: list[Stream], past: PlannedHistory) -> None:
        self.is_needed = as_of is not None or any(stream.hidings for stream in streams)
        self._past = past
        self._as_of = as_of
        self._veiled: dict[tuple[int, ...], list[Stream]] = {}
        self._gone: dict[tuple[str, str], Gone] = {}
        self._splits: dict[tuple[str, bytes], list[tuple[Gone, bytes]]] = {}

    def veil(self, streams: list[Stream], variable: int) -> list[Stream]:
        """Copies in which the steps that are hidden for this variable have expired."""
        covered = [hiding.covers(variable) for stream in streams for hiding in stream.hidings]
        if (kind := (id(streams), *covered)) not in self._veiled:
            self._veiled[kind] = [_veiled(stream, variable) for stream in streams]
        return self._veiled[kind]

    def note_gone(self, place: int, variable: Variable, stream: Stream, gone: bytes) -> None:
        """Notes why the series at that place in the result lacks the moments `gone`."""
        if (stream.name, gone) not in self._splits:
            self._splits[stream.name, gone] = self._split(stream, Moments.unpack(gone))
        for reason, moments in self._splits[stream.name, gone]:
            reason.series[place] = moments
            lapsed = self._as_of is not None and stream.expired_at > self._as_of
            if lapsed and reason.reason == "expired" and len(self._past.lapsed) < MOST_LISTED:
                key = {name: value for name, value in variable.key.items() if name not in SOFT_KEYS}
                self._past.lapsed.append(Missing(key, "expired", note="since the snapshot"))

    def finish(self) -> PlannedHistory:
        if any(reason != "expired" for reason, _ in self._gone):
            self._past.gone = list(self._gone.values())
        return self._past

    def _split(self, stream: Stream, gone: Moments) -> list[tuple[Gone, bytes]]:
        steps: dict[tuple[str, str], Ranges] = {}  # Several hidings may give one reason.
        for hiding in stream.hidings:
            why = hiding.kind, hiding.reason
            steps[why] = steps.get(why, ()) + hiding.steps
        parts = []
        for (kind, note), own in steps.items():
            hidden = np.isin(gone.sortable(), stream.moments(sequences_in(own)).sortable())
            parts.append((kind, note, gone[hidden]))
            gone = gone[~hidden]
        return [
            (self._gone.setdefault((reason, note), Gone(reason, note, {})), moments.pack())
            for reason, note, moments in [*parts, ("expired", "", gone)]
            if len(moments)
        ]


def _veiled(stream: Stream, variable: int) -> Stream:
    """A copy with hidden steps expired. It is renamed, as the cutter caches by name."""
    covers = [hiding.covers(variable) for hiding in stream.hidings]
    if not covers:
        return stream
    veiled, expiries = copy.copy(stream), stream.expiry_array().copy()
    hidings: list[Hiding] = [one for one, own in zip(stream.hidings, covers, strict=True) if own]
    for hiding in hidings:
        kept = sequences_in(hiding.steps) - stream.first_kept
        expiries[kept[(kept >= 0) & (kept < len(expiries))]] = EXPIRED
    veiled.name, veiled.simulation = f"{stream.name}\n{covers}", stream.source
    veiled.expiries, veiled.hidings = expiries.tobytes(), tuple(hidings)
    return veiled
