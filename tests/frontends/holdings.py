"""What the front ends' test lake holds, and ecCodes' word on its values."""

from datetime import datetime, timedelta
from functools import cache

import numpy as np

from cubelake.grib import decode
from cubelake.grib.synthetic import climate_field
from tests import gribs

DAYS = [datetime(1990, 1, 1) + timedelta(day) for day in range(12)]
HOURS = [datetime(1990, 1, 1) + timedelta(hours=hour) for hour in range(0, 72, 6)]
MONTHS = [datetime(1990, month, 1) for month in (1, 2, 3)]
LEVELS, STEPS, MEMBERS = (500, 700, 850), (0, 6, 12), (1, 2)
PARIS, LIMA = [48.86, 2.35], [-12.05, -77.04]

CLIMATE = {"class": "d1", "stream": "clte", "levtype": "sfc", "model": "icon", "param": "2t"}
CLIMATE |= {"date": "19900101/to/19900112", "time": "0000"}
FORECAST = {"class": "od", "stream": "enfo", "levtype": "pl", "param": "t", "date": "20200101"}
FORECAST |= {"time": "0000", "number": "1/2"}


@cache
def climate(model, param, when, **keys):
    return climate_field(model, param, when, nside=16, keys=keys)


@cache
def forecast(step, level, member):
    keys = {"stream": "enfo", "type": "pf", "productDefinitionTemplateNumber": 1, "number": member}
    keys |= {"typeOfLevel": "isobaricInhPa", "level": level, "paramId": 130, "step": step}
    seed = step * 10_000 + level * 10 + member
    return gribs.message(keys, grid="global_ll", seed=seed, missing=0.2 * (level == 850))


def load(lake):
    """The daily series begin at kestrel and go on at orca."""
    for site, days in (("kestrel", DAYS[:6]), ("orca", DAYS[6:])):
        models, params = ("icon", "ifs-nemo"), ("2t", "avg_tprate")
        lake.ingest([climate(m, p, day) for m in models for day in days for p in params], site=site)
    lake.ingest([climate("ifs-fesom", "2t", hour) for hour in HOURS], site="kestrel")
    lake.ingest([climate("icon", "avg_2t", m, stream="clmn") for m in MONTHS], site="kestrel")
    lake.ingest([forecast(s, z, n) for s in STEPS for z in LEVELS for n in MEMBERS], site="orca")


@cache
def _centres(message):
    import eccodes

    handle = eccodes.codes_new_from_message(message)
    try:
        return [eccodes.codes_get_array(handle, key) for key in ("latitudes", "longitudes")]
    finally:
        eccodes.codes_release(handle)


def values_at(messages, latitudes, longitudes):
    """[message, place], at places that must be cell centres."""
    own_latitudes, own_longitudes = _centres(messages[0])
    off = abs(own_latitudes - np.array(latitudes).reshape(-1, 1))
    off += abs((own_longitudes - np.array(longitudes).reshape(-1, 1) + 180) % 360 - 180)
    assert off.min(axis=1).max() < 1e-6
    return np.array([decode(message)[off.argmin(axis=1)] for message in messages])


def assert_exact(got, expected):
    """null is NaN."""
    np.testing.assert_array_equal(np.array(got, float).ravel(), np.ravel(expected))
