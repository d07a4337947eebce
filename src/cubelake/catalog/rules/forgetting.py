"""Streams that expired long ago leave memory, with the variables that only they had.

Each leaves 16 bytes: a hash of its name, and the last number that was given out under that name.
Its simulation also leaves its keys and times, so that a snapshot which had it can be refused.
If withdrawals go with it, 16 more bytes keep the last one's number, to refuse earlier positions.
A stream stays while a cursor, or the subscribers of a run that lives on, need it.
"""

import itertools
from collections.abc import Callable, Iterable, Iterator, Set

import numpy as np
import xxhash
from msgspec.structs import replace

from cubelake.catalog.rules import scheduling
from cubelake.catalog.runs import cursors
from cubelake.catalog.runs.changes import WITHDRAWALS
from cubelake.catalog.runs.numbering import LOG_ROW
from cubelake.catalog.runs.publications import open_names
from cubelake.catalog.state.extents import IN_VOLUME
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.revisions import revised
from cubelake.catalog.state.rows import Known, Lapsed, SimulationRow
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.state.tables import Tables
from cubelake.model.arrays import Ints
from cubelake.model.calendars import calendars_among
from cubelake.model.field import SOFT_KEYS, Variable
from cubelake.model.quantities import quantity_of
from cubelake.model.slices import table_of
from cubelake.query import Request, VariableIndex
from cubelake.query.parse.spelling import canonical_key
from cubelake.runs.record import RunName, RunRecord

SPENT_KEPT = 1000  # streams with no live step, whose keys still read as `expired`
FORGOTTEN_AT_ONCE = 250
TRACE = np.dtype([("name", "<u8"), ("last", "<i8")])
NO_VARIABLE = Known(Variable({}, ()))  # keeps the numbers of the others


def name_hash(name: str) -> int:
    return xxhash.xxh3_64_intdigest(name.encode())


def forgotten_names(traces: bytes) -> set[int]:
    return set(np.frombuffer(traces, TRACE)["name"].tolist())


def forgotten_steps(tables: Tables, name: str, projects: Iterable[str]) -> int:
    """The last number of a forgotten simulation that all could read, or that is these projects'."""
    traces = np.frombuffer(tables.forgotten, TRACE)
    names = [name, *(_within(project, name) for project in projects if project)]
    own = np.isin(traces["name"], np.array([*map(name_hash, names)], np.uint64))
    return int(traces["last"][own].max(initial=0))


def forgotten_withdrawals(
    tables: Tables, names: Iterable[str], projects: Iterable[str]
) -> dict[str, int]:
    """Likewise the last forgotten withdrawal of each of these simulations that has one."""
    traces, owners = np.frombuffer(tables.forgotten, TRACE), {"", *projects}
    asked = {name_hash(_of_withdrawals(p, n)): n for n in names if len(traces) for p in owners}
    found = np.sort(traces[np.isin(traces["name"], np.array([*asked], np.uint64))], order="last")
    return {asked[code]: last for code, last in found.tolist()}


def _of_withdrawals(project: str, name: str) -> str:
    return f"{project}\n{name}\nwithdrawn"


@revised
def last_number(state: State, simulation: SimulationRow, secret: str) -> dict[str, int]:
    """Only the project whose secret it is may know of it."""
    return {_within(secret, simulation.name) if secret else simulation.name: simulation.last}


@revised
def last_withdrawal(state: State, simulation: SimulationRow, stream: Stream) -> int:
    rows = np.frombuffer(simulation.log, LOG_ROW)
    is_own = rows["place"] == simulation.streams.index(stream.name)
    rows = rows[is_own & np.isin(rows["kind"], WITHDRAWALS)]
    return int((rows["number"] + rows["count"] - 1).max(initial=0))


def _within(project: str, name: str) -> str:
    return f"{project}\n{name}"


def is_spent(stream: Stream) -> bool:
    """Whether every step has expired, and every volume was dropped."""
    if stream.expiries or stream.terminated:
        return False
    return not table_of(b"".join(stream.tracks))[:, IN_VOLUME].any()


def due(state: State, live_elsewhere: Set[str] = frozenset()) -> list[str]:
    """The spent streams to forget, oldest first. It gives none until enough have gathered.

    `live_elsewhere` names the simulations of which other sites have live steps.
    """
    streams = state.tables.streams
    if len(streams) - len(state.live_streams) < SPENT_KEPT + FORGOTTEN_AT_ONCE:
        return []
    followed = {stream.source for stream in streams.values() if stream.expiries}
    followed |= cursors.lagging(state.tables)

    def is_needed(stream: Stream) -> bool:
        """It shows that other sites' steps are copies or outdated, or says what was withdrawn."""
        is_shared = not live_elsewhere.isdisjoint((stream.source, *stream.default_names))
        tells = bool(stream.hidings and stream.source in followed)
        return is_shared or tells or _may_outdate_others(state.tables, stream)

    expired = (streams[name] for _, name in state.by_change.above(-1) if not streams[name].expiries)
    oldest = [stream for stream in expired if not is_needed(stream)]
    if len(oldest) < SPENT_KEPT + FORGOTTEN_AT_ONCE:
        return []
    spent = (stream.name for stream in oldest[:-SPENT_KEPT] if is_spent(stream))
    return list(itertools.islice(spent, 4 * FORGOTTEN_AT_ONCE))


def _may_outdate_others(tables: Tables, stream: Stream) -> bool:
    """Whether it may have saved a key after another site had withdrawn that, unknown to it."""
    names = stream.default_names if stream.unchecked else ()
    records = (record for name in names for record in tables.runs.get(name, {}).values())
    return any(
        order.kind == "withdrawn"
        and order.site != tables.site
        and order.stamp < stream.unchecked[-1][2]
        for record in records
        for own in record.withdrawals.values()
        for order in own
    )


