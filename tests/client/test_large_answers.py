"""Answers of several batches from several sites, and trajectories through the fields."""

import mmap
from datetime import datetime, timedelta

import numpy as np
import pytest
import xarray as xr

from cubelake import grib
from cubelake.client.resources import threads
from cubelake.grib.synthetic import climate_field
from cubelake.verify.reference import centres
from tests import gribs

WORLD = {"type": "boundingbox", "points": [[-90, 0], [90, 360]]}
REQUEST = {"expver": "larg", "param": "2t/msl", "date": "all", "feature": WORLD}
DAYS = {"lynx": range(50), "kestrel": range(50, 55), "orca": range(55, 110)}


@pytest.fixture(scope="module")
def expected(shared_cluster):
    lake, values = shared_cluster.connect(), {"2t": [], "msl": []}
    for site, days in DAYS.items():
        fields = []
        for day, param in ((day, param) for day in days for param in values):
            when = datetime(2001, 1, 1) + timedelta(day)
            fields.append(climate_field("icon", param, when, nside=32, keys={"expver": "larg"}))
            values[param].append(grib.decode(fields[-1]))
        lake.ingest(fields, site)
    return {param: np.array(rows) for param, rows in values.items()}


def test_a_series_across_sites_is_not_copied(shared_cluster, expected):
    first, second = shared_cluster.connect().extract(REQUEST).series()
    for series in (first, second):
        assert series.values.tobytes() == expected[series.name].tobytes()
    assert first.values.base is second.values.base is not None


def test_an_answer_above_the_memory_limit_goes_through_a_file(shared_cluster, expected, tmp_path):
    result = shared_cluster.connect(memory_limit=1 << 20).extract(REQUEST)
    assert isinstance(result.series()[0].values.base.base, mmap.mmap)
    saved = xr.load_dataset(result.save(tmp_path / "a.nc"))
    assert saved["msl"].values.tobytes() == expected["msl"].tobytes()


def test_a_trajectory_through_levels_and_steps(shared_cluster):
    lake, fields = shared_cluster.connect(), {}
    for level in (1000, 850, 700, 500, 200):
        for step in range(0, 25, 6):
            keys = {"typeOfLevel": "isobaricInhPa", "level": level, "step": step}
            fields[level, step] = gribs.message(keys, grid="reduced_gg", seed=level + step)
    lake.ingest(fields.values(), set={"case": "flight"})
    path, half = np.array([[10, -20, 1000, 0], [31, 22, 500, 18]]), np.array([6, 7, 140, 5])
    feature = {"type": "trajectory", "points": path, "inflation": half}
    result = lake.extract({"case": "flight", "feature": feature})
    got = {(int(f.key["levelist"]), int(f.key["step"])): f.values for f in result.fields()}

    north, east = centres(fields[1000, 0])
    swept, leg = {}, (path[1] - path[0]) / half
    for (level, step), message in fields.items():
        places = np.stack(np.broadcast_arrays(north, (east + 180) % 360 - 180, level, step), 1)
        offsets = (places - path[0]) / half
        along = np.clip(offsets @ leg / (leg @ leg), 0, 1)
        if (inside := np.linalg.norm(offsets - along[:, None] * leg, axis=1) <= 1).any():
            swept[level, step] = grib.decode(message)[inside]
    assert got.keys() == swept.keys() and len(swept) > 4
    assert all(got[name].tobytes() == swept[name].tobytes() for name in swept)


def test_many_columns_are_taken_in_parts_as_numpy_takes_them(monkeypatch):
    monkeypatch.setattr(threads, "COPY_BYTES", 100)
    values, columns = np.arange(700.0).reshape(70, 10)[::2], np.array([9, 0, 3, 3, 10])
    assert (threads.take_columns(values, columns) == values[:, [9, 0, 3, 3, 9]]).all()
