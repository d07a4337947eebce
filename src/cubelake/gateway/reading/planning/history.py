"""What a result says of its simulations' past: hidden fields, attempts, rivals and its snapshot."""

import copy
import functools
from collections import defaultdict
from collections.abc import Iterator, Mapping
from itertools import chain, islice
from operator import attrgetter, methodcaller

import msgspec
import numpy as np
from msgspec.structs import replace

from cubelake.catalog.eras import Mark
from cubelake.catalog.records import SameBytes
from cubelake.catalog.runs.apply_orders import record_for
from cubelake.catalog.runs.same_bytes import Notes, hash_for
from cubelake.catalog.state.hiding_codes import KINDS, SHOWN, Hiding, sequences_in, why_mixed
from cubelake.catalog.state.stream import EXPIRED, Stream
from cubelake.catalog.view import View
from cubelake.errors import Missing, Unavailable
from cubelake.gateway.reading.calls import ClosedRun, Orders, ResultHistory, RunHistory
from cubelake.model.arrays import Ints
from cubelake.model.field import SOFT_KEYS, Identity, Variable
from cubelake.model.moments import Moment, Moments, time_key
from cubelake.model.run_names import simulation_keys, simulation_name
from cubelake.protocol.answer import SeriesRows, SiteResult
from cubelake.protocol.snapshot import had_rival
from cubelake.query import Request
from cubelake.query.completeness.compact import TimeBox, boxes, merge_missing
from cubelake.query.completeness.reasons import MOST_NOTES, Gone
from cubelake.query.match.timelines import among, united
from cubelake.query.selection import column
from cubelake.runs import attempts
from cubelake.runs.doubt import is_stand_in
from cubelake.runs.orders import Order, OrderName, code_of
from cubelake.runs.record import RunName, given_between
from cubelake.runs.scopes import Scope, scopes_of

MOST_LISTED = 100  # steps of a rival, and expired series of a snapshot
SINCE_THE_SNAPSHOT = "since the snapshot"
_HIDINGS, _LEFTOVERS = attrgetter("hidings"), attrgetter("leftovers")
Mixed = tuple[int, tuple[str, ...], tuple[tuple[str, str], ...]]  # a higher attempt, axes and keys


class PlannedHistory(msgspec.Struct):
    """As much of a result's history as follows from its plan."""

    names: list[str] = []  # the default names that the request reaches
    bounds: dict[str, tuple[int, int]] = {}  # of the bases asked of each
    gone: list[Gone] = []
    lapsed: list[Missing] = []
    lapsed_at: dict[int, bytes] = {}
    last_gone: int = 0
    mixed: list[Missing] = []


def history_of(
    view: View,
    mark: Mark,
    request: Request,
    result: SiteResult,
    past: PlannedHistory,
    accounts: Mapping[str, View] = {},
) -> ResultHistory:
    """`mark` is where the view stood when the result was planned. `accounts` are by site."""
    history = ResultHistory(str(mark), past.gone, last_gone=past.last_gone, mixed=past.mixed)
    for project, closed in view.closed_runs(request):
        code = ClosedRun.code_of(record_for(closed.name, project))
        history.closed.append(ClosedRun(code, closed.base, is_stand_in(project)))
    for name in past.names:
        run = RunName(name, view.project_by_keys(name) or "")
        recorded_as = record_for(*run)
        history.orders[recorded_as] = view.orders_applied(recorded_as, mark.entry)
        if (record := view.record(run)).credits:
            history.credits[name] = record.stated_credits
        if (facts_applied := view.facts_applied(run, mark.entry)) or run.project:
            latest = attempts.latest_restarts(
                attempts.claims_in(record.claims), facts_applied, past.bounds[name]
            )
            history.runs.append(RunHistory(run, facts_applied, latest.tobytes()))
            scopes = scopes_of(latest, record.scopes)
            history.scopes |= {code: Scope(restart=one.restart) for code, one in scopes.items()}
    if request.as_of:
        forgotten = islice(view.forgotten_since(request), MOST_LISTED)
        gone = [Missing(key, "expired", note=SINCE_THE_SNAPSHOT) for key in forgotten]
        history.lapsed, history.lapsed_at = past.lapsed + gone, {} if gone else past.lapsed_at
    if view.rivals:
        rivals, then = _rivals(view, result, past.names, accounts), request.as_of
        listed = (one for one in rivals if not then or had_rival(then.get(one.site or "", "")))
        history.rivals = list(islice(listed, MOST_LISTED))
    return history


