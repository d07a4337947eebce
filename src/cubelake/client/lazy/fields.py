"""One variable of a view: an array whose every read is a request for just those values."""

import copy
import math
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Any, NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from cubelake.client.lazy.arrays import LazyArray, flattened
from cubelake.client.lazy.ground import HorizontalAxes, Way
from cubelake.client.read.frames import Keys
from cubelake.client.result import Result
from cubelake.client.results.memory import Budget
from cubelake.errors import BadRequest, Incomplete, TooLarge
from cubelake.model.arrays import Floats, Ints
from cubelake.model.dating import dating_of
from cubelake.model.field import Variable, key_text
from cubelake.model.meaning import meaning_of
from cubelake.model.moments import DAY, Moments, iso_time, time_key
from cubelake.protocol.api import Query
from cubelake.protocol.simulations import Simulations
from cubelake.query.selection import column
from cubelake.reductions.planning.tracks import PERIOD_KEYS, Times, stored_tracks

MOST_VALUES = 10_000_000_000  # in one read, as in one request
_COMBINING = {"mean": (0.0, np.add), "min": (np.inf, np.minimum), "max": (-np.inf, np.maximum)}


class Reader(Protocol):
    """What a view needs of a Lake."""

    @property
    def sites(self) -> dict[str, list[str]]: ...

    def read_only(self) -> "Reader": ...

    def extract(self, request: Query) -> Result: ...

    def with_valid_cells(self, query: bytes) -> tuple[bytes, object]: ...

    def keys(self, selector: Query, *, whole: bool) -> Keys: ...

    def simulations(self, *, name: str) -> Simulations: ...


@dataclass(frozen=True)
class LazySource:
    lake: Reader
    always: dict[str, Any]  # keys of every request, the snapshot among them
    units: dict[str, str]

    def __reduce__(self) -> tuple:
        """A pickle goes to other machines and to disk, so it must not carry the user's rights."""
        return LazySource, (self.lake.read_only(), self.always, self.units)

    def __deepcopy__(self, memo: dict) -> "LazySource":
        return self

    def extract(self, keys: dict[str, Any], where: dict[str, Any]) -> Result:
        """Partial, since a request is a cross product and a view need not be one."""
        result = self.lake.extract(Query(keys | where | {"match": "exact"} | self.always, True))
        if self.units:
            result.convert(self.units, is_a_part=True)
        return result


class Timeline(NamedTuple):
    moments: Moments
    positions: Ints  # on the flattened time axes


class LazySeries(NamedTuple):
    variable: Variable
    slot: tuple[int, ...]  # on the axes of keys
    timeline: Timeline


class _Wanted(NamedTuple):
    variable: Variable
    slot: tuple[int, ...]  # on the answer's axes of keys
    moments: Moments
    rows: Ints | slice  # on its axis of time, for each moment
    skips: bool  # whether the selection leaves out most moments between its first and last


