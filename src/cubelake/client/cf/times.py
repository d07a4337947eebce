"""When a variable's fields hold."""

import contextlib
import datetime
import re
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import cftime
import numpy as np
import xarray as xr
from numpy.typing import NDArray

from cubelake.client.cf.opening import Source
from cubelake.client.results.times import UNITS
from cubelake.errors import BadRequest
from cubelake.grib.naming.stated import INSTANT, method_over_time
from cubelake.grib.writer import When, Whens, periods_between
from cubelake.model.arrays import Floats, Ints
from cubelake.model.calendars import (
    BY_NAME,
    CALENDAR_KEY,
    DAY,
    GREGORIAN,
    STANDARD,
    Calendar,
    add_months,
    calendar_at,
    first_days,
    months_of,
)
from cubelake.model.dating import END, length_of
from cubelake.model.field import TIME_OFFSET_KEY

_FREQUENCIES = {"1hr": "1h", "3hr": "3h", "6hr": "6h", "day": "24h", "mon": "1mo", "yr": "1y"}
_NAMES = ("time", "times", "time_counter", "valid_time")
_LENGTHS = ("seconds", "minutes", "hours", "days", "months", "years")
_ANY_LENGTH = re.compile(r"(?i)(s|sec|second|min|minute|h|hr|hour|d|day|week|month|yr|year)s?")
_ABSOLUTE = "day as %Y%m%d.%f"  # as ICON, ECHAM and CDO write
_REFERENCE = re.compile(
    r"(?P<date>[+-]?\d+-\d\d?-\d\d?)"
    r"([ T_](?P<hour>\d\d?)(?P<rest>:\d\d?(:\d\d?(\.\d+)?)?)?)?"
    r"( ?(Z|UTC?|GMT))?( ?(?P<zone>[+-]\d\d?(:?\d\d)?)| 00?(:?00)?)?( UTC)?"
)
_PACKED_REFERENCE = re.compile(r"(\d{4})(\d\d)(\d\d)(?:[ T](\d\d)(\d\d)(\d\d)?)?(?![\d-])")
_ROUND_TIMES = 3600, 1800, 900, 600, 300, 60  # seconds
_TIMES_AT_ONCE = 1024  # HDF5 takes 6 kB for each chunk of a read, and a time may be a chunk.
_LONGEST_MODEL_STEP = 3600  # seconds. A first mean may include the step before the run.
_LONGEST_STEP = 366 * DAY  # of an axis that has only one time
_MOST_OVERHANG = 0.1  # of a period, by which bounds that stand for it may reach beyond it
# A file that was converted from GRIB, as the CDS's are, may state its method in no other way.
_GRIB_METHODS = {"accum": "sum", "avg": "mean", "max": "maximum", "min": "minimum"}
_GRIB_METHODS["avgad"] = "sum within days time: mean over days"
_GIVE_A_LENGTH = "Say how long each period is, as in `--set timespan=24h` or `--set timespan=1mo`"


class Times(NamedTuple):
    calendar: Calendar
    dimensions: tuple[str, ...]
    each: Whens | None  # in the order of a flattened array. A constant has none.
    cell_methods: str  # in which time is called `time`
    begins_empty: bool = False  # with a period of no length, which is not in `each`
    has_bounds: bool = False

    @property
    def is_constant(self) -> bool:
        return self.each is None

    def at(self, place: Sequence[int], shape: Sequence[int]) -> When | None:
        flat = 0
        for at, size in zip(place, shape, strict=True):
            flat = flat * size + at
        if (flat := flat - self.begins_empty) < 0:
            return None
        return self.each.at(flat) if self.each else When()


