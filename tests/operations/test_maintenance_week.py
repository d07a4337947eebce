"""The manual's week of maintenance, followed as written on real processes."""

import os
import re
import subprocess
import sys
from pathlib import Path

from cubelake.local import LocalCluster
from tests.lake import BOX, Simulation, eventually

MANUAL = (Path(__file__).parents[2] / "docs" / "operations.md").read_text()
MIRRORED, ALONE = Simulation("0001"), Simulation("0002")


def test_a_week_of_maintenance(tmp_path):
    section = MANUAL.split("\n## A week of maintenance\n")[1].split("\n## ")[0]
    mirror, close, meanwhile, reopen = re.findall(r"```sh\n(.*?)```", section, re.S)
    environment = os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}

    def run(script):
        done = subprocess.run(
            ["bash", "-ec", script], cwd=tmp_path, env=environment, capture_output=True, text=True
        )
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    def everything(lake, run, **more):
        asked = {"expver": run.expver, "param": "all", "date": "all", "feature": BOX}
        return lake.extract(asked | more, partial=True)

    try:
        run("cubelake up federation --sites kestrel,orca --nodes 3 --detach")
        cluster = LocalCluster(tmp_path / "federation")
        with cluster.connect("orca") as lake:
            lake.ingest(MIRRORED.steps(range(3)) + ALONE.steps(range(3)), "kestrel")
            run(mirror)
            eventually(lambda: lake.mirrors()[0].caught_up)

            assert "may be switched off" in run(close)
            cluster.kill(*cluster.names("kestrel"))
            lake.ingest(MIRRORED.steps([3]))
            MIRRORED.check(whole := everything(lake, MIRRORED), range(4))
            assert not whole.missing
            assert len(list(lake.subscribe({"expver": "0001"}, timeout=0))) == 4
            assert {one.reason for one in everything(lake, ALONE).missing} == {"maintenance"}
            printed = run(meanwhile)
            assert "closed for maintenance" in printed and "answers for kestrel" in printed
            assert "kestrel (in maintenance)" in printed

            cluster.start(*cluster.names("kestrel"))
            assert "kestrel is in service" in run(reopen)
            rest = lake.extract(ALONE.request(range(3), feature=BOX, site="kestrel"), partial=True)
            assert {one.reason for one in rest.missing} == {"withdrawn"}
            ALONE.check(rest, range(2))
            lake.ingest(MIRRORED.steps([4]), "kestrel")
            MIRRORED.check(everything(lake, MIRRORED), range(5))
    finally:
        run("cubelake down federation")
