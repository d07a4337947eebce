"""`cubelake import` from a real S3 server on this machine."""

import gzip
import json
import os
import shutil
import subprocess
import urllib.request

import boto3
import pytest

from cubelake.local.ports import reserve_port
from tests.imports.test_importing import fields, stored
from tests.lake import Simulation, eventually

pytestmark = pytest.mark.skipif(not shutil.which("minio"), reason="minio is not on PATH")
KEYS = {"AWS_ACCESS_KEY_ID": "archivist", "AWS_SECRET_ACCESS_KEY": "only-for-tests"}


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    folder = tmp_path_factory.mktemp("s3")
    address = f"127.0.0.1:{reserve_port()}"
    settings = {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "HOME": str(folder)}
    settings |= dict(zip(["MINIO_ROOT_USER", "MINIO_ROOT_PASSWORD"], KEYS.values(), strict=True))
    command = ["minio", "server", "--quiet", "--address", address, folder / "data"]

    def is_up():
        try:
            return urllib.request.urlopen(f"http://{address}/minio/health/cluster", timeout=5)
        except OSError:
            return False

    with subprocess.Popen(command, env=os.environ | settings) as process:
        try:
            eventually(is_up)
            yield f"http://{address}"
        finally:
            process.kill()
    shutil.rmtree(folder)


@pytest.fixture
def s3(server, monkeypatch, tmp_path):
    """No key is looked for anywhere else."""
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(name)
    settings = {"AWS_ENDPOINT_URL": server, "AWS_EC2_METADATA_DISABLED": "true", **KEYS}
    settings |= {"AWS_CONFIG_FILE": os.devnull, "AWS_SHARED_CREDENTIALS_FILE": os.devnull}
    for name, value in settings.items():
        monkeypatch.setenv(name, value)
    return boto3.Session().client("s3")


def test_a_prefix_is_imported_and_resumed(s3, shared_cluster, run_cli):
    run, beside = Simulation("s001", nside=32), Simulation("s002")
    objects = {
        "run/2t.grib": run.steps(range(6), ["2t"]),
        "run/deep/a b+ü.grib": run.steps(range(6), ["msl"]),
        "run/later.grib.gz": gzip.compress(run.steps([6])),
        "run/README.md": b"The control run",
        "run/2t.grib.idx": b"an index",
        "run/cut.grib": run.steps([7])[:-9],
        "run2/2t.grib": beside.steps([0]),
    }
    s3.create_bucket(Bucket="archive")
    for key, body in objects.items():
        s3.put_object(Bucket="archive", Key=key, Body=body)
    command = "import", shared_cluster, "s3://archive/run", "--site", "orca", "--json"
    report = json.loads(run_cli(*command, check=False).stdout)
    assert (report["fields"], list(report["bad"])) == (14, ["s3://archive/run/cut.grib"])
    assert "cut" in report["bad"]["s3://archive/run/cut.grib"]
    s3.put_object(Bucket="archive", Key="run/cut.grib", Body=run.steps([7]))
    report = json.loads(run_cli(*command).stdout)
    assert (report["fields"], report["already_there"]) == (2, 14)
    assert stored(shared_cluster.connect(), run) == fields(run, range(8))


def test_an_object_that_is_replaced_during_the_import_is_not_read(s3, shared_cluster):
    run, lake = Simulation("s003"), shared_cluster.connect("orca")
    s3.create_bucket(Bucket="changing")
    s3.put_object(Bucket="changing", Key="run.grib", Body=run.steps([0]))

    def replace(done, total):
        s3.put_object(Bucket="changing", Key="run.grib", Body=run.steps([1]))

    report = lake.import_archive("s3://changing", progress=replace)
    assert (report.fields, report.lacking, list(report.bad)) == (0, 2, ["s3://changing/run.grib"])


def test_only_a_public_bucket_needs_no_keys(s3, shared_cluster, run_cli, monkeypatch):
    run = Simulation("s004")
    s3.create_bucket(Bucket="public")
    s3.put_object(Bucket="public", Key="run.grib", Body=run.steps([0]))
    for name in KEYS:
        monkeypatch.delenv(name)
    command = "import", shared_cluster, "s3://public/run.grib", "--site", "orca"
    assert "AccessDenied" in run_cli(*command, check=False).stderr
    rule = {"Effect": "Allow", "Principal": "*", "Action": ["s3:ListBucket", "s3:GetObject"]}
    rule["Resource"] = ["arn:aws:s3:::public", "arn:aws:s3:::public/*"]
    policy = {"Version": "2012-10-17", "Statement": [rule]}
    s3.put_bucket_policy(Bucket="public", Policy=json.dumps(policy))
    run_cli(*command)
    run.check_readable(shared_cluster.connect(), [0])