def times_of(source: Source, name: str, overrides: Mapping[str, str]) -> Times:
    coordinates, methods = source.coordinates_of(name), source.text(name, "cell_methods")
    dimensions = source.variables[name].dims
    dated = [own for own in coordinates if _holds_dates(source, own)]
    covered = {axis for own in dated for axis in source.variables[own].dims}
    for own in {*map(str, dimensions), *coordinates} - covered - set(dated):
        if own.lower() in _NAMES or (own in coordinates and source.text(own, "axis") == "T"):
            raise BadRequest(f"{own} has no units such as `days since 1850-01-01`, and so no dates")
    if not dated:
        return Times(GREGORIAN, (), None, methods)
    if forecast := _start_and_lead(source, name, dated):
        if method_over_time(methods) != INSTANT or "timespan" in overrides:
            raise BadRequest(
                f"{name} is a statistic over a forecast's steps, which is not read yet"
            )
        return _forecasts(source, *forecast, overrides)._replace(cell_methods=methods)
    time = _the_time(source, name, dated)
    methods = re.sub(rf"(?<!\w){re.escape(time)}:", "time:", methods)
    if "timespan" in overrides and "time:" not in methods:
        method = _GRIB_METHODS.get(step_type := source.text(name, "GRIB_stepType"))
        if step_type == "instant" and overrides.get(TIME_OFFSET_KEY) == END:
            raise BadRequest(
                f"{name} holds instants by its `GRIB_stepType`, which `timeoffset=end` would move:"
                " ingest it by itself without that and `timespan`, or give it `cell_methods`"
            )
        methods = f"{methods} time: {method}".strip() if method else methods
    if method_over_time(methods) == INSTANT:
        time = _own_time(source, name, time, overrides)
        methods = re.sub(rf"(?<!\w){re.escape(time)}:", "time:", methods)
    if source.text(time, "climatology"):
        raise BadRequest(f"{name} is a climatology, whose periods are no stretches of a calendar")
    variable = source.take(time)
    stamps = _seconds(source, time, variable, overrides).ravel()
    if method_over_time(methods) == INSTANT and "timespan" not in overrides:
        if "time:" not in methods and (months := _months_around(source, time, stamps, overrides)):
            return _along(variable, periods_between(*months, stamps), methods)
        each = Whens(stamps, [When()], np.broadcast_to(0, stamps.shape))
        return _along(variable, each, methods)
    bounds = source.bounds_of(time)
    ends = None if bounds is None else _seconds(source, time, bounds, overrides)
    # A model may write its initial state as a mean over no time.
    lengths = np.empty(0) if ends is None else np.ptp(ends, axis=-1).ravel()
    first = int(len(lengths) > 1 and not lengths[0] and lengths[1:].all())
    stated = None if ends is None else (ends[..., 0].ravel()[first:], ends[..., -1].ravel()[first:])
    stamps = stamps[first:]
    each = periods_between(*_periods(source, name, time, stamps, stated, overrides), stamps)
    return _along(variable, each, methods)._replace(
        begins_empty=bool(first), has_bounds=bool(stated)
    )


def _start_and_lead(source: Source, name: str, dated: list[str]) -> tuple[str, str] | None:
    """The coordinates of a forecast. A run with a dimension of valid times is dated by those."""
    dimensions, coordinates = source.variables[name].dims, source.coordinates_of(name)
    roles = {source.text(own, "standard_name"): own for own in reversed(coordinates)}
    start, lead = roles.get("forecast_reference_time"), roles.get("forecast_period")
    if start and lead and set(dated).intersection(dimensions) <= {start}:
        return start, lead
    has_valid = any(
        "valid_time" in own or source.text(own, "standard_name") == "time" for own in dated
    )
    for own in coordinates:
        variable, units = source.variables[own], source.text(own, "units")
        is_lead = own == lead or variable.dtype.kind == "m"
        is_lead |= bool(start and _ANY_LENGTH.fullmatch(units))
        if own in dimensions:
            is_doubt = is_lead or units in _LENGTHS
        else:
            is_doubt = is_lead and not has_valid and bool(variable.values.astype(bool).any())
        if is_doubt:
            raise BadRequest(
                f"nothing says what {own} counts from: a forecast needs the standard names"
                " forecast_period and forecast_reference_time, and no other dimension of time"
            )
    return None


def _the_time(source: Source, name: str, dated: list[str]) -> str:
    along = [own for own in dated if own in source.variables[name].dims]
    named = [own for own in dated if source.text(own, "standard_name") == "time"]
    if len(found := along or named or dated) > 1:
        raise BadRequest(f"{name} has several times, {' and '.join(found)}")
    return found[0]


