"""A field's identity, asked of ecCodes. `headers` keeps the answers."""

import re
from decimal import Decimal
from typing import NamedTuple

from msgspec.structs import replace

from cubelake.grib.codes import Handle, opened
from cubelake.grib.grids.reading import read_grid
from cubelake.grib.messages.sections import Sections, only_field, without_values
from cubelake.grib.naming.parameters import is_along_grid, names_along_grid, param_names
from cubelake.grib.naming.products import param_id, product_keys, step_type
from cubelake.grib.naming.time_octets import TimeOctets
from cubelake.grib.naming.times import TimeKeys, end_offset, read_timing
from cubelake.model.calendars import GREGORIAN, Calendar
from cubelake.model.field import ACROSS_RUNS, GridSpec, Variable, key_for
from cubelake.model.moments import TIME_AXES
from cubelake.query.parse.spelling import number_text

RESERVED_KEYS = ("site", "source", "feature", "reduce", "format")

_SEPARATORS = re.compile(r"[^a-z0-9._+:-]+")
_READ_APART = (*TIME_AXES, "timespan", "param", "levtype", "levelist")
Level = tuple[Decimal | None, Decimal | None]  # the first surface, and the second of a layer

# The one kind of level that each `levtype` is taken to mean, unless `levelkind` says otherwise.
_USUAL_KINDS = {
    "sfc": ("surface",),
    "pl": ("isobaricinhpa", "isobaricinpa"),
    "ml": ("hybrid",),
    "hl": ("heightaboveground",),
    "pt": ("theta",),
    "pv": ("potentialvorticity",),
}
_GRIB2_UNITS = {100: Decimal("0.01"), 108: Decimal("0.01"), 109: Decimal(10**9)}  # to hPa, mPVU
_GRIB2_WITHOUT_VALUE = {*range(11), 101, *range(200, 256)}  # or local; coded as 0
_GRIB1_WITHOUT_VALUE = {*range(10), 102, 200, 201, *range(211, 256)}
_GRIB1_LAYERS = {101, 104, 106, 108, 110, 112, 114, 116, 120, 121, 128, 141}
_GRIB1_IN_PA = 210
_WAVE_TABLE = 140
_ECMWF_SOIL_LAYERS = {*range(35, 43), 139, 140, 170, 171, 183, 184, 236, 237, 238}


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


def level_keys(handle: Handle, mars: dict[str, str]) -> dict[str, str]:
    """Keys for the vertical position: MARS's where they pin it, and more where they do not."""
    levtype = mars.get("levtype", "unknown")
    kept: dict[str, str] = {key: mars[key] for key in ("levtype", "levelist") if key in mars}
    if "class" in mars and levtype not in (*_USUAL_KINDS, "unknown") and not levtype.isdigit():
        return kept  # soil, ocean and the like, which MARS numbers in its own way
    grib2 = handle.integer("edition") == 2
    if grib2 and not handle.has("typeOfFirstFixedSurface"):
        return {key: value for key, value in kept.items() if levtype != "unknown"}
    kind = _kind(handle)
    first, second = _grib2_level(handle) if grib2 else _grib1_level(handle)
    keys = {"levtype": levtype if levtype in _USUAL_KINDS else kind}
    if levtype == "sfc" and (first, second, kind) == (None, None, "surface"):
        return keys
    if levtype == "sfc" and _named_by_param(handle, first):
        return keys
    if levtype in _USUAL_KINDS and kind not in _USUAL_KINDS[levtype]:
        keys["levelkind"] = kind
    for key, value in ("levelist", first), ("levelend", second):
        if value is not None:
            keys[key] = number_text(value)
    return keys


def _kind(handle: Handle) -> str:
    name = str(handle.text("typeOfLevel")).lower()
    if handle.integer("edition") == 1:
        code = handle.integer("indicatorOfTypeOfLevel")
        return f"type{code}" if name == "unknown" else name
    first, second = (_surface_type(handle, which) for which in ("First", "Second"))
    if name == "unknown":
        return f"type{first}" if second == 255 else f"type{first}-{second}"
    return name if second in (first, 255) else f"{name}-{second}"


def _surface_type(handle: Handle, which: str) -> int:
    code = handle.integer(f"typeOf{which}FixedSurface")
    return 255 if code is None else code


def _grib2_level(handle: Handle) -> Level:
    def value(which: str) -> Decimal | None:
        code = _surface_type(handle, which)
        number = handle.scaled(f"{which}FixedSurface")
        if number is None or code == 255 or (code in _GRIB2_WITHOUT_VALUE and not number):
            return None
        return number * _GRIB2_UNITS.get(code, 1)

    return value("First"), value("Second")


def _grib1_level(handle: Handle) -> Level:
    code = handle.integer("indicatorOfTypeOfLevel")
    if code in _GRIB1_LAYERS:
        top, bottom = handle.integer("topLevel"), handle.integer("bottomLevel")
        return Decimal(top or 0), None if bottom is None else Decimal(bottom)
    level = Decimal(handle.integer("level") or 0)
    if code in _GRIB1_WITHOUT_VALUE and not level:
        return None, None
    return level / 100 if code == _GRIB1_IN_PA else level, None


def _named_by_param(handle: Handle, first: Decimal | None) -> bool:
    """Whether the parameter already says the kind of level and its values, as 2t does."""
    kind = handle.text("typeOfLevel")
    if kind == "meanSea" and (
        handle.param // 1000 == _WAVE_TABLE or "msl" in str(handle.text("shortName"))
    ):
        return True
    if handle.integer("edition") == 2:
        values = zip(("First", "Second"), _grib2_level(handle), strict=True)
        return handle.param_fixes("typeOfFirstFixedSurface") and all(
            value is None or handle.param_fixes(f"scaledValueOf{which}FixedSurface")
            for which, value in values
        )
    # GRIB1's parameter tables seldom state the level, so go by the name.
    if kind == "heightAboveGround":
        return re.findall(r"\d+", str(handle.text("shortName")))[:1] == [str(first)]
    return handle.param in _ECMWF_SOIL_LAYERS and "depthBelowLand" in str(kind)
