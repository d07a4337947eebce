"""Values of real files, as a user meets it on real processes."""

import numpy as np

import cubelake
from tests.as_a_user import POINT, attempt, lake, open_bug, show
from tests.datasets import dataset, differs, months, numbers, saved


@open_bug(2084)
def test_a_scalar_height_does_not_split_members():
    bounds = months(2000, 3)
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        for at, height in enumerate([None, 2.0, 2.0]):
            data = dataset(
                "tas",
                np.arange(3.0) + 2 * at,
                bounds.mean(1),
                bounds,
                units="K",
                cell_methods="time: mean",
            )
            if height:
                data = data.assign_coords(
                    height=((), height, {"units": "m", "standard_name": "height", "positive": "up"})
                )
            client.ingest(
                saved(
                    data.assign_attrs(
                        source_id="toy",
                        experiment_id="historical",
                        variant_label=f"r{at + 1}i1p1f1",
                    )
                )
            )
        request = {"model": "toy", "realization": "all", "date": "all"}
        got = attempt(
            lambda: numbers(client.extract(request, feature=POINT, reduce={"realization": "mean"}))
        )
    wanted = np.arange(3.0) + 2
    is_refused = isinstance(got, Exception)
    assert not (differs(got, wanted) and (not is_refused)), (
        f"all members give {wanted}, and the lake {show(got)}"
    )


@open_bug(2085)
def test_a_scalar_height_does_not_split_models():
    bounds = months(2000, 12)
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        for at, height in enumerate([2.0, 1.5]):
            data = dataset(
                "tas",
                np.arange(12.0) + 2 * at,
                bounds.mean(1),
                bounds,
                units="K",
                cell_methods="time: mean",
            )
            if height:
                data = data.assign_coords(
                    height=((), height, {"units": "m", "standard_name": "height", "positive": "up"})
                )
            client.ingest(
                saved(
                    data.assign_attrs(
                        mip_era="CMIP6",
                        table_id="Amon",
                        source_id=f"toy{at}",
                        experiment_id="historical",
                    )
                )
            )
        request = {"param": "tas", "model": "all", "date": "all"}
        got = attempt(lambda: numbers(client.extract(request, feature=POINT, reduce="model-mean")))
    is_explained = (
        isinstance(got, cubelake.BadRequest) and "levelist" in str(got) and ("--set" in str(got))
    )
    assert not (differs(got, np.arange(12.0) + 1) and (not is_explained)), (
        f"the mean is {show(got)}"
    )


@open_bug(2086)
def test_directions_are_averaged_as_vectors():
    about = {
        "standard_name": "wind_from_direction",
        "units": "degree",
        "long_name": "10 m wind dir",
    }
    data = dataset("wdir", np.array([350.0, 20.0] * 2), np.arange(4.0), **about)
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        client.ingest(saved(data), set={"model": "toy"})
        got = attempt(
            lambda: numbers(
                client.extract(
                    {"model": "toy", "date": "all"}, feature=POINT, reduce="overall-mean"
                )
            )
        )
    is_refused = isinstance(got, cubelake.BadRequest)
    assert not (differs(got, [5]) and (not is_refused)), (
        f"the mean direction is 5 degrees, and the lake gives {show(got)}"
    )


@open_bug(2089)
def test_a_total_has_sound_units():
    bounds = months(2000, 12)
    data = dataset(
        "pr", np.ones(12), bounds.mean(1), bounds, units="kg.m-2.s-1", cell_methods="time: mean"
    )
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        client.ingest(saved(data), set={"model": "toy"})
        got = attempt(
            lambda: (
                client.extract(
                    {"model": "toy", "date": "all"}, feature=POINT, reduce="yearly-total"
                )
                .series()[0]
                .variable.units
            )
        )
    is_right = isinstance(got, str) and got.replace(".", " ").replace("**", "") == "kg m-2"
    assert is_right, f"the total's units are {show(got)!r}"


@open_bug(2090)
def test_a_daily_rate_has_a_total():
    bounds = months(2000, 12)
    series = np.full(len(bounds), 2.0)
    data = dataset(
        "precip",
        series,
        bounds.mean(1),
        bounds,
        units="mm/day",
        standard_name="lwe_precipitation_rate",
        cell_methods="time: mean",
    )
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        client.ingest(saved(data), set={"model": "toy"})
        got = attempt(
            lambda: numbers(
                client.extract(
                    {"model": "toy", "date": "all", "time": "all"},
                    feature=POINT,
                    reduce="yearly-total",
                )
            )
        )
    assert not differs(got, [730]), f"730 mm fell, and the total is {show(got)}"
