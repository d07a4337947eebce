"""What this site has of a name or a selector, read from its logs of changes. No I/O."""

import itertools
import weakref
from collections import defaultdict

import msgspec
import numpy as np
import xxhash

from cubelake.catalog.records import OPEN
from cubelake.catalog.simulations.bookmarks import Bookmark
from cubelake.catalog.simulations.changes import Change, narrowed_key
from cubelake.catalog.simulations.stamps import Stamps
from cubelake.catalog.simulations.whole_log import WholeLog
from cubelake.catalog.state.schema import Schema
from cubelake.catalog.state.spans import ALL_TIME, BURIED
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.view import View
from cubelake.gateway.following.calls import Entry, Followed, SiteSource, epoch_of
from cubelake.model.arrays import Flags, Ints
from cubelake.model.moments import TIME_AXES, Moments
from cubelake.query import Timing
from cubelake.simulations import doubt
from cubelake.simulations.record import RunName

Tracks = list[tuple[int, set[Timing]]]  # a selected variable of each track, and the track's timings
Held = frozenset[int] | None  # the variables of a step. None for all of its stream's
# By catalog, since a schema's numbers name other variables in another one.
_hashes = weakref.WeakKeyDictionary[View, weakref.WeakKeyDictionary[Schema, bytes]]()


def names_of(view: View, followed: Followed) -> list[str]:
    if followed.request:
        return view.select(followed.request)
    return [followed.name] if followed.name and view.last_change(followed.name) else []


def _by_variables(stream: Stream, steps: Ints) -> list[tuple[Held, Ints]]:
    """Groups places among the steps by their variables. Those of an expired step are not known."""
    if len(stream.tracks) < 2 or not len(steps):
        return [(None, np.arange(len(steps)))]
    groups, expired = stream.alike(stream.schema.variables.tolist()), ~stream.are_live(steps)
    has = [np.isin(steps, stream.steps_of(own[0], np.sort(steps))) | expired for own in groups]
    patterns, which = np.unique(has, axis=1, return_inverse=True)
    held = (frozenset().union(*itertools.compress(groups, one)) for one in patterns.T)
    return [
        (None if pattern.all() else own, np.flatnonzero(which.ravel() == at))
        for at, (pattern, own) in enumerate(zip(patterns.T, held, strict=True))
    ]


