"""The recipes of the manual's how-to page, run as written."""

import json
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import cubelake
from tests.calendars.runs import CELL, drawn, fields
from tests.lake import Simulation

PAGE = (Path(__file__).parents[1] / "docs" / "how-to.md").read_text()
RECIPES = re.findall(r"```\w+\n(.*?)```", PAGE, flags=re.DOTALL)
DAILY, XCLIM, R, IMPORT, JOB, PAIRS, TRAINING, COMPARISON = RECIPES
FDB = Path(__file__).parents[1] / ".tools" / "fdb"  # apart, since it needs an older ecCodes
HOURS = drawn("proleptic_gregorian", "2014-12-01", 62 * 24, "h")
TAS, PR = HOURS * 20 + 245, HOURS / 2**15
SCHEMA = """date: Date; time: Time; expver: Expver; param: Param;
[ class, dataset, activity, experiment, generation, model, realization, expver, stream
  [ resolution, type, levtype [ date, time, param ]]]
"""


@pytest.fixture(scope="module")
def folder(shared_cluster, tmp_path_factory):
    """Where the lake is called `lake`. December is of one run and site, and January of another."""
    lake = shared_cluster.connect()
    for site, run, hours in ("kestrel", "hist", slice(744)), ("orca", "ssp3-7.0", slice(744, None)):
        keys = {"model": "icon", "experiment": run}
        rain = fields(PR[hours], "pr", "kg m-2 s-1", **keys)
        lake.ingest(fields(TAS[hours], method="point", **keys) + rain, site)
    folder = tmp_path_factory.mktemp("how-to")
    (folder / "lake").symlink_to(shared_cluster.folder)
    return folder


def run(folder, *command, given=b"", **env):
    env = os.environ | env | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
    done = subprocess.run(command, cwd=folder, env=env, input=given, capture_output=True)
    assert done.returncode == 0, done.stderr.decode()
    return done.stdout.decode()


@pytest.mark.filterwarnings("ignore")  # xclim's
def test_hourly_to_daily_and_xclim(folder, monkeypatch):
    monkeypatch.chdir(folder)
    exec(DAILY, names := {})
    days, hours = names["days"].squeeze(), TAS.values[:, CELL].reshape(62, 24)
    assert np.array_equal([days.tas_day_min, days.tas_day_max], [hours.min(1), hours.max(1)])
    assert np.array_equal(days.pr, PR.values[:, CELL].astype(float).reshape(62, 24).mean(1))
    pytest.importorskip("xclim")
    exec(XCLIM, names)
    for index in names["thaws"], names["wet_days"]:
        assert index.to_dataarray().values.ravel().tolist() == [31, 31]


def test_r(shared_cluster, folder):
    probe = ["Rscript", "-e", "library(httr)"]
    if not shutil.which("Rscript") or subprocess.run(probe, capture_output=True).returncode:
        pytest.skip("R with httr is not installed")
    access = {"CUBELAKE_URL": shared_cluster.url(), "CUBELAKE_TOKEN": shared_cluster.token}
    printed = run(folder, "Rscript", "-", given=R.encode(), **access)
    assert printed == f"31 days, with a peak of {TAS.values[:744, CELL].max():.7g} K\n"


@pytest.mark.skipif(not FDB.is_dir(), reason="scripts/test has not installed pyfdb")
def test_fdb(shared_cluster, folder, tmp_path):
    (tmp_path / "schema").write_text(SCHEMA)
    spaces = [{"handler": "Default", "roots": [{"path": str(tmp_path)}]}]
    settings = {"type": "local", "engine": "toc", "schema": f"{tmp_path}/schema", "spaces": spaces}
    (config := tmp_path / "fdb.yaml").write_text(json.dumps(settings))
    archive = "import pyfdb, sys; db = pyfdb.FDB(); db.archive(sys.stdin.buffer.read()); db.flush()"
    env = {"FDB5_CONFIG_FILE": str(config), "PYTHONPATH": str(FDB)}
    for seed in 1, 2:  # The second overwrites the first.
        grib = Simulation(seed=seed).steps(range(33))
        run(folder, "python", "-Sc", archive, given=grib, **env)
    (folder / "fdb.yaml").symlink_to(config)
    said = run(folder, "bash", "-ec", IMPORT, PYTHONPATH=str(FDB))
    assert "would import 31 fields" in said and "35 fields, and all of msl" in said
    assert len((folder / "paris.csv").read_text().splitlines()) == 32
    Simulation(seed=2).check_readable(shared_cluster.connect(), range(31), ["2t"])
    with pytest.raises(cubelake.BadRequest, match="Give fdb:CONFIG"):
        shared_cluster.connect().import_archive(tmp_path)


def test_a_job_that_is_killed_and_requeued(shared_cluster, folder):
    (folder / "model.py").write_text(
        """if True:
        import os
        from tests.lake import PARAMS, Simulation, when
        restarts = int(os.environ.get("SLURM_RESTART_COUNT", 0))
        FIRST, DEATH = [(0, 0), (0, 6), (4, 99)][restarts]

        def day_after_checkpoint():
            return when(FIRST)

        def fields_of(day):
            yield Simulation("0002", seed=restarts).field(day, PARAMS[0])
            if day == DEATH:
                os.kill(os.getpid(), 9)
            yield Simulation("0002", seed=restarts).field(day, PARAMS[1])

        def days_from(first):
            return map(fields_of, range(FIRST, 9))
        """
    )
    paths = os.pathsep.join([str(FDB.parents[1]), os.environ.get("PYTHONPATH", "")])
    for restarts, status in enumerate([-9, -9, 0]):
        env = os.environ | {"SLURM_RESTART_COUNT": str(restarts), "PYTHONPATH": paths}
        assert subprocess.run([sys.executable, "-c", JOB], cwd=folder, env=env).returncode == status
    Simulation("0002", seed=1).check_readable(shared_cluster.connect(), range(4))
    Simulation("0002", seed=2).check_readable(shared_cluster.connect(), range(4, 9))


def test_training(shared_cluster, folder, monkeypatch):
    monkeypatch.chdir(folder)
    shared_cluster.connect().ingest(Simulation("0003").steps(range(20)))
    exec(PAIRS, names := {})
    pairs = names["Pairs"]()
    days = np.array([pairs[0][0], *(pairs[at][1] for at in range(len(pairs)))])
    assert days.shape == (20, 2, 19 * 36) and days.dtype == np.float32
    assert np.allclose([days.mean((0, 2)), days.std((0, 2))], [[0, 0], [1, 1]], atol=1e-4)
    pytest.importorskip("torch")
    exec(TRAINING, names)
    assert np.isfinite(names["loss"].item())


def test_three_models(shared_cluster, folder, monkeypatch):
    monkeypatch.chdir(folder)
    calendars, totals = {"cesm2": "noleap", "mpi-esm": "standard", "ukesm1": "360_day"}, []
    for seed, (model, calendar) in enumerate(calendars.items()):
        rates = drawn(calendar, "1991-01-01", 1830, seed=seed) / 2**15
        shared_cluster.connect().ingest(fields(rates, "pr", "kg m-2 s-1", model=model))
        totals.append(rates[:, CELL].astype(float).resample(time="YS").sum().values[:5] * 86400)
    exec(COMPARISON, names := {})
    assert np.allclose(names["rain"].pr.squeeze().transpose("model", "time"), totals)
    change = 100 * (totals / np.mean(np.array(totals)[:, :3], axis=1, keepdims=True) - 1)
    for name in "min", "mean", "max":
        assert np.allclose(names["spread"][f"pr_model_{name}"].squeeze(), getattr(change, name)(0))
