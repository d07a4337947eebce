"""Deterministic fields that look and compress like the output of the climate digital twin."""

from collections.abc import Mapping
from datetime import datetime, timedelta
from functools import cache, lru_cache
from struct import pack_into
from threading import Lock
from typing import NamedTuple

import numpy as np

from cubelake.errors import BadRequest
from cubelake.grib.codes import Handle, library, new_message
from cubelake.grib.messages.sections import join_grib2, only_field
from cubelake.grib.synthetic import weather
from cubelake.model.arrays import Buffer, Floats

MODELS = tuple(weather.WARMING_PER_CENTURY)
PARAMS = {
    "2t": 167,
    "avg_tprate": 235055,
    "msl": 151,
    "10u": 165,
    "10v": 166,
    "2d": 168,
    "tcc": 228164,
    "skt": 235,
    "t": 130,
    "avg_2t": 228004,
}
MAX_NSIDE = 2048

_SIMULATION = {
    "class": "d1",
    "dataset": "climate-dt",
    "activity": "scenariomip",
    "experiment": "ssp3-7.0",
    "generation": "2",
    "realization": "1",
    "resolution": "standard",
    "type": "fc",
    "stream": "clte",
    "expver": "0001",
}
_SPELLED_BY_TABLE = ("activity", "experiment", "model")
_MISSING = -1_000_000_000  # what ecCodes is given for a missing cell
_packing = Lock()

GridKeys = tuple[tuple[str, int | str], ...]  # the ecCodes keys that make a grid, in order


class Packed(NamedTuple):
    """The last three sections of a message."""

    representation: Buffer
    bitmap: Buffer
    data: Buffer


def climate_field(
    model: str,
    param: str | int,
    when: datetime,
    *,
    nside: int = 64,
    seed: int = 0,
    keys: Mapping[str, str | int] = {},
    bits: int | None = None,
) -> bytes:
    """One 16-bit CCSDS message on nested HEALPix. Equal arguments give equal bytes.

    `keys` replaces MARS keys, such as `experiment`, `realization`, `levelist` (hPa, for `t`)
    or `stream` ("clmn" for monthly means). Means cover the day, or month, from `when`.
    At nside 2048 it has 22 bits, which makes it about 100 MB. With `bits=9` a value takes
    2 to 5 bits of the message, as in real forecasts, and not 11.
    """
    grid, name = healpix(nside), _short_name(param)
    mars = _mars_keys(model, name, keys)
    when, _ = _period(mars, when)
    series = repr((seed, tuple(sorted(mars.items()))))
    level = float(mars.get("levelist", 0))
    values = weather.values(mars["model"], name, when, nside, level, series)
    packed = pack(values, grid, bits or (22 if nside == MAX_NSIDE else 16))
    return labelled(packed, model, name, when, grid, keys)


def healpix(nside: int) -> GridKeys:
    """Nested HEALPix."""
    if not 1 <= nside <= MAX_NSIDE or nside & (nside - 1):
        raise BadRequest(f"nside must be a power of two up to {MAX_NSIDE}, not {nside}")
    return tuple(weather.healpix_keys(nside).items())


def pack(values: Floats, grid: GridKeys, bits: int, *, bitmap: bool = False) -> Packed:
    """Has ecCodes code the values in CCSDS packing. With a bitmap, NaN is a missing cell."""
    with _packing:
        packer = _packer(grid, bitmap)
        packer.set("bitsPerValue", bits)
        library().codes_set_values(
            packer.raw, np.nan_to_num(values, nan=_MISSING) if bitmap else values
        )
        field = only_field(library().codes_get_message(packer.raw))
    return Packed(field.representation, field.bitmap, field.data)


def labelled(
    packed: Packed,
    model: str,
    param: str,
    when: datetime,
    grid: GridKeys,
    keys: Mapping[str, str | int],
) -> bytes:
    """The message that gives packed values their keys, time and grid."""
    mars = _mars_keys(model, param, keys)
    start, end = _period(mars, when)
    field = only_field(bytearray(_template(param, grid, tuple(sorted(mars.items())))))
    _write_time(field.identification, 12, start)
    if param.startswith("avg_"):
        _write_time(field.product, 34, end)
        pack_into(">I", field.product, 49, (end - start) // timedelta(hours=1))
    return join_grib2(*field[1:6], *packed)


def _mars_keys(model: str, name: str, keys: Mapping[str, str | int]) -> dict[str, str]:
    if (model := model.lower()) not in MODELS:
        raise BadRequest(f"no synthetic model {model!r}; there are {', '.join(MODELS)}")
    mars = _SIMULATION | {"model": model} | {key: str(value) for key, value in keys.items()}
    if name == "t":
        mars.setdefault("levelist", "850")
    return mars


def _period(mars: Mapping[str, str], when: datetime) -> tuple[datetime, datetime]:
    if mars["stream"] != "clmn":
        return when, when + timedelta(days=1)
    start = datetime(when.year, when.month, 1)
    return start, (start + timedelta(days=31)).replace(day=1)


@cache
def _packer(grid: GridKeys, bitmap: bool) -> Handle:
    """Kept open, because opening a handle costs more than packing a small field."""
    template = _template("2t", grid, tuple((_SIMULATION | {"model": MODELS[0]}).items()))
    packer = Handle(library().codes_new_from_message(template))
    if bitmap:
        packer.set("bitmapPresent", 1)
        packer.set("missingValue", _MISSING)
    return packer


def _short_name(param: str | int) -> str:
    for name, number in PARAMS.items():
        if str(param).lower() in (name, str(number)):
            return name
    raise BadRequest(f"no synthetic param {param!r}; there are {', '.join(PARAMS)}")


def _write_time(section: memoryview, offset: int, when: datetime) -> None:
    pack_into(">H5B", section, offset, *when.timetuple()[:6])


@lru_cache(maxsize=1024)
def _template(name: str, grid: GridKeys, labels: tuple[tuple[str, str], ...]) -> bytes:
    """A message with every key but the time, and no data."""
    codes = library()
    mars = dict(labels)
    mars.pop("levtype", None)
    level = mars.pop("levelist", None)
    settings: dict[str, int | str] = {
        "tablesVersion": 32,
        "productionStatusOfProcessedData": 12,
        "setLocalDefinition": 1,
        "grib2LocalSectionNumber": 1,
        **{key: mars[key] for key in (*_SIMULATION, *mars)},
        "paramId": PARAMS[name],
        **({"typeOfLevel": "isobaricInhPa", "level": int(level)} if level else {}),
        **dict(grid),
    }
    with new_message() as handle:
        handle.set("packingType", "grid_ccsds")
        for key, value in settings.items():
            try:
                handle.set(key, _table_code(handle, key, str(value)) or value)
            except codes.CodesInternalError as error:
                raise BadRequest(f"GRIB cannot hold {key}={value}: {error}") from error
        return codes.codes_get_message(handle.raw)


def _table_code(handle: Handle, key: str, value: str) -> int | None:
    """ecCodes spells these in mixed case (ScenarioMIP), and takes no other spelling."""
    for code in range(1, 64) if key in _SPELLED_BY_TABLE else ():
        handle.set(key, code)
        if str(handle.text(key)).lower() == value.lower():
            return code
    return None
