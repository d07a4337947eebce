"""Turns the variables of files and Datasets into fields, and notes what is left out."""

import itertools
from collections.abc import Callable, Iterator, Mapping
from functools import cache
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from cubelake import grib
from cubelake.client.cf.grids import Grid, Grids, named_apart
from cubelake.client.cf.keys import credits_in, keys_along, run_keys, scalar_keys
from cubelake.client.cf.opening import Region, Source, name_of, opened
from cubelake.client.cf.ranges import IGNORE, MASK
from cubelake.client.cf.slabs import slabs
from cubelake.client.cf.times import Times, times_of
from cubelake.client.cf.watching import Amounts, Records
from cubelake.client.write.options import RANGE_OPTION, keys_among
from cubelake.errors import BadRequest
from cubelake.grib.naming.overrides import REQUEST_WORDS, Overrides
from cubelake.grib.naming.stated import method_over_time
from cubelake.grib.writer import FieldWriter
from cubelake.model.arrays import Floats
from cubelake.model.calendars import CALENDAR_KEY, DAY, GREGORIAN, STANDARD, Calendar
from cubelake.model.run_names import SIMULATION_KEYS
from cubelake.query.parse.spelling import canonical_key

AREAS_KEY = "cell_areas"  # Fields that are given it have a grid file of their own.
_REFORM = 1582, 10, 15
_UNPLACED = "no latitude and longitude place its values"
Run = frozenset[tuple[str, str]]