def later_orders(view: View, site: str, orders: Orders) -> frozenset[OrderName]:
    """Returns those of the orders that the site heard of after the view's snapshot.

    Its own corrections are left out, since their new fields are later too. Its own answers to
    those orders count, since it gave them in the same entry.
    """
    names = set[OrderName]()
    for run, stamps in orders.items():
        if (record := view.record(run)).lacks(stamps):
            raise Unavailable(f"{site} has yet to hear of a change to {run.name!r}")
        applied = view.orders_applied(run, view.mark().entry)
        later = given_between(record.orders, applied, stamps)
        each = [order for own in later.values() for order in own]
        if any(_follows_an_upload(view, run.name, one) for one in each if one.kind == "withdrawn"):
            raise Unavailable(f"{site} must be read anew, since a step of {run.name!r} has changed")
        names.update(one.name for one in each if (one.kind, one.site) != ("superseded", site))
        given_here = given_between(record.orders, applied, record.seen).get(site, ())
        names.update([one.name for one in given_here if one.answers in names])
    return frozenset(names)


def _follows_an_upload(view: View, name: str, order: Order) -> bool:
    """Whether it hid fields in a step of the snapshot that an upload had changed since.

    Without that upload, it would leave a part of the step that never stood alone.
    """
    since, streams = view.mark().entry, view.streams_of_run(name).reaching(*order.ends, 0)
    for stream in streams:
        later = stream.hidings[stream.count_hidings_by(since) :]
        for hiding in (one for one in later if one.order == order.name):
            times, old, new = stream.moments(sequences_in(hiding.steps)), [], []
            for other in streams:
                steps = other.steps_at(times)
                steps = steps[other.are_live(steps) & (steps <= other.last_at(hiding.entry))]
                own, are_new = other.moments(steps).sortable(), steps > other.last_at(since)
                old.append(own[~are_new])
                new.append(own[are_new])
            if np.isin(np.concatenate(new), np.concatenate(old)).any():
                return True
    return False


def _rivals(
    view: View, result: SiteResult, names: list[str], accounts: Mapping[str, View]
) -> Iterator[Missing]:
    """A note names a whole step, and may be out of date. So it is checked against an account."""
    noted = {place: packed for place, packed in view.rivals.items() if place[0] in names}
    held = defaultdict[tuple[str, int], list[SeriesRows]](list)
    for one in result.series if noted else ():
        held[simulation_name(one.variable), one.timeline].append(one)
    for (name, site), packed in noted.items():
        rival, shown = Moments.unpack(packed), dict[Moment, Variable]()
        account, notes = accounts.get(site), Notes()
        for timeline in (timeline for own, timeline in held if own == name):
            delivered = Moments.unpack(result.timelines[timeline]).sortable()
            for moment in rival[np.isin(rival.sortable(), delivered)].pairs():
                for one in held[name, timeline]:
                    if not account or _may_differ(view, account, one, moment, notes):
                        shown[moment] = one.variable
                        break
        for moment in sorted(shown):
            key = simulation_keys(shown[moment]) | time_key(shown[moment].axes, *moment)
            yield Missing(key, "unreachable", None, site, "it holds other bytes for this step")


def _may_differ(own: View, account: View, series: SeriesRows, moment: Moment, notes: Notes) -> bool:
    """Whether the account has another version of the field, which nobody has found to be equal."""
    variable = replace(series.variable, key=series.variable.key | (series.own_keys or {}))
    versions, known = [], list[SameBytes]()
    for view in own, account:
        number = view.numbers.get(variable.identity)
        if number is None or not (saved := view.locate(number, moment)):
            return view is own  # This site's has changed since the result was planned.
        versions.append(saved.stream.version(number, saved.sequence))
        known += row.same_bytes if (row := view.simulation(saved.stream.source)) else ()
    return not notes.are_equal(known, hash_for(code_of(variable)), *versions)


