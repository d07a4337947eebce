"""What this site has of a name or a selector, read from its logs of changes. No I/O."""

import weakref

import msgspec
import numpy as np
import xxhash

from cubelake.catalog.records import OPEN
from cubelake.catalog.simulations.bookmarks import Bookmark
from cubelake.catalog.simulations.changes import Change, WholeLog
from cubelake.catalog.simulations.stamps import Stamps
from cubelake.catalog.state.roster import Roster
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.view import View
from cubelake.gateway.following.attempts import Applied, Attempts
from cubelake.gateway.following.calls import Entry, Followed, SiteSource
from cubelake.model.arrays import Ints
from cubelake.model.moments import DAY, TIME_AXES, Moment
from cubelake.query import Timing

SPACING_CHECKED = 16  # entries of a source, unless in full: it only spares a round trip
MONTHS = [(days * DAY, 0) for days in (28, 29, 30, 31)]
# By catalog, since a roster's numbers name other variables in another one.
_hashes = weakref.WeakKeyDictionary[View, weakref.WeakKeyDictionary[Roster, bytes]]()


def names_of(view: View, followed: Followed) -> list[str]:
    if followed.request:
        return view.select(followed.request)
    return [followed.name] if followed.name and view.last_change(followed.name) else []


class SourceReader:
    def __init__(self, view: View, followed: Followed, *, in_full: bool) -> None:
        self._view, self._request, self._in_full = view, followed.request, in_full
        matches = view.match(followed.request) if followed.request else []
        self._selected = {match.number for match in matches}
        self._keys: dict[str, str] = {}
        if request := followed.request:
            keys = request.selector(request.parts[0]).items()
            self._keys = {name: text for name, text in keys if name not in (*TIME_AXES, "valid")}

    def streams(self, name: str) -> list[Stream]:
        simulation = self._view.simulation(name)
        return self._view.streams_in(simulation) if simulation else []

    def read(self, name: str, heard: Bookmark, limit: int) -> SiteSource:
        view, streams = self._view, self.streams(name)
        defaults = sorted({default for stream in streams for default in stream.default_names})
        project = (view.owner_by_name(name) or OPEN).project
        restarts = {default: view.restarts_of(default, project) for default in defaults}
        is_run = any(name.startswith(default + "_") for default in defaults)
        simulation = "+".join(defaults) if self._request and defaults and not is_run else name
        stamps = view.stamps(name)
        source = SiteSource(
            name,
            f"{simulation} of {project}" if project else simulation,
            heard,
            view.last_change(name),
            default_names=defaults,
            terminated=view.is_terminated(name),
            restarts={
                key: {r.restart.issued: r.restart.start for r in own}
                for key, own in restarts.items()
            },
            restarted_at=sorted({one.restart.site for own in restarts.values() for one in own}),
            began=stamps.first,
        )
        applied = [
            Applied(one.restart.issued, one.restart.start, one.logged.get(name, 0))
            for own in restarts.values()
            for one in own
            if any(_reaches(stream, one.restart.run) for stream in streams)
        ]
        may_be_late = applied and view.last_withdrawal(name) > heard.after
        log = view.whole_log(name) if self._in_full or may_be_late else None
        attempts = Attempts(applied, log)
        unheard = heard.unheard(source.last if log else min(source.last, heard.furthest + limit))
        numbers = attempts.in_order(unheard)[:limit]
        changes = view.changes(name, numbers) if len(numbers) else []
        chosen = self._selected_among(changes)
        for place, (change, turn) in enumerate(zip(changes, attempts.of(numbers), strict=True)):
            saved_at, behind = stamps.of(change.number)
            entry = Entry(
                change.number,
                change.kind,
                self._keys | change.key,
                change.moment,
                change.expired,
                change.hidden,
                change.reason,
                selected=change.number in chosen,
                attempt=turn.attempt,
                opens=turn.opens,
                saved_at=saved_at,
                behind=behind,
                stream=change.stream.name if change.stream else "",
                partial=change.variables is not None,
                rivalled=change.is_rivalled,
            )
            if change.kind == "step" and (self._in_full or place < SPACING_CHECKED):
                entry.follows = _follows(change, streams, is_run)
            source.entries.append(entry)
        if log and self._in_full:
            self._add_past(source, log, unheard)
            _add_times(source, log, attempts, stamps)
        return source

    def _add_past(self, source: SiteSource, log: WholeLog, unheard: Ints) -> None:
        """Adds the steps that were heard and still stand, with the variables of each.

        A step that has lost some variables is given none, so no other step passes for its copy.
        """
        heard = np.ones(source.last + 1, bool)
        heard[unheard] = False
        source.withdrawing = log.moments[log.withdraws & ~heard].pack()
        standing = heard & log.saves & (log.next_among(heard & log.whole) == 0)
        intact = log.next_among(heard & log.withdraws) == 0
        source.standing[""] = log.moments[standing & ~intact].pack()
        for place, stream in enumerate(log.streams):
            if stream:
                source.variables[stream.name] = self._variable_hashes(stream)
                steps = log.sequence[standing & intact & (log.place == place)]
                steps = self._selected_steps(stream, steps, None)
                source.standing[stream.name] = stream.moments(steps).pack()

    def _variable_hashes(self, stream: Stream) -> bytes:
        known = _hashes.setdefault(self._view.whole, weakref.WeakKeyDictionary())
        if stream.roster not in known:
            variables = map(self._view.variable, stream.roster.variables.tolist())
            names = (msgspec.msgpack.encode(one.identity) for one in variables)
            known[stream.roster] = b"".join(map(xxhash.xxh3_64_digest, names))
        hashes = np.frombuffer(known[stream.roster], "<u8")
        if self._request:
            hashes = hashes[np.isin(stream.roster.variables, list(self._selected))]
        return hashes.tobytes()

    def _selected_among(self, changes: list[Change]) -> set[int]:
        if not self._request:
            return {change.number for change in changes}
        alike: dict[tuple[str, frozenset[int] | None], list[Change]] = {}
        for change in changes:
            name = change.stream.name if change.stream else ""
            alike.setdefault((name, change.variables), []).append(change)
        chosen = set()
        for (_, variables), own in alike.items():
            if (stream := own[0].stream) is None:
                continue
            # One change withdraws a step from all the streams that hold parts of it.
            for holder in self.streams(stream.source):
                places = {c.number: _place_in(holder, c) for c in own}
                steps = np.unique([place for place in places.values() if place]).astype(np.int64)
                selected = set(self._selected_steps(holder, steps, variables).tolist())
                chosen |= {number for number, place in places.items() if place in selected}
        return chosen

    def _selected_steps(
        self, stream: Stream, steps: np.ndarray, among: frozenset[int] | None
    ) -> np.ndarray:
        if not (request := self._request) or not len(steps):
            return steps
        numbers = self._selected if among is None else self._selected & among
        expired, found = steps[~stream.are_live(steps)], [steps[:0]]
        for alike in stream.alike(sorted(numbers)):
            # Which variables an expired step had is no longer known.
            own = np.union1d(stream.steps_of(alike[0], steps), expired)
            timings: dict[Timing, None] = {
                request.timing(self._view.variable(number)): None for number in alike
            }
            for timing in timings if len(own) else ():
                mask = request.mask(timing, stream.moments(own))
                found.append(own if mask is None else own[mask])
        return np.unique(np.concatenate(found))


