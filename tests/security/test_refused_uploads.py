"""An upload that saves nothing learns nothing of a private run, and leaves nothing to it."""

import numpy as np
import pytest
import xarray as xr

import cubelake

OURS = {"long_name": "Sea surface temperature", "cell_methods": "area: mean"}
THEIRS = {"long_name": "Do not use", "cell_methods": "area: maximum"}
POINT = {"type": "timeseries", "points": [[50, 10]]}


def dataset(model, name="tas", **attributes):
    times = np.datetime64("2000-01-01", "s") + np.arange(4) * np.timedelta64(1, "D")
    axes = {"time": times, "lat": 48 + np.arange(5.0), "lon": 8 + np.arange(6.0)}
    values = [*axes], np.full((4, 5, 6), 280.0), {"units": "K"} | attributes
    return xr.Dataset({name: values}, axes, {"source_id": model})


@pytest.fixture(scope="module")
def writers(make_module_cluster):
    """A member of p1, and an outsider."""
    lake = make_module_cluster(nodes=1, copies=1).connect()
    return [
        lake.with_token(lake.issue_token(name, "write", "kestrel", projects=own)["token"])
        for name, own in [("member", ["p1"]), ("outsider", [])]
    ]


def test_an_outsider_is_told_neither_the_units_nor_the_calendar(writers):
    (member, outsider), calendar = writers, {"calendar": "360_day"}
    member.ingest(dataset("told", "loss", units="MEUR"), project="p1", set=calendar)
    for name, keys in ("loss", calendar), ("tas", {}):
        with pytest.raises(cubelake.Forbidden):
            outsider.ingest(dataset("told", name), set=keys, dry_run=True)


def test_a_variable_has_the_names_of_the_upload_that_first_saved_it(writers):
    member, outsider = writers
    member.ingest(dataset("named"), project="p1")
    with pytest.raises(cubelake.Forbidden):
        outsider.ingest(dataset("named", "tos", **THEIRS))
    member.ingest(dataset("named", "sos", **THEIRS), dry_run=True)
    for name in "tos", "sos":
        member.ingest(dataset("named", name, **OURS))
        result = member.extract({"model": "named", "param": name, "date": "all"}, feature=POINT)
        assert OURS.items() <= result.to_xarray()[name].attrs.items()
