"""Each interface downloads from cached copies. Their rules are in tests/simulation."""

import json
import subprocess
import sys
from pathlib import Path
from urllib.request import Request, urlopen

import pytest

from cubelake.errors import BadRequest
from cubelake.local import LocalCluster
from cubelake.sealed.write.cubes import LARGE_BYTES
from tests.lake import Simulation, eventually


def test_python_the_shell_and_http_get_a_large_field_from_its_cached_copy(make_cluster, tmp_path):
    settings = {"cached_copies": "[{keys: {param: 2t}, site: orca}]", "seal_after": 3600}
    cluster = make_cluster(sites=["orca"], gateways=1, nodes=3, disks=2, settings=settings)
    lake, run = cluster.connect(), Simulation(nside=1024)
    bearer = {"Authorization": f"Bearer {cluster.token}"}
    lake.ingest(run.steps(range(2), ["2t"]))
    lake.seal()
    field, request = run.field(1), run.request([1], ["2t"])
    assert len(field) >= LARGE_BYTES

    def served():
        nodes = lake.status()["nodes"]
        return sum(node["counters"].get("cached_fields_read", 0) for node in nodes)

    def by_python():
        return b"".join(lake.download(request).messages())

    def by_shell():
        program, asked = Path(sys.executable).with_name("cubelake"), "param=2t,date=19900102"
        subprocess.run([program, "download", cluster, asked, "-o", tmp_path / "a.grib"], check=True)
        return (tmp_path / "a.grib").read_bytes()

    def by_http():
        url, body = (
            f"{cluster.url()}/v1/download?format=grib",
            json.dumps({"request": request}).encode(),
        )
        return urlopen(Request(url, body, bearer | {"Content-Type": "application/json"})).read()

    def is_cached(download, before):
        assert download() == field
        return served() > before

    for download in by_python, by_shell, by_http:
        before = served()
        eventually(lambda download=download, before=before: is_cached(download, before))
    metrics = urlopen(Request(f"{cluster.url()}/metrics", headers=bearer)).read().decode()
    assert "# TYPE cubelake_node_cached_bytes gauge" in metrics


@pytest.mark.parametrize(
    ("rules", "error"),
    [
        ("[{site: puma}]", "puma, which is no site"),
        ("[{keys: {date: '19900101'}}]", "cannot choose by `date`"),
        ("[{keys: {expver: 0001}}]", "Expected `str`"),
        ("[{newest: 0}]", "newest"),
        ("[{param: 2t}]", "unknown field `param`"),
        ("[{", "setting"),
    ],
)
def test_a_bad_rule_is_refused(tmp_path, rules, error):
    with pytest.raises(BadRequest, match=error):
        LocalCluster(tmp_path).configure(sites=["orca"], settings={"cached_copies": rules})
    assert not LocalCluster(tmp_path).config_path.exists()
