"""The tutorials, followed as written. The analyst's sample is cut to two years."""

import os
import re
import subprocess
import sys
from datetime import datetime, timedelta
from pathlib import Path

import pandas
import pytest
import xarray

from cubelake.grib.synthetic import climate_field

ROOT = Path(__file__).parent.parent


@pytest.fixture
def follow(tmp_path):
    """Shell blocks run as they come. Python blocks run as one script, in place of the first."""
    (tmp_path / "examples").symlink_to(ROOT / "examples")
    path = f"{Path(sys.executable).parent}:{os.environ['PATH']}"

    def run(*command):
        done = subprocess.run(
            command, cwd=tmp_path, env=os.environ | {"PATH": path}, capture_output=True, text=True
        )
        assert done.returncode == 0, f"{command[-1]}\n{done.stdout}\n{done.stderr}"
        return done.stdout

    def follow(page):
        text = (ROOT / "docs" / page).read_text().replace("sample.py lake\n", "sample.py lake 2\n")
        blocks = re.findall(r"```(sh|python)\n(.*?)```", text, flags=re.DOTALL)
        script = "".join(code for language, code in blocks if language == "python")
        printed = ""
        for language, code in blocks:
            if language == "sh":
                printed += run("bash", "-ec", code)
            elif script:
                printed, script = printed + run("python", "-c", script), ""
        return printed

    yield follow
    run("cubelake", "down", "lake")


def test_the_analyst(follow, tmp_path):
    printed = follow("tutorial-analyst.md")
    assert "19891231" in printed and "absent" in printed
    with xarray.open_dataset(tmp_path / "rain.nc") as rain:
        assert rain.sizes["time"] == 24 and (rain["avg_tprate"] > 0).all()
    cities = pandas.read_csv(ROOT / "examples" / "cities.csv")
    assert len(pandas.read_csv(tmp_path / "cities.csv")) == 2 * len(cities)


def test_from_cmip_files_to_a_citys_series(follow, tmp_path):
    assert "calendar=360_day" in follow("netcdf.md")
    runs = [xarray.load_dataset(path).tas for path in sorted(tmp_path.glob("cmip/*.nc"))]
    paris = xarray.concat(runs, "time").sel(lat=47.5, lon=2.5).astype(float)
    [got] = xarray.load_dataset(tmp_path / "paris.nc").data_vars.values()
    assert got.values.ravel() == pytest.approx(paris.resample(time="YS").mean().values, rel=1e-14)
    whole = xarray.load_dataset(tmp_path / "2050.zarr").tas.sortby("latitude")
    assert (whole.values == runs[1][-12:].values).all()
    assert whole.time.values.tolist() == runs[1].time.values[-12:].tolist()


def test_the_modeller(follow, tmp_path):
    printed = follow("tutorial-modeller.md")
    assert "belongs to attempt 2" in printed and "Reinstated 9 fields in 3 steps" in printed
    seeds = [1, 1, 1, 1, 3, 1, 1, 2, 2, 2]
    assert (tmp_path / "january.grib2").read_bytes() == b"".join(
        climate_field("icon", "2t", datetime(2030, 1, day), seed=seed, keys={"expver": "0002"})
        for day, seed in enumerate(seeds, 1)
    )
    assert (tmp_path / "moved.grib2").read_bytes() == b"".join(
        climate_field(
            "icon", "2t", datetime(2030, 1, 1) + timedelta(day), seed=seed, keys={"expver": "0003"}
        )
        for day, seed in enumerate([3] * 31 + [1] * 8 + [2] * 4)
    )


def test_the_operator(follow, tmp_path):
    printed = follow("tutorial-operator.md")
    cities = pandas.read_csv(ROOT / "examples" / "cities.csv")
    assert len(pandas.read_csv(tmp_path / "cities.csv")) == 730 * len(cities)
    assert list((tmp_path / "lake/data/orca-node-2").rglob("*.shard"))
    homes = {"icon": "orca", "ifs-fesom": "kestrel", "ifs-nemo": "lynx"}
    for model, site in homes.items():
        [row] = re.findall(rf"(?m)^d1_\S+_{model}_.*", printed)
        assert re.findall("orca|kestrel|lynx", row) == [site]
    models = pandas.read_csv(tmp_path / "models.csv").model
    assert models.value_counts().to_dict() == dict.fromkeys(homes, 730 * len(cities))
    partial = pandas.read_csv(tmp_path / "partial.csv", low_memory=False)
    assert set(partial.dropna(subset="value").model) == {"icon", "ifs-fesom"}
    assert partial.missing.str.contains("unreachable.*ifs-nemo").any()