class Historian:
    """Lets the planner treat hidden fields as expired, and notes why each is really gone."""

    def __init__(self, as_of: int | None, streams: list[Stream], past: PlannedHistory) -> None:
        self.is_needed = as_of is not None or any(map(_HIDINGS, streams))
        leftovers = chain.from_iterable(map(_LEFTOVERS, streams))
        self.has_leftovers = any(map(methodcaller("holds_at", as_of), leftovers))
        self._past = past
        self._as_of = as_of
        self._lapsed: dict[tuple[str, bytes], bytes] = {}  # what the snapshot had of `_splits`
        self._mixed = defaultdict[Mixed, list[Moments]](list)
        self._copies: dict[tuple[int, ...], list[Stream]] = {}
        self._gone: dict[tuple[str, str], Gone] = {}
        self._splits: dict[tuple[str, bytes], list[tuple[Gone, bytes]]] = {}
        self._series: dict[int, tuple[Variable, Stream]] = {}  # that lack some, by place

    def with_hidden_as_expired(self, streams: list[Stream], variable: int) -> list[Stream]:
        """Returns copies in which the steps that are hidden for this variable have expired."""
        covered = [covers for stream in streams for covers in stream.in_code_arrays(variable)]
        if (kind := (id(streams), *covered)) not in self._copies:
            self._copies[kind] = [_hidden_as_expired(stream, variable) for stream in streams]
        return self._copies[kind]

    def note_gone(self, place: int, variable: Variable, stream: Stream, gone: bytes) -> None:
        """Notes why the series at that place in the result lacks the moments `gone`."""
        if not self.is_needed:
            return self.note_entry(stream.expired_at)
        self._series[place] = variable, stream
        if (stream.name, gone) not in self._splits:
            self._splits[stream.name, gone] = self._split(stream, gone)
        for reason, moments in self._splits[stream.name, gone]:
            reason.series[place] = moments
        if lapsed := self._lapsed.get((stream.name, gone)):
            self._past.lapsed_at[place] = lapsed
        if lapsed and len(self._past.lapsed) < MOST_LISTED:
            key = {name: value for name, value in variable.key.items() if name not in SOFT_KEYS}
            self._past.lapsed.append(Missing(key, "expired", note=SINCE_THE_SNAPSHOT))

    def note_mixed(self, number: int, variable: Variable, stream: Stream, delivered: bytes) -> None:
        """Lists the left-over fields among the moments that are delivered of a series."""
        key = tuple(pair for pair in variable.key.items() if pair[0] not in SOFT_KEYS)
        for one, steps in stream.left_over(number, self._as_of):
            moments = stream.moments(steps)
            if len(asked := moments[among(moments, Moments.unpack(delivered))]):
                self._mixed[one.attempt.number, variable.axes, key].append(asked)
                self.note_entry(one.entry)

    def note_entry(self, entry: int) -> None:
        """Notes one that hid or expired fields which are asked for."""
        self._past.last_gone = max(self._past.last_gone, entry)

    def finish(self) -> None:
        if self._mixed:
            self._past.mixed += _listed_as_mixed(self._mixed)
        if self._gone.keys() - {("expired", "")}:
            self._past.gone = gone = list(self._gone.values())
            for release in (one for one in gone if one.reason == "expired" and one.note):
                self._follow_release(release, [one for one in gone if one.reason == "superseded"])

    def _follow_release(self, release: Gone, superseded: list[Gone]) -> None:
        """A superseded field takes the reason of its successor, if that was released here."""
        successors = defaultdict[Identity, list[tuple[Stream, Moments]]](list)
        for place, packed in release.series.items() if superseded else ():
            variable, stream = self._series[place]
            successors[variable.identity].append((stream, Moments.unpack(packed)))
        for series, place in [(one.series, place) for one in superseded for place in one.series]:
            variable, older = self._series[place]
            for later, released in successors[variable.identity]:
                own = Moments.unpack(series[place])
                if len(both := own[among(own, released)]):
                    moved = [both[_hidden_at(later, both) > _hidden_at(older, both)]]
                    series[place] = own[~among(own, moved[0])].pack()
                    moved += (
                        [Moments.unpack(release.series[place])] if place in release.series else []
                    )
                    release.series[place] = united(moved, sort=True).pack()

    def _holds_everywhere(self, hiding: Hiding) -> bool:
        """Whether all results get its order, and no other site can have the fields instead."""
        is_added = self._as_of is not None and hiding.entry > self._as_of
        return bool(hiding.order) and (hiding.kind == "withdrawn" or is_added)

    def _split(self, stream: Stream, packed: bytes) -> list[tuple[Gone, bytes]]:
        """Sorts the moments that such a copy lacks by their reasons."""
        gone = Moments.unpack(packed)
        steps = stream.steps_between(*gone.ends())
        steps = steps[np.searchsorted(stream.moments(steps).sortable(), gone.sortable())]
        codes, reasons = stream.codes_at(None, steps), defaultdict[tuple[str, str], list](list)
        for code in np.unique(codes).tolist():
            hiding = None if code % KINDS == SHOWN else stream.hidings[code // KINDS - 1]
            reasons[_cause(hiding)].append(code)
            if not (hiding and self._holds_everywhere(hiding)):
                self.note_entry(hiding.entry if hiding else stream.expired_at)
        expired = steps[codes % KINDS == SHOWN]
        if self._as_of is not None and len(expired) and stream.has_lost_since(self._as_of, expired):
            if stream.lifetimes:
                expired = expired[stream.lifetimes.may_have_lived(expired, self._as_of)]
            self._lapsed[stream.name, packed] = stream.moments(expired).pack()
        if len(reasons) > MOST_NOTES:
            by_kind = defaultdict[tuple[str, str], list](list)
            for (kind, _), own in reasons.items():
                by_kind[kind, ""] += own
            reasons = by_kind
        return [
            (self._gone.setdefault(why, Gone(why[0], why[1], {})), gone[np.isin(codes, own)].pack())
            for why, own in reasons.items()
        ]


def _cause(hiding: Hiding | None) -> tuple[str, str]:
    """Returns why a field is gone, and a note. To a reader, a released one has expired."""
    if hiding and hiding.kind != "released":
        return hiding.kind, hiding.reason
    return "expired", hiding.reason if hiding else ""


def _hidden_as_expired(stream: Stream, variable: int) -> Stream:
    """Returns a copy with hidden steps expired. It is renamed, as the cutter caches by name."""
    if not stream.hiding_codes:
        return stream
    shown, codes = copy.copy(stream), stream.codes_at(variable, np.arange(stream.last + 2))
    hidden = codes[stream.first_kept : stream.last + 1] % KINDS != SHOWN
    shown.name, shown.simulation = (
        f"{stream.name}\n{stream.in_code_arrays(variable)}",
        stream.source,
    )
    shown.expiries = np.where(hidden, EXPIRED, stream.expiry_array()).tobytes()
    shown.hiding_codes = ((None, codes.astype("<i4").tobytes()),)
    return shown


def _hidden_at(stream: Stream, moments: Moments) -> Ints:
    """The entry that hid each of these steps of such a copy."""
    codes, places = np.unique(stream.codes_at(None, stream.steps_at(moments)), return_inverse=True)
    return np.array([stream.hidings[code // KINDS - 1].entry for code in codes.tolist()])[places]


def _listed_as_mixed(found: dict[Mixed, list[Moments]]) -> list[Missing]:
    """Every field, in few entries."""

    @functools.cache
    def spelled(axes: tuple[str, ...], packed: bytes) -> list[TimeBox]:
        return boxes({name: column(name, Moments.unpack(packed)) for name in axes})

    by_attempt = defaultdict[int, list[Missing]](list)
    for (attempt, axes, key), moments in found.items():
        for box in spelled(axes, united(moments, sort=True).pack()):
            by_attempt[attempt].append(Missing(dict(key) | box.key, "mixed", box.times(1)))
    return [
        replace(entry, note=why_mixed(attempt))
        for attempt, entries in by_attempt.items()
        for entry in merge_missing(entries)
    ]