class Fields(LazyArray):
    def __init__(
        self,
        source: LazySource,
        ground: HorizontalAxes,
        tracks: list[LazySeries],
        keys: tuple[int, ...],
        times: tuple[int, ...],
    ) -> None:
        self._source, self._ground, self._tracks = source, ground, tracks
        self._keys, self._times = len(keys), times
        self.shape, self.dtype = (*times, *keys, *ground.shape), np.dtype(np.float64)
        self._places: Ints | None = None  # of the ground, if it has one axis of just these

    @property
    def place_shape(self) -> tuple[int, ...]:
        return self.shape[len(self._times) + self._keys :]

    @property
    def has_one_time_axis(self) -> bool:
        return len(self._times) == 1

    def at(self, places: Ints) -> "Fields":
        """The same fields with one horizontal axis, of these places in this order."""
        picked = copy.copy(self)
        picked._places = places if self._places is None else self._places[places]
        picked.shape = (*self.shape[: -len(self.place_shape)], len(places))
        return picked

    def read(self, taken: list[Ints]) -> NDArray:
        if (count := math.prod(map(len, taken))) > MOST_VALUES:
            raise TooLarge(f"this would read {count:,} values at once: select less, or use chunks")
        times, rest = flattened(taken[: len(self._times)], self._times), taken[len(self._times) :]
        return self.values_at(times, *self.keys_and_places(rest)).reshape(list(map(len, taken)))

    def keys_and_places(self, taken: list[Ints]) -> tuple[list[Ints], Ints]:
        """Divides what is taken along the axes after time."""
        places = flattened(taken[self._keys :], self.place_shape)
        return taken[: self._keys], places if self._places is None else self._places[places]

    def values_at(self, times: Ints, keys: list[Ints], places: Ints) -> Floats:
        """[time, *keys, place]"""
        out, shape = None, (len(times), *map(len, keys), len(places))
        for group in self._groups(keys, times):
            for own, values in zip(group, self._values_of(group, places), strict=True):
                if values.size == math.prod(shape) and isinstance(own.rows, slice):
                    return np.require(values, requirements=("C", "W")).reshape(shape)
                out = _nans(shape) if out is None else out
                np.moveaxis(out, 0, -2)[own.slot][own.rows] = values
        return _nans(shape) if out is None else out

    def weighs_equally(self, times: Ints) -> bool:
        """Whether the lake's statistics over these times are the plain ones that xarray takes."""
        for variable, _, timeline in self._tracks:
            meaning, moments = (
                meaning_of(variable),
                timeline.moments[np.isin(timeline.positions, times)],
            )
            has_own_period = meaning.dating.length and not meaning.dating.from_start
            is_plain = meaning.statistic == "instant" or (
                has_own_period and len(set(moments.lead)) < 2
            )
            gaps = np.diff(moments.base + moments.lead)
            if not (meaning.quantity == "number" and is_plain and (gaps == gaps[:1]).all()):
                return False
        return True

    def statistic_at(self, statistic: str, times: Ints, keys: list[Ints], places: Ints) -> Floats:
        """[*keys, place]. It is NaN wherever the lake does not give it over just these times."""
        shape = [*map(len, keys), len(places)]
        start, combine = _COMBINING[statistic]
        out, counts = np.full(shape, start), np.zeros(shape[:-1], np.int64)
        way = next(self._ground.ways(places))
        for group in self._groups(keys, times):
            taken = self._statistics_of(group, statistic, way)
            for own, values in zip(group, taken, strict=True):
                counts[own.slot] += len(own.moments)
                share = len(own.moments) if statistic == "mean" else 1
                out[own.slot] = combine(out[own.slot], np.nan if values is None else values * share)
        out[counts == 0] = np.nan
        return out / counts[..., None].clip(1) if statistic == "mean" else out

    def _statistics_of(self, group: list[_Wanted], statistic: str, way: Way) -> list[Floats | None]:
        """Without a window of valid times, a statistic takes dates for whole days."""
        valid = np.concatenate([dating_of(own.variable).valid_times(own.moments) for own in group])
        window = "/to/".join(map(iso_time, (valid.min(), valid.max())))
        how = {"valid": window, "reduce": {"time": statistic, "period": "all"}}
        try:
            result = self._source.extract(_request_for(group) | how, way.keys)
        except (BadRequest, Incomplete):
            return [None] * len(group)
        assert result.basis
        inputs = {
            own.variable.identity: own for own in stored_tracks(result.basis, over_time=False)
        }
        got = {_along_time(series.variable): series for series in result.series()}

        def of(own: _Wanted) -> Floats | None:
            series, track = got.get(_along_time(own.variable)), inputs.get(own.variable.identity)
            if not (series and track and series.steps is not None and _are_just(own, track.times)):
                return None
            values = way.pick(series) if series.steps.tolist() == [len(own.moments)] else None
            return None if values is None else values[0]

        return list(map(of, group))

    def _groups(self, keys: list[Ints], times: Ints) -> Iterable[list[_Wanted]]:
        """The series that one request can name together."""
        alike: dict[tuple, list[_Wanted]] = {}
        for own in self._wanted(keys, times):
            alike.setdefault((*sorted(own.variable.key), own.variable.axes), []).append(own)
        return alike.values()

    def _wanted(self, keys: list[Ints], times: Ints) -> Iterator[_Wanted]:
        row_of = np.full(math.prod(self._times), -1)
        row_of[times] = np.arange(len(times))
        places = [{label: at for at, label in enumerate(own.tolist())} for own in keys]
        cuts: dict[int, tuple[Moments, Ints | slice, bool] | None] = {}
        for variable, slot, timeline in self._tracks:
            if all(map(dict.__contains__, places, slot)):
                if id(timeline) not in cuts:
                    cuts[id(timeline)] = _cut(timeline, row_of, len(times))
                if cut := cuts[id(timeline)]:
                    yield _Wanted(variable, tuple(map(dict.__getitem__, places, slot)), *cut)

    def _values_of(self, group: list[_Wanted], places: Ints) -> list[Floats]:
        keys = _request_for(group)
        for way in self._ground.ways(places):
            result = self._source.extract(keys, way.keys)
            if len(found := list(_found_in(result, way, group))) == len(group):
                return found
        lacking = group[len(found)].variable
        reasons = "".join(f"\n  {missing}" for missing in result.missing[:20])
        raise Incomplete(
            f"fields of this view can no longer be read, of {key_text(lacking.key)}{reasons}",
            missing=result.missing,
        )