class Reader:
    """Serves one call. `grid_file` has the coordinates or the areas that its sources lack.

    `stored_calendar` gives that of the lake's run with a default name, if there is one.
    `stored_runs` gives those of its runs that have some keys.
    """

    def __init__(
        self,
        overrides: Mapping[str, str],
        grid_file: Path | None = None,
        stored_calendar: Callable[[str], Calendar | None] = lambda name: None,
        stored_runs: Callable[[Run], dict[Run, Calendar]] = lambda keys: {},
    ) -> None:
        self._range_choice, overrides = overrides.get(RANGE_OPTION), keys_among(overrides)
        if self._range_choice not in (None, MASK, IGNORE):
            raise BadRequest(f"{RANGE_OPTION} is {MASK} or {IGNORE}, not {self._range_choice!r}")
        self._amounts: dict[object, Amounts] = {}  # by series, which may go on in the next file
        self._records: dict[object, Records] = {}  # likewise, by variable
        self._as_given, self._stored_calendar = overrides, cache(stored_calendar)
        self._stored_runs = cache(stored_runs)
        parsed = Overrides.parse(overrides.items())
        self._overrides, self._grid_file = parsed.keys, grid_file
        if CALENDAR_KEY in map(canonical_key, overrides):
            self._overrides[CALENDAR_KEY] = parsed.calendar.name
        self._listed: dict[object, Grid] = {}  # by their uuid
        self.areas: dict[tuple[object, Run], Floats] = {}  # as each run's own files have them
        self._has_placed = False  # whether the grid file has given some cells their coordinates
        self._calendars: dict[Run, Calendar] = {}  # of the runs' fields that have times
        self.waiting: list[Path] = []  # files of constants, whose run's calendar may yet show
        self.credits: dict[str, dict[str, str]] = {}  # by run, as its first files state them
        self.skipped: list[str] = []  # each variable that is not saved, and why

    def fields(self, given: Any, *, may_wait: bool = False) -> Iterator[bytes]:
        """A constant takes the calendar of its run, as read before or else as stored."""
        with opened(given) as source:
            keys, source.range_choice = run_keys(source.attributes), self._range_choice
            found, reasons = self._fields_in(source)
            if "model" not in keys and self._overrides.keys().isdisjoint(SIMULATION_KEYS):
                raise BadRequest("no attribute names its model: name the run by `--set model=NAME`")
            if may_wait and all(times.is_constant for _, times in found.values()):
                self.waiting.append(given)
                return
            named = (keys | self._overrides).items()
            simulation = frozenset(own for own in named if own[0] in SIMULATION_KEYS)
            run = frozenset(own for own in simulation if own[0] != "stream")
            for name, (grid, times) in found.items():
                if times.is_constant:
                    calendar = self._calendars.get(simulation)
                    if not calendar and CALENDAR_KEY not in self._overrides:
                        field = next(_fields_of(source, name, grid, times, keys, {}, {}))
                        calendar = self._stored_calendar(grib.peek(field, self._as_given)[0])
                    times = times._replace(calendar=calendar or times.calendar)
                elif CALENDAR_KEY not in self._overrides:  # which holds for constants too
                    times = self._like_its_kin(simulation, times)
                    self._calendars[simulation] = times.calendar
                self._note(source, name, grid)
                if len(grid.columns) == 3:
                    own = grid.keys["uuidOfHGrid"], run
                    if own not in self.areas or _is_areas(source, name):
                        self.areas[own] = grid.columns[2]
                fields = _fields_of(source, name, grid, times, keys, self._amounts, self._records)
                for field in itertools.islice(fields, 1):
                    if credits := credits_in(source.attributes):
                        run_name = grib.peek(field, self._as_given)[0]
                        self.credits[run_name] = credits | self.credits.get(run_name, {})
                    yield field
                yield from fields
                if times.begins_empty:
                    why = "its period has no length"
                    self.skipped.append(f"the first time of {name} of {name_of(given)}: {why}")
            for name in sorted(source.variables.keys() - source.used):
                why = reasons.get(name, "it is no field, and gives no key")
                self.skipped.append(f"{name} of {name_of(given)}: {why}")

    def _like_its_kin(self, run: Run, times: Times) -> Times:
        """Where both Gregorian calendars agree, times take that of their run, or else that of its
        other experiments, so that those can be joined."""
        both, own = (GREGORIAN, STANDARD), times.calendar
        if not (times.each and own in both and times.each.starts.min() >= own.day(*_REFORM) * DAY):
            return times
        kin = frozenset(pair for pair in run if pair[0] not in ("experiment", "activity"))
        known = ({} if run in self._calendars else self._stored_runs(kin)) | self._calendars
        others = {calendar for keys, calendar in known.items() if kin <= keys}
        calendar = known.get(run) or (others.pop() if len(others) == 1 else own)
        starts = times.each.starts + (calendar.origin - own.origin) * DAY
        moved = times._replace(calendar=calendar, each=times.each._replace(starts=starts))
        return moved if calendar in both else times

    def grid_files(self) -> list[Grid]:
        """The grids that need one, once all fields are read."""
        if self._grid_file and not self._has_placed:
            with opened(self._grid_file) as source:
                grids = Grids(source, None, is_grid_file=True)
                own = [(n, grid) for n in _candidates(source) if (grid := self._grid(grids, n))]
                fitting = [pair for pair in own if pair[1].keys.get("uuidOfHGrid") in self._listed]
                if self._listed and not any(len(grid.columns) == 3 for _, grid in fitting):
                    raise BadRequest("it has no areas or bounds for the cells of these fields")
                for name, grid in fitting:
                    self._note(source, name, grid)
        return list(self._listed.values())

    def _grid(self, grids: Grids, name: str) -> Grid | None:
        grid = grids.of(name)
        return grid and named_apart(grid, self._overrides.get(AREAS_KEY))

    def _note(self, source: Source, name: str, grid: Grid) -> None:
        """A variable of areas gives better ones than bounds do."""
        if uuid := grid.keys.get("uuidOfHGrid"):
            known = self._listed.setdefault(uuid, grid)
            if _is_areas(source, name) or len(grid.columns) > len(known.columns):
                self._listed[uuid] = grid

    def _fields_in(self, source: Source) -> tuple[dict[str, tuple[Grid, Times]], dict[str, str]]:
        """Returns the variables that are fields, and why others are not."""
        grids, found, reasons = Grids(source, self._grid_file), {}, {}
        blanks = []
        for name in _candidates(source):
            grid = self._grid(grids, name)
            times = grid and times_of(source, name, self._overrides)
            if not (grid and times and set(grid.dimensions).isdisjoint(times.dimensions)):
                reasons[name] = _UNPLACED
            elif fault := _unlabelled(source, name, grid, times):
                reasons[name] = fault
                blanks.append(fault)
            else:
                found[name] = grid, times
        self._has_placed |= grids.has_used_file
        constants = [name for name, (_, times) in found.items() if times.is_constant]
        for name in constants:
            if len(constants) < len(found.keys() | constants) or (
                name in source.used and not _is_areas(source, name)
            ):
                reasons[name] = "it has no time, so it is in no step. Ingest it by itself"
                del found[name]
        empty = {str(n) for own in source.variables.values() for n in own.dims if not own.sizes[n]}
        if not found and empty:
            raise BadRequest(f"it has no fields, since its dimension {min(empty)} has the length 0")
        if not found and blanks:
            raise BadRequest(blanks[0])
        if not found:
            how = "give their coordinates by `--grid FILE`"
            cause = grids.misfits[-1] if grids.misfits else f"if it has cells, {how}"
            raise BadRequest(f"it has no numbers that a latitude and a longitude place: {cause}")
        return found, reasons


