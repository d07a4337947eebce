"""What xclim and its like expect of a Dataset."""

from unittest import mock

import numpy as np
import pytest

from cubelake.grib.synthetic import climate_field
from cubelake.model.measures import NAMES
from tests.gridded.holdings import DAYS

PARIS = {"type": "position", "points": [[48.86, 2.35]]}


@pytest.fixture(scope="module")
def rain(lake):
    lake.ingest(climate_field("icon", "avg_tprate", day, nside=4) for day in DAYS[:40])
    return {"model": "icon", "param": "avg_tprate", "date": "all"}


def test_rain_and_its_total_have_standard_names(lake, rain):
    for reduce, name in {None: "flux", "overall-total": "amount"}.items():
        found = lake.extract(rain, feature=PARIS, reduce=reduce).to_xarray()
        assert found["avg_tprate"].standard_name == f"precipitation_{name}"
    assert lake.open_dataset(rain)["avg_tprate"].standard_name == "precipitation_flux"


def test_every_name_is_in_the_table_of_cf():
    table = pytest.importorskip("compliance_checker.cf.util").StandardNameTable()
    assert not {name for name in NAMES.values() if name not in table}


@pytest.mark.parametrize("chunks", [None, {"time": 10}])
@pytest.mark.parametrize("names", ["avg_tprate", ["avg_tprate"]])
def test_resampling_is_one_request(lake, rain, chunks, names):
    cells = lake.open_dataset(rain, chunks=chunks)[names].isel(cell=[3, 70])
    kind = type(lake)
    with mock.patch.object(kind, "extract", autospec=True, side_effect=kind.extract) as extract:
        found = cells.resample(time="2D").max().compute()
    assert extract.call_count == 1
    assert found.identical(cells.compute().resample(time="2D").max())
    assert np.size(found.time) == 20
