"""Files whose units, methods, ranges or reference dates would give their values another meaning."""

import numpy as np
import pytest
import xarray as xr

from cubelake.client.cf.fields import Reader
from cubelake.errors import BadRequest, Conflict
from tests.calendars.runs import POINT
from tests.cf.datasets import cmip

LATER = "2000-01-05"


@pytest.fixture(scope="module")
def lake(make_module_cluster):
    return make_module_cluster(sites=["kestrel", "orca"], gateways=1, nodes=1, copies=1).connect()


def restated(dataset, **about):
    return dataset.assign(tas=dataset.tas.assign_attrs(about or {"units": "degC"}))


def read(lake, model, more=None, **options):
    request = {"model": model, "param": "tas", "date": "all"} | (more or {})
    result = lake.extract(request, feature=POINT, **options)
    return [(one.units, len(one.times)) for one in result.series()]


def test_an_upload_cannot_change_a_variables_units_or_method(lake):
    first, later = cmip(model="one"), cmip(model="one", start=LATER)
    with pytest.raises(Conflict, match="degC"):
        lake.ingest([first, restated(later)])
    lake.ingest(restated(first, units="degF"), dry_run=True)
    lake.ingest(first)
    for other, replace in [
        (restated(later), False),
        (restated(first), True),
        (restated(later, cell_methods="time: maximum"), False),
    ]:
        with pytest.raises(Conflict, match=r"are avg in 'K', and these .*--set param=NAME"):
            lake.ingest(other, replace=replace)
    lake.ingest(restated(later), set={"param": "celsius"})
    lake.ingest(restated(later, long_name="Another", cell_methods="time: mean"))
    assert read(lake, "one") == [("K", 8)]


def test_wrong_units_are_corrected_under_the_same_request(lake):
    wrong, request = cmip(model="fix"), {"model": "fix", "param": "tas", "date": "all"}
    lake.ingest(wrong)
    before = lake.extract(request, feature=POINT).snapshot
    with pytest.raises(Conflict, match="--set restated=1"):
        lake.ingest(restated(wrong), replace=True)
    with pytest.raises(Conflict, match="withdraw it first"):
        lake.ingest(restated(wrong), set={"restated": "1"})
    lake.withdraw({"model": "fix"}, "wrong units")
    lake.ingest(restated(wrong), set={"restated": "1"})
    assert read(lake, "fix") == [("degC", 4)]
    assert read(lake, "fix", {"date": "20000101/to/20000104"}) == [("degC", 4)]
    assert read(lake, "fix", reduce="overall-mean") == [("degC", 1)]
    assert read(lake, "fix", as_of=before) == [("K", 4)]
    assert lake.open_dataset({"model": "fix", "param": "tas"}).tas.units == "degC"
    lake.copy({"model": "fix"}, to="orca")
    assert read(lake, "fix", {"site": "orca"}) == [("degC", 4)]


def test_the_same_periods_with_other_stamps_are_not_saved_twice(lake):
    middles = cmip(model="stamps")
    starts = middles.assign_coords(time=middles.time.copy(data=middles.time_bnds.values[:, 0]))
    lake.ingest(middles)
    with pytest.raises(Conflict, match="withdraw it first"):
        lake.ingest(starts)
    assert read(lake, "stamps") == [("K", 4)]
    lake.withdraw({"model": "stamps"}, "wrong stamps")
    lake.ingest(starts)
    result = lake.extract({"model": "stamps", "param": "tas", "date": "all"}, feature=POINT)
    assert np.array_equal(result.to_xarray().time, starts.time)
    with pytest.raises(Conflict, match="withdraw it first"):
        lake.ingest(middles)


def test_two_sites_units_make_no_one_series(lake):
    lake.ingest(cmip(model="two"), "kestrel")
    lake.ingest(restated(cmip(model="two", start=LATER)), "orca")
    assert read(lake, "two", {"date": "20000101/to/20000104"}) == [("K", 4)]
    assert read(lake, "two", {"date": "20000105/to/20000108"}) == [("degC", 4)]
    with pytest.raises(BadRequest, match="partly avg in 'K' and partly avg in 'degC'"):
        read(lake, "two", {"date": "20000101/to/20000108"})
    with pytest.raises(BadRequest, match="partly"):
        lake.open_dataset({"model": "two", "param": "tas"})
    with pytest.raises(Conflict, match="degC"):
        lake.copy({"model": "two"}, to="kestrel")


def test_a_join_and_a_statistic_need_the_same_units(lake):
    lake.ingest([cmip(model="k"), restated(cmip(model="c"))])
    lake.ingest(restated(cmip(model="k", start=LATER, experiment_id="ssp585")))
    past = {"experiment": "historical"}
    assert read(lake, "c/k", past) == [("degC", 4), ("K", 4)]
    with pytest.raises(BadRequest, match="needs the same units"):
        read(lake, "c/k", past, reduce="model-mean")
    with pytest.raises(BadRequest, match="partly"):
        read(lake, "k", {"experiment": "historical/ssp585"}, join="experiment")


def test_a_statistic_over_periods_of_two_lengths_needs_the_same_units(lake):
    lake.ingest([cmip(model="long"), restated(cmip(model="long", start=LATER, freq="2D"))])
    with pytest.raises(BadRequest, match="needs the same units"):
        read(lake, "long", {"date": "20000104/20000105"}, reduce="overall-mean")


def counted_from(reference, path):
    own = cmip(model=path.stem).drop_vars("time_bnds")
    own = own.assign_coords(time=("time", [0, 1, 2, 3], {"units": f"days since {reference}"}))
    restated(own, cell_methods="time: point").to_netcdf(path)
    return path


def test_a_reference_time_is_read_to_its_end(lake, tmp_path):
    clocks = " 12", "T12Z", "  06:00", " 15:15:42 -6:00", " 0:0:0.0 UTC", " 03:00 +0530", "Z"
    for number, clock in enumerate(clocks):
        lake.ingest(path := counted_from(f"2000-1-1{clock}", tmp_path / f"clock{number}.nc"))
        result = lake.extract({"model": path.stem, "param": "tas", "date": "all"}, feature=POINT)
        assert np.array_equal(result.to_xarray().time, xr.load_dataset(path).time), clock


@pytest.mark.parametrize("reference", ["01-02-2000", "2000-01-01 06:00 PM", "2000-01-01 0:00 EST"])
def test_a_reference_time_that_cftime_reads_in_part_is_refused(reference, tmp_path):
    with pytest.raises(BadRequest, match=f"time counts from '{reference}'"):
        list(Reader({}).fields(counted_from(reference, tmp_path / "a.nc")))


def test_resampled_means_are_not_taken_for_those_of_their_old_frequency():
    months = cmip(periods=6, freq="MS", frequency="mon")[["tas"]]
    with pytest.raises(BadRequest, match="--set timespan="):
        list(Reader({}).fields(months.resample(time="QE").mean(keep_attrs=True)))
