"""NetCDF files that are compressed, or in an archive."""

import bz2
import gzip
import lzma
import shutil
from pathlib import Path

import numpy as np
import pytest

from cubelake.client.write import unpacking
from cubelake.errors import BadRequest
from tests.as_a_user import POINT, day, grib
from tests.datasets import dataset, saved
from tests.reductions.series import values


@pytest.fixture(scope="module")
def lake(shared_cluster):
    return shared_cluster.connect("orca")


def netcdf(model, *days):
    days = np.array(days, float)
    return Path(saved(dataset("v", days, days).assign_attrs(source_id=model))).read_bytes()


def archive(folder, form, model):
    for name, content in {
        "README.txt": b"An order",
        "a/data.nc": netcdf(model, 0, 1),
        "b/data.nc": netcdf(model, 2),
        "b/._data.nc": b"a Mac's notes",
    }.items():
        (path := folder / "order" / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content)
    return Path(shutil.make_archive(folder / "packed", form, folder / "order"))


@pytest.mark.parametrize(("suffix", "module"), [("gz", gzip), ("bz2", bz2), ("xz", lzma)])
def test_a_compressed_file_is_read(lake, tmp_path, suffix, module):
    (tmp_path / f"a.nc.{suffix}").write_bytes(module.compress(netcdf(suffix, 0, 1)))
    lake.ingest(tmp_path)
    assert values(lake, {"model": suffix, "date": "all", "feature": POINT}, None) == [0, 1]


@pytest.mark.parametrize("form", ["zip", "tar", "gztar"])
def test_every_file_of_an_archive_is_read(lake, tmp_path, form):
    lake.ingest(archive(tmp_path, form, form))
    assert values(lake, {"model": form, "date": "all", "feature": POINT}, None) == [0, 1, 2]


def test_an_archive_may_hold_grib_too(lake, tmp_path):
    (tmp_path / "order").mkdir()
    (tmp_path / "order" / "a.grib").write_bytes(grib(day(0), expver="zipd"))
    assert lake.ingest(archive(tmp_path, "zip", "beside")).fields == 4


def test_an_archive_that_is_cut_between_two_files_is_refused(lake, tmp_path):
    whole = (path := archive(tmp_path, "tar", "cut")).read_bytes()
    path.write_bytes(whole[: whole.index(b"./b/\0")])
    with pytest.raises(BadRequest, match=r"cannot unpack .*packed\.tar"):
        lake.ingest(path)
    assert not lake.simulations("model=cut").simulations


def test_only_an_archive_of_constants_stays_unpacked_for_later_files(lake, tmp_path, monkeypatch):
    def sources():
        for name, content in contents.items():
            (tmp_path / name).write_bytes(gzip.compress(content))
            yield tmp_path / name
            kept.append([path.name for path in scratch.rglob("*.nc")])

    constant = dataset("orog", [1.0], [0.0]).isel(time=0, drop=True).assign_attrs(source_id="waits")
    contents = {"orog.nc.gz": Path(saved(constant)).read_bytes(), "v.nc.gz": netcdf("waits", 0)}
    kept, scratch = [], tmp_path / "scratch"
    scratch.mkdir()
    monkeypatch.setattr(unpacking, "scratch_folder", lambda: str(scratch))
    lake.ingest(sources())
    assert kept == [["orog.nc"]] * 2 and not list(scratch.iterdir())
    assert [key["calendar"] for key in lake.keys({"model": "waits"})] == ["noleap"] * 2
