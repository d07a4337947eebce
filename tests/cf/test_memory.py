"""What the client holds in memory while it reads and sorts its sources."""

import tracemalloc

import numpy as np
import xarray as xr

from cubelake.client.write import ingest
from cubelake.client.write.arrays import Arrays
from cubelake.client.write.options import WriteOptions
from tests.cf.datasets import EAST, NORTH


def test_ten_times_the_fields_take_no_more_memory(tmp_path, monkeypatch):
    sent = []

    def count(gateways, options, batch, affinity):
        sent.append(len(batch))
        return ingest.Receipt("here")

    def peak(days):
        axes = {
            "time": (
                "time",
                np.arange(days),
                {"units": "days since 2000-01-01", "calendar": "noleap"},
            ),
            "lat": ("lat", np.arange(10.0), NORTH),
            "lon": ("lon", np.arange(40.0), EAST),
        }
        path = tmp_path / f"{days}.nc"
        xr.Dataset({"tas": (tuple(axes), np.ones((days, 10, 40), "f4"))}, axes).to_netcdf(path)
        unset = dict.fromkeys(["stream", "expires", "project", "part", "of", "schedule", "attempt"])
        options = WriteOptions(site="here", overrides={"model": "m"}, **unset)
        sources = Arrays(None, "here", options.overrides).as_grib([path])
        sent.clear()
        tracemalloc.start()
        try:
            ingest.ingest(None, options, sources, None)
            assert sum(sent) == days
            return tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()

    monkeypatch.setattr(ingest, "send_batch", count)
    monkeypatch.setattr(ingest, "BATCH_FIELDS", 200)
    peak(2)  # Libraries are loaded.
    assert peak(21_000) < peak(2_100) + 2e6  # Their messages take 40 MB, and a list of them 6.