def forget(state: State, names: list[str]) -> None:
    tables = state.tables
    gone = [s for name in dict.fromkeys(names) if (s := tables.streams.get(name)) and is_spent(s)]
    traces = []
    for stream in gone:
        simulation = tables.simulations[stream.simulation]
        kept = tuple("" if name == stream.name else name for name in simulation.streams)
        state.put_simulation(
            simulation.name, replace(simulation, streams=kept) if any(kept) else None
        )
        secret = "" if simulation.published else simulation.project
        note_lapsed(state, stream, secret)
        used = {stream.name: 0} | ({} if any(kept) else last_number(state, simulation, secret))
        if stream.hidings and (last := last_withdrawal(state, simulation, stream)):
            used[_of_withdrawals(secret, simulation.name)] = last
        traces += [(name_hash(name), last) for name, last in used.items()]
        tables.unread.pop(stream.name, None)
    cursors.forget(state, {stream.simulation for stream in gone} - tables.simulations.keys())
    state.lapsed_spans = None
    tables.forgotten += np.array(traces, TRACE).tobytes()
    unheld = set(state.remove_streams(gone)).difference(state.staged_fields()["variable"].tolist())
    _forget_records(state, {name for stream in gone for name in stream.default_names})
    variables = {number: tables.variables[number].variable for number in sorted(unheld)}
    state.searchable.remove_all(variables)
    _forget_variables(state, variables)
    open_names(state, {stream.simulation for stream in gone})


def is_unused(state: State, number: int) -> bool:
    """Whether no step, saved or waiting, has had that variable."""
    if state.tables.variables[number].latest or state.streams_of[number]:
        return False
    return number not in state.staged_fields()["variable"]


def forget_if_misdescribed(state: State, number: int, variable: Variable) -> bool:
    """A dry run or a refused upload must not settle a variable's units. True if it has gone."""
    known = state.tables.variables[number]
    if quantity_of(known.variable) == quantity_of(variable) or not is_unused(state, number):
        return False
    _forget_variables(state, {number: known.variable})  # An upload with this number cannot commit.
    return True


def _forget_variables(state: State, variables: dict[int, Variable]) -> None:
    tables = state.tables
    for number, variable in variables.items():
        del state.numbers[variable.identity]
        tables.variables[number] = NO_VARIABLE
    state.note_reshaped(list(variables))
    if variables:
        scheduling.forget_changes(state)


def _forget_records(state: State, names: set[str]) -> None:
    """Forgets the records that have become no more than a name. All that a writer stated stays."""
    for name in sorted(names - state.by_default_name.keys()):
        for record in list(state.tables.runs.get(name, {}).values()):
            if not is_stated(state, record) and record.sites <= {state.tables.site}:
                state.put_record(record.run, None)


@revised
def is_stated(state: State, record: RunRecord) -> bool:
    stated = record.seen, record.published, record.schedule, record.credits
    return any(stated) or bool(record.run.project)


@revised
def note_lapsed(state: State, stream: Stream, project: str) -> None:
    tables = state.tables
    variables = [tables.variables[number].variable for number in stream.schema.variables.tolist()]
    names = frozenset(name for variable in variables for name in variable.key)
    bases, entries = (stream.begins[0], stream.ends[0]), (stream.born, stream.expired_at)
    for run in (RunName(name, project) for name in stream.default_names):
        was = tables.lapsed.get(run) or Lapsed(stream.key, frozenset(), stream.axes, bases, entries)
        key = {name: value for name, value in stream.key.items() if was.key.get(name) == value}
        tables.lapsed[run] = Lapsed(
            key,
            (names | was.other_keys).union(was.key).difference(key),
            max(stream.axes, was.axes, key=len),
            (min(bases[0], was.bases[0]), max(bases[1], was.bases[1])),
            (min(entries[0], was.entries[0]), max(entries[1], was.entries[1])),
        )


def lapsed_since(
    state: State, entry: int, request: Request, may_see: Callable[[str], bool]
) -> Iterator[dict[str, str]]:
    """Yields the keys of forgotten simulations that the request may have had, as of that entry."""
    tables = state.tables
    names = np.frombuffer(tables.forgotten, TRACE)["name"]
    if request.streams and not any((names == name_hash(one)).any() for one in request.streams):
        return
    runs, (born, expired, first, last) = _lapsed_spans(state)
    are_asked = np.zeros(len(runs), bool)
    for own in request.in_each(calendars_among(np.append(first, last))):
        low, high = own.base_bounds()
        are_asked |= (first <= high) & (low <= last)
    were_there = (born <= entry) & (entry < expired) & are_asked
    for run in (runs[at] for at in np.flatnonzero(were_there)):
        if may_see(run.project):
            one = tables.lapsed[run]
            unknown = set(map(canonical_key, one.other_keys)) | {"param"}
            keys = {name: asked for name, asked in request.keys.items() if name not in unknown}
            (index := VariableIndex()).add(0, Variable(one.key, one.axes))
            if index.match(replace(request, keys=keys, exact=False, only=())):
                yield {name: value for name, value in one.key.items() if name not in SOFT_KEYS}


def _lapsed_spans(state: State) -> tuple[list[RunName], Ints]:
    """Returns the forgotten simulations, and a row for each end of their entries and times."""
    if state.lapsed_spans is None:
        lapsed = state.tables.lapsed
        spans = np.array([(*one.entries, *one.bases) for one in lapsed.values()], np.int64)
        state.lapsed_spans = list(lapsed), spans.reshape(-1, 4).T
    return state.lapsed_spans
