"""A field's identity, asked of ecCodes. `headers` keeps the answers."""

import re
from typing import NamedTuple

from msgspec.structs import replace

from cubelake.grib.codes import Handle, opened
from cubelake.grib.grids.reading import read_grid
from cubelake.grib.messages.sections import Sections, only_field, without_values
from cubelake.grib.naming.levels import level_keys
from cubelake.grib.naming.parameters import is_along_grid, names_along_grid, param_names
from cubelake.grib.naming.products import param_id, product_keys, step_type
from cubelake.grib.naming.time_octets import TimeOctets
from cubelake.grib.naming.times import TimeKeys, end_offset, read_timing
from cubelake.model.calendars import GREGORIAN, Calendar
from cubelake.model.field import ACROSS_RUNS, GridSpec, Variable, key_for
from cubelake.model.moments import TIME_AXES

RESERVED_KEYS = ("site", "source", "feature", "reduce", "format")

_SEPARATORS = re.compile(r"[^a-z0-9._+:-]+")
_READ_APART = (*TIME_AXES, "timespan", "param", "levtype", "levelist")


class HeaderKeys(NamedTuple):
    variable: Variable
    timing: TimeKeys
    dated: tuple[object, ...]  # the parts of the variable that ecCodes may work out from the time
    grid: GridSpec
    layout: TimeOctets
    member_at: int | None  # the octet of the product section that numbers ensemble members


def read_identity(field: Sections, calendar: Calendar = GREGORIAN) -> HeaderKeys:
    with opened(without_values(field)) as handle:
        mars = _mars_keys(handle)
        timing = read_timing(handle, field.product, mars, calendar)
        grid = read_grid(handle, field)
        key = {name: value for name, value in mars.items() if name not in _READ_APART}
        key |= product_keys(handle, field, mars) | level_keys(handle, mars) | key_for(calendar)
        key |= {"param": param_id(handle, field), **timing.keys, "gridspec": grid.name}
        names = param_names(handle, key["param"])
        if is_along_grid(handle, grid.kind, names["long_name"]):
            key["components"], names = "grid", names_along_grid(names)
        variable = Variable(
            {name: _plain(value) for name, value in key.items()},
            timing.axes,
            **names,
            step_type=step_type(handle, field, mars) + ACROSS_RUNS * timing.across_runs,
        )
        variable = replace(variable, key=variable.key | end_offset(variable, timing))
        dated, layout = _dated_keys(handle, mars, timing), TimeOctets.of(handle, field, calendar)
        members = TimeOctets.spans(handle, field, {"perturbationNumber": 1})
        return HeaderKeys(variable, timing, dated, grid, layout, members[0][0] if members else None)


def read_grid_only(header: bytes) -> GridSpec:
    with opened(header) as handle:
        return read_grid(handle, only_field(header))


def read_time_only(field: Sections, calendar: Calendar) -> tuple[TimeKeys, tuple[object, ...]]:
    """A Reading's `timing` and `dated`, for a fraction of the cost."""
    with opened(without_values(field)) as handle:
        mars = _mars_keys(handle)
        timing = read_timing(handle, field.product, mars, calendar)
        return timing, _dated_keys(handle, mars, timing)


def _dated_keys(handle: Handle, mars: dict[str, str], timing: TimeKeys) -> tuple[object, ...]:
    others = {name: value for name, value in mars.items() if name not in TIME_AXES}
    return others, handle.param, timing.axes, timing.keys


def _mars_keys(handle: Handle) -> dict[str, str]:
    keys = {}
    for name in handle.names("mars"):
        if not name.startswith("_"):
            ours = f"mars{name}" if name in RESERVED_KEYS else name.lower()
            # ecCodes raises on a step that it cannot spell, and we do not need its spelling.
            unread = name in ("step", "timespan", "param")
            keys[ours] = "" if unread else _plain(handle.text(f"mars.{name}") or "")
    return keys


def _plain(value: str) -> str:
    return _SEPARATORS.sub("_", value.strip().lower()) or "none"
