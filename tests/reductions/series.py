"""Small series for the tests that share one lake, each under a name of its own."""

import itertools

import pytest

import cubelake
from tests.as_a_user import POINT

_names = (f"series{n}" for n in itertools.count())


def stored(lake, data, **keys):
    """The request for all of it at one point."""
    name, is_grib = next(_names), isinstance(data, list)
    key = {"case": name} if is_grib else {"model": name}
    lake.ingest(data, "orca", stream=name, set=key | keys)
    return (
        key
        | {"date": "all", "time": "all", "feature": POINT}
        | ({"step": "all"} if is_grib else {})
    )


def values(lake, request, reduce):
    [series] = lake.extract(request, reduce=reduce).series()
    return series.values[:, 0].tolist()


def marks(lake, request, reduce):
    """Which results are whole, of an answer that is refused without `partial`."""
    with pytest.raises(cubelake.Incomplete):
        lake.extract(request, reduce=reduce)
    [series] = lake.extract(request, reduce=reduce, partial=True).series()
    return series.whole.tolist()