class SourceReader:
    def __init__(self, view: View, followed: Followed, *, in_full: bool) -> None:
        self._view, self._request, self._in_full = view, followed.request, in_full
        matches = view.match(followed.request) if followed.request else []
        self._selected = {match.number for match in matches}
        self._tracks: dict[tuple[Schema, frozenset[int] | None], Tracks] = {}
        self._keys: dict[str, str] = {}
        if request := followed.request:
            keys = request.selector(request.parts[0]).items()
            self._keys = {name: text for name, text in keys if name not in (*TIME_AXES, "valid")}

    def read(self, name: str, heard: Bookmark, limit: int) -> SiteSource:
        """Returns the first changes that are unheard. Only in full are they sorted by attempt."""
        view, source, stamps = self._view, self._describe(name, heard), self._view.stamps(name)
        log, is_read = view.whole_log(name) if self._in_full else (None, True)
        while not is_read:
            log, is_read = view.whole_log(name)
        unheard = heard.unheard(source.last if log else min(source.last, heard.furthest + limit))
        numbers = (log.in_order(unheard) if log else unheard)[:limit]
        changes = view.changes(name, numbers) if len(numbers) else []
        for change, selected in zip(changes, self._are_selected(changes), strict=True):
            source.entries.append(self._entry(change, selected, stamps))
        if log:
            self._add_past(source, log, unheard)
            self._place_entries(source, changes, log)
            self._narrow_entries(source, changes)
            self._add_saves(source, log, unheard)
            source.readable = self._readable(name) if source.written_at[1:] else []
        return source

    def _describe(self, name: str, heard: Bookmark) -> SiteSource:
        view, kinds = self._view, self._view.streams_in(name).of_each_kind()
        defaults = sorted({default for stream in kinds for default in stream.default_names})
        project = (view.owner_by_name(name) or OPEN).project
        runs = [RunName(default, project) for default in defaults]
        is_forecast = any(name.startswith(default + "_") for default in defaults)
        simulation = "+".join(defaults) if self._request and defaults and not is_forecast else name
        in_doubt = doubt.is_stand_in(project)
        return SiteSource(
            name,
            f"{simulation} of {project}" if project and not in_doubt else simulation,
            heard,
            view.last_change(name),
            default_names=defaults,
            in_doubt=in_doubt,
            terminated=view.is_terminated(name),
            heeded={run.name: view.heeded(run) for run in runs},
            seen=[(run, view.record(run).seen) for run in runs if view.format >= 3],
            written_at=sorted({site for run in runs for site in view.record(run).sites}),
            began=view.stamps(name).first,
        )

    def _entry(self, change: Change, selected: bool, stamps: Stamps) -> Entry:
        saved_at, behind = stamps.of(change.number)
        return Entry(
            change.number,
            change.kind,
            self._keys | change.key if self._keys else change.key,
            change.moment,
            change.expired,
            change.hidden,
            change.hiding.reason if change.hiding else None,
            selected=selected,
            named=int(change.epoch.real),
            opened=change.epoch.imag,
            saved_at=saved_at,
            saved_by=saved_at or stamps.by(change.number),
            behind=behind,
            partial=change.variables is not None,
            rivalled=change.is_rivalled,
        )

    def _add_past(self, source: SiteSource, log: WholeLog, unheard: Ints) -> None:
        """Adds the steps that were heard and still stand, with the variables that each has left."""
        heard = np.ones(source.last + 1, bool)
        heard[0] = heard[unheard] = False
        source.withdrawing = log.moments(log["withdraws"] & ~heard).pack()
        partial = np.flatnonzero((log["lost"] > 0) & ~heard)
        for lost, places in log.by_loss(partial) if len(partial) else ():
            source.losing[self._name_of(source, lost)] = log.moments(partial[places]).pack()
        standing = np.flatnonzero(heard & log.saves & ~heard[log["undone_by"]])
        for stream, numbers in log.by_shape(standing):
            numbers = numbers[
                self._selected_steps(stream, log["sequence"][numbers], log.moments(numbers))
            ]
            for held, own in _by_variables(stream, log["sequence"][numbers]):
                self._add_standing(source, log, stream, held, numbers[own], heard)

    def _add_standing(
        self,
        source: SiteSource,
        log: WholeLog,
        stream: Stream,
        held: Held,
        numbers: Ints,
        heard: Flags,
    ) -> None:
        for lost, places in log.by_loss(log["touched_by"][numbers], heard):
            name = self._shape_of(source, stream)
            if lost or held:
                left = (held or frozenset(stream.schema.variables.tolist())) - lost
                name = self._name_of(source, left, f"{name} {len(source.standing)}")
            source.standing[name] = log.moments(numbers[places]).pack()

    def _narrow_entries(self, source: SiteSource, changes: list[Change]) -> None:
        """Names the variables of steps that lack some of their stream's, as corrections do."""
        saves = defaultdict(list)
        for entry, change in zip(source.entries, changes, strict=True):
            if change.stream and entry.kind != "withdrawn" and len(change.stream.tracks) > 1:
                saves[change.stream.name].append((entry, change))
        for pairs in saves.values():
            stream, steps = pairs[0][1].stream, np.array([change.sequence for _, change in pairs])
            assert stream
            for held, places in _by_variables(stream, steps):
                if held and (own := held & self._selected if self._request else held):
                    name = self._name_of(source, held)
                    keys = narrowed_key({}, [*map(self._view.variable, sorted(own))])
                    for entry, change in (pairs[place] for place in places.tolist()):
                        entry.stream, entry.own_key = name, self._keys | keys | change.key

    def _add_saves(self, source: SiteSource, log: WholeLog, unheard: Ints) -> None:
        copied, saves = log["copied"], unheard[log.saves[unheard]]
        source.copied = int(copied.sum())
        source.saving = log.moments(saves[~copied[saves]]).pack()
        source.copying = log.moments(saves[copied[saves] & (log["undone_by"][saves] == 0)]).pack()

    def _readable(self, name: str) -> list[bytes]:
        found = []
        for stream in self._view.streams_in(name).reaching(*ALL_TIME, BURIED):
            moments = stream.moments(steps := stream.readable(None, stream.all_steps()))
            found.append(moments[self._selected_steps(stream, steps, moments)].pack())
        return found

    def _place_entries(self, source: SiteSource, changes: list[Change], log: WholeLog) -> None:
        """Adds what the merge needs to order the entries among those of other logs."""
        for entry, change in zip(source.entries, changes, strict=True):
            entry.named, entry.opened = epoch_of(log["epoch"][entry.number])
            entry.opens, entry.copied = (bool(log[n][entry.number]) for n in ("opens", "copied"))
            entry.stream = self._shape_of(source, change.stream) if change.stream else ""
            if entry.kind != "withdrawn":
                entry.undone_by = int(log["undone_by"][entry.number])
        for withdraws in False, True:
            own = [entry for entry in source.entries if (entry.kind == "withdrawn") == withdraws]
            numbers, later = np.array([entry.number for entry in own], int), log["withdraws"]
            losses = (
                log.by_loss(numbers)
                if withdraws
                else log.by_loss(log["touched_by"][numbers], later)
            )
            for lost, places in (loss for loss in losses if loss[0]):
                name = self._name_of(source, lost)
                for place in places.tolist():
                    own[place].lost = name

    def _name_of(self, source: SiteSource, numbers: frozenset[int], name: str = "") -> str:
        """Returns a name under which the source has those of the variables that are followed."""
        hashes = b"".join(
            map(self._hash_of, sorted(numbers & self._selected if self._request else numbers))
        )
        name = name or xxhash.xxh3_64_hexdigest(str(sorted(numbers)).encode())
        source.variables[name] = hashes
        return name

    def _hash_of(self, number: int) -> bytes:
        return xxhash.xxh3_64_digest(msgspec.msgpack.encode(self._view.variable(number).identity))

    def _shape_of(self, source: SiteSource, stream: Stream) -> str:
        """Returns a name for the stream's shape, under which the source has its variables."""
        if (shape := str(self._view.shape_of(stream))) not in source.variables:
            source.variables[shape] = self._variable_hashes(stream)
        return shape

    def _variable_hashes(self, stream: Stream) -> bytes:
        known = _hashes.setdefault(self._view.whole, weakref.WeakKeyDictionary())
        if stream.schema not in known:
            known[stream.schema] = b"".join(map(self._hash_of, stream.schema.variables.tolist()))
        hashes = np.frombuffer(known[stream.schema], "<u8")
        if self._request:
            hashes = hashes[np.isin(stream.schema.variables, list(self._selected))]
        return hashes.tobytes()

    def _are_selected(self, changes: list[Change]) -> list[bool]:
        if not self._request:
            return [True] * len(changes)
        places: defaultdict[Timing, list[int]] = defaultdict(list)
        for at, change in enumerate(changes):
            for timing in self._timings_of(change):
                places[timing].append(at)
        selected = np.zeros(len(changes), bool)
        for timing, own in places.items():
            moments = Moments.of(changes[at].moment or (0, 0) for at in own)
            selected[own] |= self._are_asked(timing, moments)
        return selected.tolist()

    def _timings_of(self, change: Change) -> set[Timing]:
        """Returns the timings of the selected variables that the change concerns."""
        if not (change.stream and (moment := change.moment)):
            return set()
        steps = [(change.stream, change.sequence)]
        if change.kind == "withdrawn":  # One change withdraws a step from all streams with parts.
            holders = self._view.streams_in(change.stream.source).reaching(moment, moment)
            steps += [(stream, at) for stream in holders if (at := stream.find(moment))]
        return {
            timing
            for stream, at in steps
            for variable, timings in self._selected_tracks(stream, change.variables)
            # Which variables an expired step had is no longer known.
            if not stream.expiry(at) or stream.address(variable, at)
            for timing in timings
        }

    def _selected_steps(self, stream: Stream, steps: Ints, moments: Moments) -> Flags:
        """Takes steps of any streams that have this one's shape."""
        selected = np.full(len(steps), not self._request)
        for variable, timings in self._selected_tracks(stream, None) if self._request else ():
            held = np.ones(len(steps), bool)
            if len(stream.tracks) > 1:
                held = np.isin(steps, stream.steps_of(variable, np.sort(steps)))
                held |= ~stream.are_live(steps)
            for timing in timings:
                selected |= held & self._are_asked(timing, moments)
        return selected

    def _selected_tracks(self, stream: Stream, among: frozenset[int] | None) -> Tracks:
        assert self._request
        if (stream.schema, among) not in self._tracks:
            tracks: dict[int, tuple[int, set[Timing]]] = {}
            for number in sorted(self._selected if among is None else self._selected & among):
                if place := stream.schema.column_of(number):
                    timing = self._request.timing(self._view.variable(number))
                    tracks.setdefault(place.track, (number, set()))[1].add(timing)
            self._tracks[stream.schema, among] = list(tracks.values())
        return self._tracks[stream.schema, among]

    def _are_asked(self, timing: Timing, moments: Moments) -> Flags:
        mask = self._request.mask(timing, moments) if self._request else None
        return np.ones(len(moments), bool) if mask is None else mask