def _own_time(source: Source, name: str, time: str, overrides: Mapping[str, str]) -> str:
    """A snapshot may share a dimension with means, and name its own times along it."""

    def seconds(own: str) -> Ints:
        return _seconds(source, own, source.variables[own], overrides)

    rivals = [
        own
        for own in source.coordinates_of(name)
        if own != time
        and source.text(own, "standard_name") == "time"
        and source.variables[own].dims == source.variables[time].dims
        and _holds_dates(source, own)
    ]
    named = [own for own in rivals if own in source.text(name, "coordinates").split()]
    others = [own for own in named or rivals if (seconds(own) != seconds(time)).any()]
    if others and len(named) == 1:
        stamps, axis = seconds(named[0]), seconds(time)
        if (bounds := source.bounds_of(time)) is not None:
            ends, where = _seconds(source, time, bounds, overrides), "outside the bounds of"
        else:
            step = np.abs(np.diff(axis.ravel())).max() if axis.size > 1 else _LONGEST_STEP
            ends, where = np.stack([axis - step, axis + step], -1), "more than a step from"
        is_a_start = source.text(time, "standard_name") == "forecast_reference_time"
        is_far = ((stamps < ends.min(axis=-1)) | (ends.max(axis=-1) < stamps)).any()
        if is_far and not (is_a_start and bounds is None):
            raise BadRequest(
                f"{name} names {named[0]}, which lies {where} {time}: correct or drop either"
            )
        return named[0]
    if others:
        raise BadRequest(
            f"{name} has several times, {time} and {others[0]}: name its own alone in its"
            " `coordinates`, or drop the other"
        )
    return time


def _forecasts(source: Source, start: str, lead: str, overrides: Mapping[str, str]) -> Times:
    runs, steps = (
        source.take(start),
        xr.decode_cf(
            xr.Dataset({"steps": source.take(lead).to_base_variable()}), decode_timedelta=True
        )["steps"],
    )
    if steps.dtype.kind != "m" or steps.isnull().any():
        raise BadRequest(f"{lead} holds no lengths of time")
    bases = xr.Variable(runs.dims, _seconds(source, start, runs, overrides))
    leads = (steps.variable / np.timedelta64(1, "s")).round().astype(np.int64)
    both = bases + leads
    starts, lengths = (own.set_dims(both.sizes).values.ravel() for own in (bases, leads))
    distinct, which = np.unique(lengths, return_inverse=True)
    return _along(both, Whens(starts, [When(step=step) for step in distinct.tolist()], which), "")


def _along(variable: xr.Variable, each: Whens, methods: str) -> Times:
    alike = {(one.timespan, one.step): number for number, one in enumerate(each.kinds)}
    kinds = np.array([alike[one.timespan, one.step] for one in each.kinds])[each.which]
    order = np.lexsort([kinds, each.starts])
    if not (np.diff(each.starts[order]) | np.diff(kinds[order])).all():
        raise BadRequest("a time occurs twice")
    return Times(calendar_at(int(each.starts[0])), tuple(map(str, variable.dims)), each, methods)


def _periods(
    source: Source,
    name: str,
    time: str,
    stamps: Ints,
    stated: tuple[Ints, Ints] | None,
    overrides: Mapping[str, str],
) -> tuple[Ints, Ints]:
    """By `--set timespan`, or else by the bounds, or else by CMIP's `frequency`."""
    if timespan := overrides.get("timespan"):
        if re.search(rf"time:\s*{INSTANT}", source.text(name, "cell_methods")):
            raise BadRequest(f"{name} holds instants, and so takes no `timespan`")
        within = stamps - (overrides.get(TIME_OFFSET_KEY) == END)
        if stated is None:
            return _around(within, timespan)
        return _mended(time, *stated, stamps, within, timespan)
    frequency = str(source.attributes.get("frequency"))
    usual = _around(stamps, _FREQUENCIES[frequency]) if frequency in _FREQUENCIES else None
    if stated is None:
        if usual is None or not _are_amid(stamps, *usual):
            raise BadRequest(f"{name} is a statistic over time, with no bounds. {_GIVE_A_LENGTH}")
        return usual
    starts, ends = stated
    if ((stamps < starts) | (ends < stamps)).any():
        raise BadRequest(f"{time} lies outside its own bounds. {_GIVE_A_LENGTH}")
    if usual and (2 * (ends - starts) < usual[1] - usual[0]).all():
        raise BadRequest(f"the bounds of {time} are too short for {frequency!r}. {_GIVE_A_LENGTH}")
    for timespan in "24h", "1mo", "1y":
        first, last = _around(ends - 1, timespan)
        if ((ends == last) & (starts < first) & (first - starts < _LONGEST_MODEL_STEP)).any():
            raise BadRequest(
                f"a period of {time} begins minutes before its day, month or year. {_GIVE_A_LENGTH}"
            )
    return _beyond_their_samples(starts, ends)


