"""Long series in any packing, made cheaply by restamping a pool of real messages."""

from datetime import datetime, timedelta
from struct import pack_into

import eccodes
import numpy as np

from cubelake.grib import decode
from cubelake.grib.messages.sections import only_field
from cubelake.grib.synthetic import climate_field

START = datetime(1950, 1, 1)
POOL = 97  # a prime, so that a field in the wrong place shows
LAT_LON = {
    "Ni": 180,
    "Nj": 91,
    "latitudeOfFirstGridPointInDegrees": 90,
    "latitudeOfLastGridPointInDegrees": -90,
    "longitudeOfFirstGridPointInDegrees": 0,
    "longitudeOfLastGridPointInDegrees": 358,
    "iDirectionIncrementInDegrees": 2,
    "jDirectionIncrementInDegrees": 2,
}


class Run:
    """Field n of a run is message n % POOL, at START + n * every."""

    def __init__(self, pool: list[bytes], every: timedelta = timedelta(days=1)) -> None:
        self._pool, self._every = pool, every
        self._values = np.array([decode(message) for message in pool])

    def field(self, n: int) -> bytes:
        message, when = bytearray(self._pool[n % POOL]), START + n * self._every
        sections = only_field(message)
        if sections.edition == 2:
            pack_into(">H5B", sections.identification, 12, *when.timetuple()[:6])
        else:
            century, year = divmod(when.year - 1, 100)
            sections.product[12:17] = bytes([year + 1, *when.timetuple()[1:5]])
            sections.product[24] = century + 1
        return bytes(message)

    def fields(self, count: int) -> bytes:
        return b"".join(map(self.field, range(count)))

    def dates(self, count: int) -> str:
        return f"{START:%Y%m%d}/to/{START + (count - 1) * self._every:%Y%m%d}"

    def values(self, numbers: range, cells: np.ndarray) -> np.ndarray:
        """As ecCodes decodes them."""
        return self._values[:, cells][np.array(numbers) % POOL]


def healpix(nside: int, every: timedelta = timedelta(days=1)) -> Run:
    days = (START + timedelta(day) for day in range(POOL))
    return Run([climate_field("icon", "2t", day, nside=nside) for day in days], every)


def lat_lon(edition: int, packing: str) -> Run:
    """A global grid of two degrees."""
    handle = eccodes.codes_grib_new_from_samples(f"regular_ll_sfc_grib{edition}")
    eccodes.codes_set_key_vals(handle, LAT_LON | {"paramId": 167})
    pool = []
    for seed in range(POOL):
        eccodes.codes_set(handle, "packingType", "grid_simple")
        eccodes.codes_set(handle, "bitsPerValue", 16)
        walk = np.random.default_rng(seed).normal(0, 0.2, 180 * 91).cumsum()
        eccodes.codes_set_values(handle, 280 + walk)
        eccodes.codes_set(handle, "packingType", packing)
        pool.append(eccodes.codes_get_message(handle))
    return Run(pool)


def ensemble(members: int, levels: int, step: int) -> list[bytes]:
    """One step of a forecast, with five params. Members and levels are stamped into the bytes."""
    handle = eccodes.codes_grib_new_from_samples("regular_ll_pl_grib2")
    keys = {"setLocalDefinition": 1, "class": "od", "stream": "enfo", "type": "pf"}
    eccodes.codes_set_key_vals(handle, keys | {"productDefinitionTemplateNumber": 1, "step": step})
    eccodes.codes_set(handle, "bitsPerValue", 16)
    member_at = eccodes.codes_get_offset(handle, "perturbationNumber")
    messages = []
    for param in (129, 130, 131, 132, 133):
        eccodes.codes_set(handle, "paramId", param)
        for level in range(1, levels + 1):
            eccodes.codes_set(handle, "level", 25 * level)
            size = eccodes.codes_get(handle, "numberOfDataPoints")
            eccodes.codes_set_values(handle, np.random.default_rng([param, level]).random(size))
            message = bytearray(eccodes.codes_get_message(handle))
            for member in range(1, members + 1):
                message[member_at] = member
                messages.append(bytes(message))
    return messages


def forecasts(runs: int, steps: int) -> list[bytes]:
    """A short operational run each day, so a stream for each."""
    handle = eccodes.codes_grib_new_from_samples("regular_ll_sfc_grib2")
    keys = {"setLocalDefinition": 1, "class": "od", "stream": "oper", "type": "fc", "paramId": 167}
    eccodes.codes_set_key_vals(handle, keys | {"bitsPerValue": 16})
    size, random = eccodes.codes_get(handle, "numberOfDataPoints"), np.random.default_rng(0)
    messages = []
    for run in range(runs):
        eccodes.codes_set(handle, "dataDate", int(f"{START + timedelta(run):%Y%m%d}"))
        for step in range(steps):
            eccodes.codes_set(handle, "step", 6 * step)
            eccodes.codes_set_values(handle, 280 + random.random(size))
            messages.append(eccodes.codes_get_message(handle))
    return messages
