"""`cubelake mirror` and `cubelake usage`, as an operator types them."""

import json
import shutil
import subprocess
import sys

import requests
from click.testing import CliRunner

from cubelake.cli import cli
from tests.lake import Simulation, eventually


def test_a_mirrored_run_is_read_and_counted_while_its_site_is_down(make_cluster):
    cluster, run = make_cluster(sites=("orca", "lynx"), nodes=1, copies=1), Simulation()
    lake = cluster.connect("lynx")

    def shell(command, *arguments, status=0):
        done = CliRunner().invoke(cli, [command, str(cluster.folder), *arguments])
        assert done.exit_code == status, done.output
        return done.output

    assert "no mirrors" in shell("mirror") and "No requests" in shell("usage")
    assert "--to" in shell("mirror", "expver=0001", status=2)
    assert "not a mirror's id" in shell("mirror", "--end", "0001", status=1)
    said = shell("mirror", "expver=0001,param=2t/msl", "--to", "lynx", "--expires", "1y")
    lake.ingest(run.steps(range(3)), "orca")
    (mirror,) = eventually(lambda: [one for one in lake.mirrors() if one.simulations])
    assert all(mirror.id in text for text in (said, shell("mirror"), shell("status")))
    headers = {"Authorization": f"Bearer {cluster.token}"}
    metrics = requests.get(cluster.url("lynx") + "/metrics", headers=headers).text
    assert f'cubelake_mirror_lag_seconds{{mirror="{mirror.id}"}}' in metrics

    cluster.kill(*cluster.names("orca"))
    run.check_readable_in_full(lake, range(3))
    assert mirror.simulations[0] in (table := shell("usage")) and "orca are lacking" in table
    assert json.loads(shell("usage", "--json"))["runs"][0]["asked_at"] == {"lynx": 1}
    assert "Ended" in shell("mirror", "--end", mirror.id)
    assert json.loads(shell("mirror", "--to", "lynx", "--json")) == []


def test_a_gateway_that_is_started_by_hand_makes_a_folder_for_its_counts(make_cluster):
    cluster, run = make_cluster(sites=("orca",), gateways=1, nodes=1, copies=1), Simulation()
    lake, (name,) = cluster.connect(), cluster.names("orca", "gateway")
    lake.ingest(run.steps([0]))
    cluster.kill(name)
    shutil.rmtree(cluster.data(name))
    serve = [sys.executable, "-m", "cubelake", "serve", cluster.folder / "lake.yaml", name]
    with subprocess.Popen(serve) as gateway:
        try:
            health = ["health", str(cluster.folder / "lake.yaml"), name, "--wait", "120"]
            assert CliRunner().invoke(cli, health).exit_code == 0
            lake.download(run.request([0]))
            (counted,) = lake.usage().runs
        finally:
            gateway.terminate()
    cluster.start(name)
    assert lake.usage().runs == [counted]