def _beyond_their_samples(starts: Ints, ends: Ints) -> tuple[Ints, Ints]:
    """CDO bounds a month by its first and last sample, so that each lacks the same one step."""
    for timespan in "1mo", "1y":
        first, last = _around((starts + ends) // 2, timespan)
        lacks = np.stack([starts - first, last - ends], axis=1)
        kinds, counts = np.unique(lacks, axis=0, return_counts=True)
        usual = kinds[counts.argmax()]
        is_a_step = usual.min() >= 0 and usual.any() and DAY % usual.sum() == 0
        if is_a_step and counts.max() > max(1, len(starts) // 2):
            are_whole = (lacks == usual).all(axis=1)
            return np.where(are_whole, first, starts), np.where(are_whole, last, ends)
    return starts, ends


def _months_around(
    source: Source, time: str, stamps: Ints, overrides: Mapping[str, str]
) -> tuple[Ints, Ints] | None:
    """The bounds, if they are months and the times lie amid them, as no model's snapshots do."""
    first, last = _around(stamps, "1mo")
    if _are_amid(stamps, first, last) and (bounds := source.bounds_of(time)) is not None:
        with contextlib.suppress(BadRequest, ValueError, OverflowError):  # Instants need no bounds.
            ends = _seconds(source, time, bounds, overrides).reshape(len(stamps), -1)
            if np.array_equal(ends, np.stack([first, last], axis=1)):
                return first, last
    return None


def _mended(
    time: str, starts: Ints, ends: Ints, stamps: Ints, within: Ints, timespan: str
) -> tuple[Ints, Ints]:
    """Bounds of that length stay. Others choose their period, unless their time lies outside."""
    seconds, months = length_of(timespan)
    are_exact = ends == (add_months(starts, np.full_like(starts, months)) + (seconds or 0))
    if are_exact.all():
        return starts, ends
    are_sound = (starts < ends) & (starts <= stamps) & (stamps <= ends)
    first, last = _around(np.where(are_sound, (starts + ends) // 2, within), timespan)
    first, last = np.where(are_exact, starts, first), np.where(are_exact, ends, last)
    beyond = np.maximum(first - starts, ends - last) > (last - first) * _MOST_OVERHANG
    if (are_sound & (beyond | (stamps < first) | (last < stamps))).any():
        raise BadRequest(
            f"the bounds of {time} disagree with `timespan={timespan}`: correct or drop either"
        )
    return first, last


def _are_amid(stamps: Ints, starts: Ints, ends: Ints) -> bool:
    """As CMIP dates its periods. Other times may have been resampled, which keeps `frequency`."""
    return bool((4 * np.abs(stamps - (starts + ends) // 2) <= ends - starts).all())


def _around(stamps: Ints, timespan: str) -> tuple[Ints, Ints]:
    """The months, days or parts of a day that hold the times, or that begin with them."""
    seconds, months = length_of(timespan)
    if months and 12 % months == 0:
        first = months_of(stamps // DAY) // months * months
        return first_days(first) * DAY, first_days(first + months) * DAY
    if not seconds or seconds < 0 or DAY % seconds:
        raise BadRequest(f"periods of {timespan} divide no day or year, so they need time bounds")
    return stamps // seconds * seconds, (stamps // seconds + 1) * seconds


def _holds_dates(source: Source, name: str) -> bool:
    own = source.variables[name]
    if own.dtype.kind == "O":
        return bool(own.size) and isinstance(own.values.flat[0], cftime.datetime)
    units = source.text(name, "units")
    return own.dtype.kind == "M" or " since " in units or units == _ABSOLUTE


def _dates(time: str, values: NDArray, units: str, calendar: str) -> NDArray:
    """Whole months and years are those of the calendar, and not UDUNITS' mean ones."""

    def absolute(number: float) -> cftime.datetime:
        day, share = divmod(number, 1)
        date = cftime.datetime(*divmod(int(day) // 100, 100), int(day) % 100, calendar=calendar)
        return date + datetime.timedelta(share)

    def later(months: float) -> cftime.datetime:
        year, month = divmod(12 * origin.year + origin.month - 1 + int(months), 12)
        return origin.replace(year=year, month=month + 1)

    if units == _ABSOLUTE:
        if values.dtype == np.float32:
            raise BadRequest(f"{time} is in float32, which is too short for {_ABSOLUTE!r}")
        return np.asarray(np.vectorize(absolute, "O")(values))
    unit, _, reference = _spelt_out(time, units).partition(" ")
    months = {"month": 1, "year": 12}.get(unit.lower().removesuffix("s"))
    if not months or (months == 1 and calendar == "360_day"):
        return np.asarray(cftime.num2date(values, f"{unit} {reference}", calendar))
    if (values % 1).any():
        raise BadRequest(f"{time} counts parts of {unit}, whose lengths differ: count it in days")
    origin = cftime.num2date(0, f"days {reference}", calendar)
    return np.asarray(np.vectorize(later, "O")(values.astype(np.int64) * months))


def _spelt_out(time: str, units: str) -> str:
    """cftime passes over whatever it cannot read of a date, such as an hour without minutes."""
    unit, _, reference = " ".join(units.split()).partition(" since ")
    spelt = reference.upper()
    if packed := _PACKED_REFERENCE.match(spelt):
        clock = ":".join(filter(None, packed.groups()[3:]))
        spelt = f"{'-'.join(packed.groups()[:3])} {clock}".strip() + spelt[packed.end() :]
    if not (found := _REFERENCE.fullmatch(spelt)):
        raise BadRequest(f"{time} counts from {reference!r}: write that as in 1850-01-31 12:00")
    clock = (found["hour"] or "0") + (found["rest"] or ":00")
    return f"{unit} since {found['date']} {clock} {found['zone'] or 'Z'}"


def _seconds(
    source: Source, time: str, variable: xr.Variable, overrides: Mapping[str, str]
) -> Ints:
    """The lake's times for that coordinate or for its bounds, to the nearest second."""
    if variable.ndim and len(variable) > _TIMES_AT_ONCE:
        firsts = range(0, len(variable), _TIMES_AT_ONCE)
        parts = (variable[first : first + _TIMES_AT_ONCE] for first in firsts)
        return np.concatenate([_seconds(source, time, part, overrides) for part in parts])
    variable = variable.compute()
    values, units = variable.values, str(variable.attrs.get("units"))
    units = units if " since " in units else source.text(time, "units")
    if variable.isnull().any():
        raise BadRequest(f"{time} or its bounds have missing values")
    stated = source.text(time, "calendar").lower()
    if values.dtype.kind == "M":
        calendar = STANDARD if BY_NAME.get(stated) == STANDARD else GREGORIAN
        seconds = values.astype("M8[ms]").view(np.int64) / 1000
    else:
        if values.dtype.kind != "O":
            if stated not in BY_NAME:  # CF's default is `standard`.
                stated = overrides.get(CALENDAR_KEY, stated or STANDARD.name)
            if stated not in BY_NAME:
                raise BadRequest(
                    f"{time} has the calendar {stated!r}: give one by `--set calendar=`"
                )
            values = _dates(time, values, units, stated)
        calendar = BY_NAME[values.flat[0].calendar]
        seconds = cftime.date2num(values.ravel(), UNITS, calendar.name).reshape(values.shape)
    if variable.encoding.get("dtype", variable.dtype) == np.float32:
        with contextlib.suppress(
            BadRequest, ValueError
        ):  # xarray has read units that cftime cannot.
            seconds = _as_meant(seconds, _spelt_out(time, units), calendar)
    times: Ints = np.rint(seconds).astype(np.int64) + calendar.origin * DAY
    if times.min() < calendar.seconds[0] or times.max() > calendar.seconds[1] + 1:
        raise BadRequest(f"{time} has dates outside the years 1 to 9999")
    return times


def _are_even(seconds: Floats) -> bool:
    return len(np.unique(np.diff(np.rint(seconds), axis=0))) <= 1


def _as_meant(seconds: Floats, units: str, calendar: Calendar) -> Floats:
    """The round times that float32 has stored as these, if there are such.

    A product in float32 can be one off the nearest. That counts only if it makes the times even.
    """
    look_meant = (np.rint(seconds) % 60 == 0).all() or _are_even(seconds)
    zero, one = cftime.date2num(cftime.num2date([0, 1], units, calendar.name), UNITS, calendar.name)
    stored = ((seconds - zero) / (one - zero)).astype(np.float32)
    error = np.abs(np.spacing(stored)).astype(np.float64) * (one - zero)
    if (np.abs(stored.astype(np.float64) * (one - zero) + zero - seconds) < 1).all():
        for step in _ROUND_TIMES:
            meant: Floats = np.rint(seconds / step) * step
            nearest = ((meant - zero) / (one - zero)).astype(np.float32)
            is_product = not look_meant and _are_even(meant)
            is_stored = (np.nextafter(stored, nearest) if is_product else stored) == nearest
            if (is_stored & (2 * error < step)).all():
                return meant
    return seconds
