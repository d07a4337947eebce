"""`cubelake export`, read back by xarray and by Anemoi."""

import json
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import xarray as xr

import cubelake
from cubelake.client.stores import export
from cubelake.grib import decode
from tests import gribs
from tests.lake import PARAMS, Simulation
from tests.stores.test_zarr import expected

ANEMOI = Path(__file__).parents[2] / ".tools" / "anemoi"  # apart, since it needs an older zarr
RUN, DAYS = Simulation("x001"), range(100)


@pytest.fixture(scope="module")
def lake(shared_cluster):
    (lake := shared_cluster.connect()).ingest(RUN.steps(DAYS))
    return lake


@pytest.mark.parametrize("chunks", ["maps", "series"])
def test_a_run_is_exported_exactly(lake, shared_cluster, run_cli, tmp_path, chunks):
    out = tmp_path / "out.zarr"
    said = run_cli("export", shared_cluster, out, "expver=x001", "--chunks", chunks).stdout
    assert "Every value is exact" in said
    for param in PARAMS:
        assert xr.open_zarr(out)[param].values.tobytes() == expected(RUN, DAYS, param).tobytes()


@pytest.mark.parametrize("cut", ["area=60/0/30/40", "grid=10/10"])
def test_a_region_or_another_grid_states_its_rounding(lake, shared_cluster, run_cli, tmp_path, cut):
    out = tmp_path / "out.zarr"
    said = run_cli("export", shared_cluster, out, "expver=x001", "param=2t", cut, "--float32")
    store, view = xr.open_zarr(out), lake.open_dataset(f"expver=x001,param=2t,{cut}")
    assert "float32" in store.attrs["rounding"] and store.attrs["rounding"] in said.stdout
    assert store["2t"].values.tobytes() == view["2t"].values.astype("f4").tobytes()


@pytest.mark.parametrize("layout", ["cf", "anemoi"])
def test_an_export_that_stopped_opens_nowhere_and_resumes_at_its_snapshot(
    lake, tmp_path, monkeypatch, layout
):
    run, out = Simulation(f"x{layout[:2]}2"), tmp_path / "out.zarr"
    lake.ingest(run.steps(DAYS, ["2t"]))
    for module in "export", "anemoi":
        monkeypatch.setattr(f"cubelake.client.stores.{module}.BLOCK_VALUES", 32 * 768)
    written, write = [], export.Export.write

    def failing(self, name, place, content):
        if name in ("2t", "data") and place[0] == (2 if layout == "cf" else 70) and not repeats:
            raise OSError("the disk is full")
        written.append((name, place))
        write(self, name, place, content)

    monkeypatch.setattr(export.Export, "write", failing)
    repeats = False
    with pytest.raises(OSError, match="full"):
        lake.export({"expver": run.expver}, out, layout)
    with pytest.raises(FileNotFoundError):
        xr.open_zarr(out)
    lake.ingest(run.steps([100], ["2t"]))
    lake.withdraw({"expver": run.expver, "date": "19900310"}, "a slip")
    with pytest.raises(cubelake.Conflict, match="another export"):
        lake.export({"expver": "x001"}, out, layout)
    repeats = True
    assert lake.export({"expver": run.expver}, out, layout) == lake.export(
        {"expver": run.expver}, out, layout
    )
    values = xr.open_zarr(out, decode_times=False)["2t" if layout == "cf" else "data"].values
    assert values.tobytes() == expected(run, DAYS).astype(values.dtype).tobytes()
    assert written.count(("2t", (0, 0))) + written.count(("data", (0, 0, 0, 0))) == 1


def test_nothing_else_is_overwritten(lake, tmp_path):
    (tmp_path / "thesis.tex").write_text("kept")
    for path in tmp_path, tmp_path / "thesis.tex":
        with pytest.raises(cubelake.BadRequest, match="is no export"):
            lake.export({"expver": "x001"}, path)
    with pytest.raises(cubelake.BadRequest, match="evenly spaced"):
        lake.export(RUN.request([0, 1, 5]), tmp_path / "uneven.zarr", "anemoi")
    assert [path.name for path in tmp_path.iterdir()] == ["thesis.tex"]


