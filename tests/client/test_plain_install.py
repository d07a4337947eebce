"""The client with only its own dependencies, no kernel, and none of the calls that Windows lacks.

scripts/check-installs does the same with real installs.
"""

import os
import re
import subprocess
import sys
import tomllib
from importlib.metadata import packages_distributions
from pathlib import Path

import pytest

from cubelake.host.extras import EXTRAS
from tests.lake import Simulation

PROJECT = tomllib.loads((Path(__file__).parents[2] / "pyproject.toml").read_text())["project"]
PLAIN = """
import os, select, sys

for module, names in ((os, "pread pwrite posix_fallocate"), (select, "poll")):
    for name in names.split():
        delattr(module, name)
sys.modules |= dict.fromkeys(os.environ["ABSENT"].split())
sys.modules["cubelake.kernel._native"] = None
from cubelake.cli import main
main()
"""


def named(requirements):
    return {re.match(r"[\w.-]+", each)[0].lower() for each in requirements}


def of_extra(extra):
    own = PROJECT["optional-dependencies"][extra]
    further = ",".join(re.findall(r"cubelake\[(.*?)\]", " ".join(own))).split(",")
    return named(own).union(*map(of_extra, filter(None, further))) - {"cubelake"}


def modules_of(packages):
    spelled = {name.replace("_", "-") for name in packages}
    return {
        module
        for module, own in packages_distributions().items()
        if spelled & {name.lower().replace("_", "-") for name in own}
    }


@pytest.fixture(scope="module")
def plain():
    absent = " ".join([*modules_of(of_extra("all")), "fcntl", "resource", "termios"])

    def run(*arguments):
        command = [sys.executable, "-c", PLAIN, *map(str, arguments)]
        done = subprocess.run(
            command, capture_output=True, text=True, env=os.environ | {"ABSENT": absent}
        )
        assert "Traceback" not in done.stderr, done.stderr
        return done

    return run


@pytest.fixture(scope="module")
def asked(shared_cluster):
    simulation = Simulation("0190")
    shared_cluster.connect().ingest(simulation.steps(range(10)))
    return shared_cluster.folder, "expver=0190,param=2t/msl,date=all"


@pytest.mark.parametrize(
    "where",
    [
        'feature={"type":"timeseries","points":[[48.86,2.35]]}',
        "area=60/10/10/80",
        "area=60/10/10/80,grid=5/5",
        "area=60/10/10/80,reduce=daily-max/area-mean",
    ],
)
def test_it_extracts_what_a_full_install_does(plain, run_cli, asked, where):
    lake, request = asked
    expected = run_cli("extract", lake, f"{request},{where}").stdout
    assert plain("extract", lake, f"{request},{where}").stdout == expected
    assert len(expected.splitlines()) > 2


def test_its_other_commands_work(plain, asked, tmp_path):
    lake, request = asked
    assert "0190" in plain("ls", lake).stdout and "kestrel" in plain("status", lake).stdout
    plain("download", lake, request, "-o", tmp_path / "a.grib")
    assert len((tmp_path / "a.grib").read_bytes()) == len(Simulation("0190").steps(range(10)))
    assert re.search(r"extract +Cut points.*\bserve\b", plain("--help").stdout, re.DOTALL)


@pytest.mark.parametrize(
    ("words", "extra"),
    [
        ("extract LAKE REQUEST -o a.nc", "xarray"),
        ("extract LAKE REQUEST -o a.parquet", "tables"),
        ("extract LAKE REQUEST --plot a.png", "plot"),
        ("extract LAKE param=2t --feature a.gpkg", "geo"),
        ("ingest LAKE a.grib --site orca", "grib"),
        ("demo", "all"),
        ("up a --detach", "all"),
        ("serve a.yaml b", "all"),
    ],
)
def test_what_it_lacks_is_named(plain, asked, words, extra, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("a.gpkg").touch()
    Path("a.grib").write_bytes(Simulation("0190").field(0))
    given = {"LAKE": asked[0], "REQUEST": asked[1] + ",area=60/10/10/80"}
    done = plain(*(given.get(word, word) for word in words.split()))
    assert done.returncode == 1 and f'"cubelake[{extra}]"' in done.stderr, done.stderr


def test_each_extra_that_is_named_brings_its_module():
    for module, extra in EXTRAS.items():
        assert module in modules_of(of_extra(extra))


def test_a_full_install_writes_netcdf_without_loading_dask(run_cli, asked, tmp_path):
    lake, request = asked
    noting = os.environ | {"PYTHONPROFILEIMPORTTIME": "1"}
    done = run_cli("extract", lake, f"{request},area=9/0/0/9", "-o", tmp_path / "a.nc", env=noting)
    assert " xarray.core" in done.stderr and " dask." not in done.stderr
