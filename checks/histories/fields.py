"""GRIB whose values say which field and version it is."""

from functools import cache

import eccodes
import numpy as np

from checks.histories.calls import Key
from checks.histories.naming import START, Names

POINT = {"type": "timeseries", "points": [[50, 10]]}


def value(key: Key, version: int) -> int:
    return version * 1000 + key.member * 100 + (key.param - 160) * 10 + key.day


def field_of(number: float) -> tuple[Key, int]:
    version, rest = divmod(int(number), 1000)
    return Key(rest // 100, 160 + rest // 10 % 10, rest % 10), version


@cache
def message(names: Names, key: Key, version: int) -> bytes:
    handle = eccodes.codes_grib_new_from_samples("regular_ll_sfc_grib1")
    keys = {"localDefinitionNumber": 1, "class": "ea", "stream": "enda", "type": "an"}
    keys |= {"expver": names.expver, "number": key.member, "paramId": key.param}
    if names.is_forecast:
        keys |= {"type": "fc", "dataDate": START, "dataTime": 0, "step": names.at(key.day)}
    else:
        keys |= {"dataDate": names.at(key.day), "dataTime": 0}
    for name, given in keys.items():
        eccodes.codes_set(handle, name, given)
    cells = eccodes.codes_get_size(handle, "values")
    eccodes.codes_set_values(handle, np.full(cells, value(key, version), float))
    content: bytes = eccodes.codes_get_message(handle)
    eccodes.codes_release(handle)
    return content