@pytest.mark.parametrize("chunks", ["maps", "series"])
def test_each_stored_byte_is_read_about_once(shared_cluster, tmp_path, monkeypatch, chunks):
    run, lake = Simulation("x003", nside=32), shared_cluster.connect("lynx")
    lake.ingest(grib := run.steps(range(128), ["2t"]))
    lake.seal()
    monkeypatch.setattr(export, "BLOCK_VALUES", 1 << 18)
    read, extract = [], cubelake.Lake.extract
    monkeypatch.setattr(
        cubelake.Lake, "extract", lambda *given: read.append(got := extract(*given)) or got
    )
    lake.export({"expver": run.expver}, tmp_path / "out.zarr", chunks=chunks)
    assert len(read) >= 4 and sum(one.read_bytes for one in read) < 1.5 * len(grib)


@pytest.mark.skipif(not ANEMOI.is_dir(), reason="scripts/test has not installed anemoi-datasets")
def test_anemoi_reads_levels_members_and_statistics(lake, tmp_path):
    keys = gribs.MARS | {"expver": "x004", "type": "an", "typeOfLevel": "isobaricInhPa"}
    dice, made = np.random.default_rng(0), {}
    for hour in 0, 6, 12, 18:
        for name, param, level in ("t_500", 130, 500), ("t_850", 130, 850), ("u_500", 131, 500):
            own = keys | {"dataDate": 20200101, "dataTime": hour * 100}
            own |= {"paramId": param, "level": level}
            message = gribs.message(own, values=dice.normal(level, 9, 496), missing=0.1)
            made.setdefault(name, []).append(message)
    lake.ingest(message for own in made.values() for message in own)
    lake.export({"expver": "x004"}, tmp_path / "train.zarr", "anemoi")
    script = """if True:
        import json, sys, numpy
        from anemoi.datasets import open_dataset
        ds = open_dataset(sys.argv[1])
        numpy.save(sys.argv[1] + ".npy", numpy.stack([ds[at] for at in range(len(ds))]))
        said = {"variables": ds.variables, "dates": list(map(str, ds.dates))}
        said |= {"frequency": str(ds.frequency), "latitudes": ds.latitudes.tolist()}
        said |= {"grid": ds.field_shape, "level": ds.typed_variables["t_850"].level}
        said |= {name: own.tolist() for name, own in ds.statistics.items()}
        print(json.dumps(said | {"change": ds.statistics_tendencies()["stdev"].tolist()}))
    """
    command = [sys.executable, "-c", script, tmp_path / "train.zarr"]
    env = os.environ | {"PYTHONPATH": str(ANEMOI), "HOME": str(tmp_path)}
    said = json.loads(subprocess.check_output(command, env=env))
    assert said["variables"] == list(made) and said["frequency"] == "6:00:00"
    assert (said["dates"][1], said["level"], said["grid"]) == ("2020-01-01T06:00:00", 850, [31, 16])
    decoded = [list(map(decode, own)) for own in made.values()]
    values = np.array(decoded, "f4").transpose(1, 0, 2)[:, :, None]
    np.testing.assert_array_equal(np.load(tmp_path / "train.zarr.npy"), values)
    assert said["latitudes"] == np.repeat(np.arange(60, -1, -2), 16).tolist()
    values, over = values.astype("f8"), (0, 2, 3)
    for name, of in ("mean", np.nanmean), ("stdev", np.nanstd), ("maximum", np.nanmax):
        np.testing.assert_allclose(said[name], of(values, over), rtol=1e-12)
    np.testing.assert_allclose(said["change"], np.nanstd(np.diff(values, axis=0), over), rtol=1e-12)