def _candidates(source: Source) -> list[str]:
    describing = source.coordinates | {source.text(name, "bounds") for name in source.variables}
    numbers = (n for n, own in source.variables.items() if own.dtype.kind in "fiub" and own.size)
    return [name for name in numbers if name not in describing]


def _unlabelled(source: Source, name: str, grid: Grid, times: Times) -> str | None:
    """Why some dimension's labels give no keys."""
    for axis, size in source.variables[name].sizes.items():
        if size > 1 and axis not in (*grid.dimensions, *times.dimensions):
            labels = [tuple(keys.values()) for keys in keys_along(source, name, str(axis))]
            if {label[-1].lower() for label in labels} <= {"nan", "none"}:
                return f"the labels along {axis} are blank"
            if len(set(labels)) < size:
                return f"two places along {axis} have the same label"
    return None


def _fields_of(
    source: Source,
    name: str,
    grid: Grid,
    times: Times,
    keys: dict[str, str],
    amounts: dict[object, Amounts],
    records: dict[object, Records],
) -> Iterator[bytes]:
    variable, placed = source.take(name), (*times.dimensions, *grid.dimensions)
    others = [str(axis) for axis in variable.dims if axis not in placed]
    along = [keys_along(source, name, axis) for axis in others]
    if len({key for own in along for key in own[0]}) < sum(len(own[0]) for own in along):
        raise BadRequest(f"two of the dimensions {', '.join(others)} of {name} give the same key")
    keys = keys | scalar_keys(source, name)
    about = _names_of(source, name) | {"cell_methods": times.cell_methods}

    param = name + "_" * (name.lower() in REQUEST_WORDS)

    @cache
    def writer(*places: int) -> FieldWriter:
        own = {
            k: v for labels, at in zip(along, places, strict=True) for k, v in labels[at].items()
        }
        return FieldWriter(param, grid.keys, keys | own, calendar=times.calendar.name, **about)

    order = variable.get_axis_num([*times.dimensions, *others, *grid.dimensions])

    def read(region: Region) -> NDArray:
        return source.read(name, tuple(region[at] for at in np.argsort(order))).transpose(order)

    shape, chunks = ([own[at] for at in order] for own in (variable.shape, source.chunks_of(name)))
    dated = len(times.dimensions)
    may_run = method_over_time(times.cell_methods) == "sum" and not times.has_bounds
    has_code = not variable.encoding.keys().isdisjoint(["_FillValue", "missing_value"])
    can_grow = dated == 1 and source.can_grow(times.dimensions[0])
    watched, growing = set[Amounts](), None
    if can_grow:
        growing = records.setdefault((name, *keys.items()), Records(name))
        growing.begin(shape[0], has_code=has_code)
    for place, values in slabs(read, shape, chunks, dated + len(others)):
        if when := times.at(place[:dated], shape[:dated]):
            yield writer(*place[dated:]).field_at(_at_places(name, values, grid), when)
            if growing:
                growing.see(place, values)
            if may_run and when.start is not None:
                series = name, *keys.items(), place[dated:]
                watched.add(own := amounts.setdefault(series, Amounts(name)))
                own.see(when.start, values)
    for watcher in filter(None, [growing, *watched]):
        watcher.check()


def _at_places(name: str, values: NDArray, grid: Grid) -> NDArray:
    if grid.placed is None:
        return values
    if not np.isnan(values.ravel()[~grid.placed]).all():
        raise BadRequest(f"{name} has values in cells whose latitude or longitude is missing")
    return values.ravel()[grid.placed]


def _names_of(source: Source, name: str) -> dict[str, str]:
    names = {own: source.text(name, own) for own in ("units", "long_name", "standard_name")}
    names["long_name"] = names["long_name"] or names["standard_name"].replace("_", " ") or name
    has_flags = source.variables[name].attrs.keys() & {"flag_values", "flag_masks"}
    if has_flags and not source.range_of(name).masks_all_flags:
        names["units"] = "flag table"  # as in GRIB, so that no mean is taken of the codes
    return names


def _is_areas(source: Source, name: str) -> bool:
    return source.text(name, "standard_name") == "cell_area"
