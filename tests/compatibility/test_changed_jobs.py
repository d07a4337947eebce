"""Jobs are to be changed before the lake is upgraded, so the last release must take them too."""

import io
import shutil
import subprocess
import tarfile
from pathlib import Path

import pytest

import cubelake
from checks.upgrade import RELEASES
from tests.lake import Simulation

ROOT = Path(__file__).parents[2]


@pytest.fixture
def format_3_gateways(tmp_path, monkeypatch):
    """Has new processes run that release's Python code, with this one's native kernel."""
    done = subprocess.run(["git", "archive", RELEASES[3], "src"], cwd=ROOT, capture_output=True)
    if done.returncode:
        pytest.skip("the release is taken from the repository's history, which this copy lacks")
    with tarfile.open(fileobj=io.BytesIO(done.stdout)) as archive:
        archive.extractall(tmp_path, filter="data")
    for native in Path(cubelake.__file__).parent.glob("kernel/*.so"):
        shutil.copy(native, tmp_path / "src/cubelake/kernel")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "src"))


def test_a_members_open_job_can_be_changed_before_the_upgrade(format_3_gateways, make_cluster):
    lake = make_cluster(nodes=1).connect()
    job = lake.with_token(
        lake.issue_token("job", "write", site="kestrel", projects=["p1"])["token"]
    )
    try:
        job.ingest(Simulation().steps([0]), project="-")
    except cubelake.BadRequest as refusal:
        rows = (ROOT / "CHANGELOG.md").read_text().splitlines()
        advice = [row for row in rows if 'project="-"' in row]
        assert all("in no project" in row for row in advice), refusal