def _add_times(source: SiteSource, log: WholeLog, attempts: Attempts, stamps: Stamps) -> None:
    def withdrawn_at(numbers: Ints) -> list[float | None]:
        turns = zip(numbers.tolist(), attempts.of(numbers), strict=True)
        return [turn.attempt if turn.opens else stamps.of(number)[0] for number, turn in turns]

    heard = slice(source.heard.after + 1)
    for turn in attempts.of(np.flatnonzero(log.saves[heard])[-1:]):
        source.attempt = turn.attempt
    for at in withdrawn_at(np.flatnonzero(log.withdraws[heard])[-1:]):
        source.withdrew_at = at or 0.0
    if hidden := [one for one in source.entries if one.hidden and one.kind != "withdrawn"]:
        numbers = log.next_among(log.whole)[[entry.number for entry in hidden]]
        for entry, number, at in zip(hidden, numbers.tolist(), withdrawn_at(numbers), strict=True):
            entry.undone_by, entry.undone_at = number, at


def _place_in(stream: Stream, change: Change) -> int | None:
    if stream is change.stream:
        return change.sequence
    return stream.find(change.moment) if change.kind == "withdrawn" and change.moment else None


def _reaches(stream: Stream, run: int | None) -> bool:
    return run is None or stream.begins[0] <= run <= stream.ends[0]


def _follows(change: Change, streams: list[Stream], is_run: bool) -> bool:
    """Whether the site had the step just before this one, going by its other steps' spacing."""
    stream, at, moment = change.stream, change.sequence, change.moment
    if not (stream and moment):
        return False
    if is_run and moment[1] == 0:
        return True
    pairs = [(stream, at - 2), (stream, at), *((s, s.last - 1) for s in streams if s is not stream)]
    spacings = [_spacing(own, first) for own, first in pairs if 1 <= first < own.last]
    spacings = sorted(spacings)[:1]  # A wider one may be between two backfills, or over a gap.
    if set(spacings) & set(MONTHS):
        spacings += MONTHS
    befores = {(moment[0] - base, moment[1] - lead) for base, lead in spacings}
    found = ((own, own.find(before)) for before in befores for own in streams)
    return any(
        before
        and (own is stream or before <= own.last_at(stream.entry_of(at)))
        and (change.hidden or not own.is_hidden(None, before))
        for own, before in found
    )


def _spacing(stream: Stream, first: int) -> Moment:
    (base, lead), (next_base, next_lead) = stream.moment(first), stream.moment(first + 1)
    return next_base - base, next_lead - lead
