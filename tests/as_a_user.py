"""Lakes with default settings, and GRIB that none of the lake's own code has made."""

import contextlib
import datetime as dt
import shutil
import tempfile
import threading
import zlib

import eccodes as ec
import numpy as np
import pytest

import cubelake
from cubelake.local import LocalCluster

_LOCK = threading.Lock()
_HANDLES = {}


def grib(
    date,
    time_=0,
    step=0,
    param=167,
    expver="0001",
    level=None,
    number=None,
    seed=0,
    ni=36,
    nj=19,
    cls="rd",
    packing="grid_ccsds",
):
    """A GRIB2 message made with ecCodes alone; values are a function of the arguments."""
    k = (param, expver, level, number, ni, nj, cls, packing)
    with _LOCK:
        if k not in _HANDLES:
            h = ec.codes_grib_new_from_samples("GRIB2")
            S = dict(centre=98, tablesVersion=32, setLocalDefinition=1, grib2LocalSectionNumber=1)
            if number is not None:
                S |= dict(productDefinitionTemplateNumber=1)
            S |= {
                "class": cls,
                "type": "fc" if number is None else "pf",
                "stream": "oper" if number is None else "enfo",
                "expver": expver,
            }
            if number is not None:
                S |= dict(number=number)
            S |= dict(paramId=param)
            if level:
                S |= dict(typeOfLevel="isobaricInhPa", level=level)
            S |= dict(
                Ni=ni,
                Nj=nj,
                latitudeOfFirstGridPointInDegrees=90,
                latitudeOfLastGridPointInDegrees=-90,
                longitudeOfFirstGridPointInDegrees=0,
                longitudeOfLastGridPointInDegrees=360 - 360 / ni,
                iDirectionIncrementInDegrees=360 / ni,
                jDirectionIncrementInDegrees=180 / (nj - 1),
            )
            for a, b in S.items():
                ec.codes_set(h, a, b)
            ec.codes_set(h, "bitsPerValue", 16)
            ec.codes_set_values(h, np.arange(ni * nj, dtype=float))
            ec.codes_set(h, "packingType", packing)
            _HANDLES[k] = h
        h = _HANDLES[k]
        ec.codes_set(h, "dataDate", int(date))
        ec.codes_set(h, "dataTime", time_)
        ec.codes_set(h, "step", step)
        ec.codes_set(h, "bitsPerValue", 16)
        ec.codes_set_values(
            h,
            200
            + 100
            * np.random.default_rng(
                zlib.crc32(repr((k, int(date), time_, step, seed)).encode())
            ).random(ni * nj),
        )
        return ec.codes_get_message(h)


def decode(m):
    with _LOCK:
        h = ec.codes_new_from_message(m)
        v = ec.codes_get_values(h)
        ec.codes_release(h)
        return v


def day(i, y=2000):
    return int((dt.date(y, 1, 1) + dt.timedelta(i)).strftime("%Y%m%d"))


POINT = {"type": "timeseries", "points": [[50, 10]]}
CELL = 4 * 36 + 1


@contextlib.contextmanager
def lake(**shape):
    d = tempfile.mkdtemp()
    c = LocalCluster(d + "/l")
    try:
        yield c.up(**shape)
    finally:
        with contextlib.suppress(Exception):
            c.down()
        shutil.rmtree(d, ignore_errors=True)


def attempt(f):
    try:
        return f()
    except cubelake.CubelakeError as e:
        return e


def show(x):
    return f"{type(x).__name__}: {str(x)[:330]}" if isinstance(x, Exception) else x


def open_bug(page, is_race=False):
    """Marks the test of a bug that is not fixed. One that depends on timing may pass by luck."""
    return pytest.mark.xfail(reason=f"journal/bugs/{page}", strict=not is_race)
