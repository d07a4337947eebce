"""A lake that the last release's own processes wrote is stopped, upgraded and used."""

import subprocess
import sys
from pathlib import Path

import pytest

from checks.upgrade import RELEASES

ROOT = Path(__file__).parents[2]


@pytest.mark.parametrize("catalog", ["embedded", "etcd"])
def test_an_upgrade_that_is_killed_at_each_step_loses_and_hides_nothing(catalog):
    last = max(RELEASES)
    known = subprocess.run(["git", "cat-file", "-e", RELEASES[last]], cwd=ROOT, capture_output=True)
    if known.returncode:
        pytest.skip("the release is built from the repository's history, which this copy lacks")
    options = ["--nodes", "3", "--streams", "4", "--catalog", catalog]
    command = [sys.executable, "-m", "checks.upgrade", *options]
    done = subprocess.run(command, cwd=ROOT, capture_output=True, text=True)
    assert done.returncode == 0 and "The lake is whole." in done.stdout, done.stderr
    assert done.stdout.count("killed every process") == 6
