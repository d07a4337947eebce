"""An upload reads only the files that it was given, and runs nothing from them."""

import json
import os
import pickle

import h5py
import numpy as np
import pytest
import xarray as xr

from cubelake.client.cf.opening import opened
from cubelake.client.inputs.gridfiles import read_grid_file
from cubelake.errors import BadRequest
from cubelake.model.field import GridSpec

AXES = {"lat": np.arange(5.0), "lon": np.arange(6.0)}
MASK = xr.Dataset({"mask": ([*AXES], np.ones((5, 6), "u1"))}, AXES)


def mask_in(given):
    with opened(given) as source:
        return source.read("mask", (slice(None), slice(None)))


@pytest.mark.parametrize("kind", ["storage", "link", "virtual"])
def test_a_netcdf_file_that_points_to_another_is_refused(tmp_path, kind):
    MASK.to_netcdf(other := tmp_path / "private.nc")
    MASK.drop_vars("mask").to_netcdf(path := tmp_path / "given.nc")
    with h5py.File(path, "a") as file:
        if kind == "storage":
            file.create_dataset("mask", (5, 6), "u1", external=other)
        elif kind == "link":
            file["mask"] = h5py.ExternalLink(other, "mask")
        else:
            layout = h5py.VirtualLayout((5, 6), "u1")
            layout[:] = h5py.VirtualSource(other, "mask", (5, 6))
            file.create_virtual_dataset("mask", layout)
    for given in path, path.read_bytes():
        with pytest.raises(BadRequest, match=r"another file.*private\.nc"):
            mask_in(given)
    with pytest.raises(BadRequest, match="another file"):
        read_grid_file(path, GridSpec("g", "unstructured_grid", 30))


def test_a_store_may_be_a_link_but_may_not_link_outwards(tmp_path):
    MASK.to_zarr(store := tmp_path / "store.zarr", zarr_format=2)
    (named := tmp_path / "named.zarr").symlink_to(store)
    assert mask_in(named).all()
    (chunk := store / "mask" / "0.0").rename(other := tmp_path / "private")
    chunk.symlink_to(other)
    with pytest.raises(BadRequest, match=r"another file.*private"):
        mask_in(named)
    assert mask_in(xr.open_dataset(named, engine="zarr")).all()


def test_a_pickled_chunk_is_not_run(tmp_path, monkeypatch):
    monkeypatch.setattr("numcodecs.pickles.ALLOW_UNSAFE_PICKLE_DECODE", True)

    class Chunk:
        def __reduce__(self):
            return os.mkdir, (str(tmp_path / "made"),)

    MASK.to_zarr(store := tmp_path / "store.zarr", zarr_format=2, consolidated=False)
    about = store / "mask" / ".zarray"
    about.write_text(json.dumps(json.loads(about.read_text()) | {"compressor": {"id": "pickle"}}))
    (store / "mask" / "0.0").write_bytes(pickle.dumps(Chunk()))
    with pytest.raises(BadRequest, match="can run code"):
        mask_in(store)
    assert not (tmp_path / "made").exists()
