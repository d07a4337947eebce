"""What this site has of a name or a selector, read from its logs of changes. No I/O."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator

import numpy as np

from cubelake.catalog.runs.bookmarks import Bookmark
from cubelake.catalog.runs.changes import Alterations, Change, Numbers, all_variables
from cubelake.catalog.runs.numbering import continued_by
from cubelake.catalog.runs.whole_log import Act, WholeLog
from cubelake.catalog.state.rows import SimulationRow
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.view import View
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.subscriptions.calls import (
    Acts,
    Checksum,
    Entry,
    Followed,
    SiteSource,
    epoch_of,
)
from cubelake.gateway.subscriptions.key_table import Key
from cubelake.gateway.subscriptions.naming import hash_of, narrowed, variable_set
from cubelake.model.arrays import Flags, Ints
from cubelake.model.moments import TIME_AXES, Moments, time_key
from cubelake.model.run_names import base_in_name
from cubelake.model.slices import Address
from cubelake.query import Timing
from cubelake.runs import doubt
from cubelake.runs.record import RunName

NONE = Numbers()


def names_of(view: View, followed: Followed) -> list[str]:
    if followed.request:
        return view.select(followed.request)
    return [followed.name] if followed.name and view.last_change(followed.name) else []


def runs_in(view: View, name: str) -> list[RunName]:
    kinds, project = view.streams_in(name).of_each_kind(), view.project_by_name(name)
    return sorted({RunName(own, project) for one in kinds for own in one.default_names})


def forecast_start(name: str, defaults: Iterable[str]) -> int | None:
    """Returns the start of the operational forecast that has this name, if any has."""
    starts = (
        base_in_name(continued_by(name), one) for one in defaults if name.startswith(one + "_")
    )
    return next((start for start in starts if start is not None), None)


def merged_as(name: str, defaults: list[str]) -> list[str]:
    """A selector merges the sources that share one of these names. Each forecast stands alone."""
    if forecast_start(name, defaults) is not None:
        return [continued_by(name)]
    return defaults or [name]


async def checksums_at(
    view: View, reader: FieldReader | None, name: str, moments: Moments
) -> dict[int, Checksum]:
    """Returns those of the steps which the log saved or copied at these moments."""
    log, _ = view.whole_log(name)
    are_saves = np.isin(log["act"], (Act.SAVE, Act.COPY))
    numbers = np.flatnonzero(are_saves & np.isin(log["time"], moments.sortable()))
    changes, stamps = view.changes(name, numbers) if len(numbers) else (), view.stamps(name)
    found, hidden = dict[int, Checksum](), list[tuple[int, int, Address]]()
    for number, stream, step in ((c.number, c.stream, c.sequence) for c in changes if c.stream):
        saved_by, ended_at = stamps.by(number) or math.inf, stream.ended_at(step)
        found[number] = Checksum(
            stream.checksum(step), stream.unasked_for(step), saved_by, ended_at
        )
        for variable in stream.schema.variables.tolist() if stream.hidings else ():
            address = stream.expiry(step) and stream.address(variable, step)
            if address and stream.is_hidden(variable, step):
                hidden.append((number, hash_of(view.variable(variable)), address))
    digests = await reader.digests([address for *_, address in hidden]) if reader else []
    for (number, field, _), digest in zip(hidden, digests, strict=False):
        found[number].fields |= {field: digest} if digest else {}
    return found


def _read_whole(view: View, name: str) -> WholeLog:
    log, is_read = view.whole_log(name)
    while not is_read:
        log, is_read = view.whole_log(name)
    return log


def _has_saves(view: View, name: str) -> bool:
    """Copies do not count, since they are told where they were first saved."""
    return view.last_change(name) > 0 and Act.SAVE in _read_whole(view, name)["act"]


class Selection:
    """The fields that a subscriber follows."""

    def __init__(self, view: View, followed: Followed) -> None:
        self._view, self.request = view, followed.request
        self._by_timing: dict[Numbers, dict[Timing, Numbers]] = {}
        self._numbers: Numbers | None = None
        self.keys: Key = {}
        if request := followed.request:
            self._numbers = frozenset(view.numbers_matching(request))
            keys = request.selector(request.parts[0]).items()
            self.keys = {name: text for name, text in keys if name not in (*TIME_AXES, "valid")}

    def among(self, variables: Numbers) -> Numbers:
        return variables if self._numbers is None else variables & self._numbers

    def of(self, variables: Numbers, moments: Moments) -> Iterator[tuple[Numbers, Flags]]:
        """Yields the followed ones of these variables, with the moments at which they are."""
        everywhere = np.ones(len(moments), bool)
        if not (request := self.request):
            yield variables, everywhere
            return
        if variables not in self._by_timing:
            kinds = variable_set(self._view, variables).by_timing(request).items()
            self._by_timing[variables] = {t: own for t, some in kinds if (own := self.among(some))}
        always = NONE
        for timing, own in self._by_timing[variables].items():
            if (mask := request.mask(timing, moments)) is None:
                always |= own
            elif mask.any():
                yield own, mask
        if always:
            yield always, everywhere

    def of_each(self, changes: list[Change]) -> list[Numbers]:
        if not self.request:
            return [change.variables for change in changes]
        places, followed = defaultdict(list), [NONE] * len(changes)
        for at, change in enumerate(changes):
            places[change.variables].append(at)
        for variables, own in places.items():
            moments = Moments.of(changes[at].moment or (0, 0) for at in own)
            for some, flags in self.of(variables, moments):
                for at in np.array(own)[flags].tolist():
                    followed[at] = followed[at] | some if followed[at] else some
        return followed


class SourceReader:
    def __init__(self, view: View, followed: Followed, *, in_full: bool) -> None:
        self._view, self._selection, self._in_full = view, Selection(view, followed), in_full

    def read(self, name: str, heard: Bookmark, limit: int) -> SiteSource:
        """Returns the first changes that are unheard. Only in full are they sorted by attempt."""
        view, source = self._view, self._describe(name, heard)
        log = _read_whole(view, name) if self._in_full else None
        unheard = heard.unheard(source.last if log else min(source.last, heard.furthest + limit))
        numbers = (log.in_order(unheard) if log else unheard)[:limit]
        if len(numbers) or log:
            writer = _SourceWriter(view, self._selection, source)
            writer.add_entries(view.changes(name, numbers) if len(numbers) else [], log)
            if log:
                writer.add_log(log, unheard)
        return source

    def _describe(self, name: str, heard: Bookmark) -> SiteSource:
        view, runs = self._view, runs_in(self._view, name)
        defaults, project = [run.name for run in runs], view.project_by_name(name)
        simulation = "+".join(merged_as(name, defaults)) if self._selection.request else name
        in_doubt = doubt.is_stand_in(project)
        return SiteSource(
            name,
            f"{simulation} of {project}" if project and not in_doubt else simulation,
            heard,
            view.last_change(name),
            default_names=defaults,
            in_doubt=in_doubt,
            terminated=(terminated := view.is_terminated(name)),
            since_rescue=view.last_change(name) - view.last_before_rescue(name)
            if terminated
            else 0,
            facts_applied={run.name: view.facts_applied(run) for run in runs},
            seen=[(run, view.record(run).seen) for run in runs],
            written_at=sorted({site for run in runs for site in view.record(run).sites}),
            began=view.stamps(name).first,
            goes_on=terminated and any(_has_saves(view, n) for n in view.continuations(name)[1:]),
        )


class _SourceWriter:
    """Fills in one source, with only the fields that are followed."""

    def __init__(self, view: View, selection: Selection, source: SiteSource) -> None:
        self._view, self._selection, self._source = view, selection, source
        self._streams, self._stamps = view.streams_in(source.name), view.stamps(source.name)
        self._simulation = view.simulation(source.name) or SimulationRow(source.name)
        self._altered = Alterations(self._simulation, self._streams)
        self._kinds = {all_variables(stream) for stream in self._streams.of_each_kind()}
        self._followed = selection.among(NONE.union(*self._kinds))
        self._keys: dict[tuple[str, Numbers, Numbers], Key] = {}

    def add_entries(self, changes: list[Change], log: WholeLog | None) -> None:
        streams = {change.stream.name: change.stream for change in changes if change.stream}
        self._source.origins = {o[:2] for one in streams.values() for o in one.versions.origins}
        for change, own in zip(changes, self._selection.of_each(changes), strict=True):
            self._source.entries.append(entry := self._entry(change))
            entry.selected = bool(own or not (self._selection.request or change.stream))
            if own:
                self._name_fields(entry, change, own)
            if log:
                self._place(entry, change, own, log)

    def add_log(self, log: WholeLog, unheard: Ints) -> None:
        """Adds what the merge needs to know of the changes that are not among the entries."""
        source, heard = self._source, np.ones(self._source.last + 1, bool)
        heard[unheard] = False
        source.standing = self._packed((own, log.moments(at)) for own, at in log.standing(heard))
        source.history = [
            Acts(act, self._name_of(own), pairs.pack(), log.moments(pairs.base).pack(), origin, era)
            for act, variables, numbers, originals, origin, era in log.by_acts()
            for own, flags in self._selection.of(variables, log.moments(numbers))
            if len(pairs := Moments(numbers, originals)[flags])
        ]
        followed = filter(None, map(self._selection.among, self._kinds))
        source.keys = [variable_set(self._view, own).packed_keys for own in followed]
        # Only times tie an untraced copy to its original, so they are needed even once heard.
        source.stamps = self._stamps.outside(log.last_untraced, source.heard.after)
        source.causes, source.same_bytes = log.causes(), list(self._simulation.same_bytes)
        source.first_of_format_6 = self._simulation.first_of_format_6
        source.fitted_by = self._fitted_by(log)
        source.copied = int((log["act"] == Act.COPY).sum())
        source.live = self._packed((own, log.moments(at)) for own, at in log.readable())

    def _fitted_by(self, log: WholeLog) -> float:
        if not self._selection.request:
            return 0.0
        firsts = sorted((int(at[0]), own) for own, at in log.by_fields(log["act"] > 0))
        number = next((first for first, own in firsts if self._selection.among(own)), 0)
        return self._stamps.by(number) or math.inf if number and number > firsts[0][0] else 0.0

    def _entry(self, change: Change) -> Entry:
        saved_at, behind = self._stamps.of(change.number)
        withdraws = change.kind == "withdrawn"
        return Entry(
            change.number,
            change.kind,
            {"source": self._source.name},
            change.moment,
            change.expired,
            withdraws,
            change.hiding.reason if change.hiding and withdraws else None,
            named=int(change.epoch.real),
            opened=change.epoch.imag,
            saved_at=saved_at,
            saved_by=saved_at or self._stamps.by(change.number),
            behind=behind,
            rivalled=change.is_rivalled,
            ordered_at=change.hiding.at if change.hiding else 0.0,
        )

    def _name_fields(self, entry: Entry, change: Change, own: Numbers) -> None:
        assert change.stream and change.moment
        others, fields = self._others(change, own), variable_set(self._view, own)
        if (key := self._keys.get(facts := (change.stream.name, own, others))) is None:
            key = self._keys[facts] = self._key_of(change.stream, own, others)
        entry.key = key | time_key(fields.axes, *change.moment)
        entry.stream, self._source.listings[fields.name] = fields.name, fields.listing
        entry.partial, entry.varying = bool(others), fields.varying
        entry.fields = len(own & change.shown)
        entry.hidden |= own.isdisjoint(change.shown)

    def _key_of(self, stream: Stream, own: Numbers, others: Numbers) -> Key:
        fields, followed = variable_set(self._view, own), variable_set(self._view, self._followed)
        common = {name: v for name, v in fields.shared.items() if stream.key.get(name) == v}
        key = self._selection.keys | common | fields.listed
        if own == self._followed:
            return key
        exact = narrowed(key, fields.table, variable_set(self._view, others).keys)
        # Variables with other axes may fit the times of a step that they are no part of.
        return exact if others or followed.is_mixed else {name: exact[name] for name in key}

    def _others(self, change: Change, own: Numbers) -> Numbers:
        """The other followed variables that the site has had at the change's moment."""
        if len(own) == len(self._followed) or not (moment := change.moment):
            return NONE
        steps = ((one, one.find(moment)) for one in self._streams.reaching(moment, moment))
        had = {self._altered.saved_in(one, step) for one, step in steps if step}
        return self._selection.among(NONE.union(*had - {change.variables}) - change.variables)

    def _place(self, entry: Entry, change: Change, own: Numbers, log: WholeLog) -> None:
        """Adds what the merge needs to order the entry among those of other logs."""
        number = entry.number
        entry.named, entry.opened = epoch_of(log["epoch"][number])
        entry.opens, entry.copied = bool(log["opens"][number]), bool(log["act"][number] == Act.COPY)
        entry.stream = self._name_of(own) if change.stream else ""
        if not log["withdraws"][number]:
            entry.undone_by = int(log["undone_by"][number])
            entry.shown = "" if own <= change.shown else self._name_of(own & change.shown)
        else:
            entry.partial = not log["whole"][number]
            entry.lost = self._name_of(self._selection.among(change.variables)) * entry.partial

    def _packed(self, fields: Iterable[tuple[Numbers, Moments]]) -> dict[str, bytes]:
        packed = defaultdict[str, bytes](bytes)
        for variables, moments in fields:
            for own, flags in self._selection.of(variables, moments) if len(moments) else ():
                packed[self._name_of(own)] += moments[flags].pack()
        return dict(packed)

    def _name_of(self, numbers: Numbers) -> str:
        """Returns a name under which the source has these variables."""
        fields = variable_set(self._view, numbers)
        self._source.variables[fields.name] = fields.packed_hashes
        return fields.name