def _nans(shape: tuple[int, ...]) -> Floats:
    out = Budget(None).matrix(math.prod(shape[:-1]), shape[-1])
    out.fill(np.nan)
    return out.reshape(shape)


def _cut(timeline: Timeline, row_of: Ints, count: int) -> tuple[Moments, Ints | slice, bool] | None:
    rows = row_of[timeline.positions]
    if not len(kept := np.flatnonzero(rows >= 0)):
        return None
    whole = len(kept) == count and bool((np.diff(rows[kept]) == 1).all())
    skips = 2 * len(kept) < kept[-1] - kept[0]
    return timeline.moments[kept], slice(None) if whole else rows[kept], skips


def _along_time(variable: Variable) -> frozenset[tuple[str, str]]:
    """Its keys, without those that a statistic over time drops."""
    return frozenset(pair for pair in variable.key.items() if pair[0] not in PERIOD_KEYS)


def _are_just(own: _Wanted, times: Times) -> bool:
    """Whether a statistic's inputs are these fields and no others, and all as long."""
    has_all = _rows_of(times.moments, own.moments) is not None and len(times) == len(own.moments)
    return has_all and not np.ptp(times.end - times.begin)


def _found_in(result: Result, way: Way, group: list[_Wanted]) -> Iterator[Floats]:
    """Each one's values. It stops at the first that the result has too little of."""
    got = {
        variable.identity: (series, rows)
        for series in result.series()
        for variable, rows in series.stored_variables()
    }
    for own in group:
        series, held = got.get(own.variable.identity, (None, slice(0)))
        if series is None or (rows := _rows_of(own.moments, series.moments[held])) is None:
            return
        if (values := way.pick(series)) is None:
            return
        yield values[held][rows]


def _rows_of(wanted: Moments, held: Moments) -> Ints | slice | None:
    if np.array_equal(wanted.base, held.base) and np.array_equal(wanted.lead, held.lead):
        return slice(None)
    sought, among = (own.base + 1j * own.lead for own in (wanted, held))  # these sort as moments do
    rows = among.searchsorted(sought).clip(max=len(among) - 1)
    return rows if (among[rows] == sought).all() else None


def _request_for(group: list[_Wanted]) -> dict[str, Any]:
    first = group[0].variable
    keys = {
        name: "/".join(dict.fromkeys(own.variable.key[name] for own in group)) for name in first.key
    }
    distinct = {id(own.moments): own.moments for own in group}.values()
    base = np.concatenate([own.base for own in distinct])
    moments = Moments(base, np.concatenate([own.lead for own in distinct]))

    def spelled(name: str, rows: Any) -> list[str]:
        return [time_key(first.axes, base.item(at), moments.lead.item(at))[name] for at in rows]

    for name in first.axes:
        if name == "date" and np.ptp(base) >= DAY and not any(own.skips for own in group):
            keys[name] = "/to/".join(spelled(name, (base.argmin(), base.argmax())))
        else:
            values = column(name, moments)
            rows = np.unique(values, return_index=True)[1] if np.ptp(values) else [0]
            keys[name] = "/".join(spelled(name, rows))
    return keys
