"""Asking for times, whichever runs hold them."""

from datetime import datetime

import numpy as np

from tests import gribs

POINT = {"type": "position", "points": [[30, 10]]}


def test_a_slice_of_date_times_gives_every_step_on_one_axis(shared_cluster):
    """As in ERA5: hourly analyses, and rain from the runs of 06 and 18 UTC."""
    lake, days = shared_cluster.connect(), (20191231, 20200101, 20200102, 20200103)
    era5 = {"class": "ea", "expver": "slic"}
    fields = [
        gribs.message(era5 | {"type": "an", "dataDate": day, "dataTime": 100 * hour}, edition=1)
        for day in days
        for hour in range(24)
    ]
    for day, hour, step in np.ndindex(4, 2, 12):
        keys = {"paramId": 228, "dataDate": days[day], "dataTime": 600 + 1200 * hour}
        keys |= {"timeRangeIndicator": 4, "P1": step, "P2": step + 1}
        valid = 24 * day + 12 * hour + step + 7
        fields.append(gribs.message(era5 | keys, edition=1, values=np.full(496, valid)))
    lake.ingest(fields)
    asked = {"expver": "slic", "date": slice(datetime(2020, 1, 1, 6), datetime(2020, 1, 3, 6))}
    dataset = lake.extract(asked | {"param": "2t/tp"}, feature=POINT).to_xarray()
    hours = np.arange("2020-01-01T06", "2020-01-03T07", dtype="M8[h]")
    assert len(hours) == 49 and np.array_equal(dataset["time"].values, hours)
    assert dataset["tp"].squeeze().values.tolist() == list(range(30, 79))
    assert not dataset["2t"].isnull().any()
