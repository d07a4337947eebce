from datetime import datetime

import pytest

from cubelake.errors import Forbidden, Unauthorized
from cubelake.grib.synthetic import climate_field


def test_federation_init_reports_what_it_made(run_cli, tmp_path):
    hosts = tmp_path / "hosts.yaml"
    hosts.write_text("sites: {orca: {gateways: [a.test], nodes: [a.test, b.test, c.test]}}")
    first, again = (run_cli("federation", "init", hosts, tmp_path / "out") for _ in range(2))
    assert "machines: 3, processes: 7, new certificates: 7" in first.stdout
    assert "orca keeps its catalog in etcd, so install etcd on" in first.stdout
    assert "new certificates: 0" in again.stdout


def test_a_writer_s_token_reads_everywhere_and_writes_at_home(shared_cluster, run_cli):
    issued = run_cli("token", "issue", shared_cluster, "model", "--role", "write", "--site", "orca")
    token = issued.stdout.strip()
    assert token not in issued.stderr
    field = climate_field("icon", "2t", datetime(2020, 1, 1), nside=2, keys={"expver": "tokn"})
    with shared_cluster.connect("lynx", token=token) as lake:
        assert lake.ingest(field, site="orca").fields == 1
        assert lake.download({"expver": "tokn"}) == field
        with pytest.raises(Forbidden):
            lake.ingest(field, site="lynx")
        with pytest.raises(Forbidden):
            lake.issue_token("model", "admin")


@pytest.mark.parametrize("by", ["id", "subject"])
def test_a_revoked_token_is_refused(shared_cluster, run_cli, by):
    subject = f"leaver-by-{by}"
    issued = run_cli("token", "issue", shared_cluster, subject)
    with shared_cluster.connect(token=issued.stdout) as lake:
        lake.ls()
        named = issued.stderr.split()[1] if by == "id" else subject
        slip = named[:-1] + ("1" if named.endswith("0") else "0")
        assert "spelling" in run_cli("token", "revoke", shared_cluster, f"--{by}", slip).stderr
        assert not run_cli("token", "revoke", shared_cluster, f"--{by}", named).stderr
        with pytest.raises(Unauthorized, match="revoked"):
            lake.ls()


def test_a_folder_s_token_is_not_used_in_place_of_another(shared_cluster, run_cli, monkeypatch):
    outsider = run_cli("token", "issue", shared_cluster, "outsider").stdout.strip()
    monkeypatch.setenv("CUBELAKE_TOKEN", outsider)
    assert "needs the admin role" in run_cli("token", "list", shared_cluster, check=False).stderr
    assert "needs the admin role" in run_cli("reload", shared_cluster, check=False).stdout
    run_cli("token", "list", shared_cluster, "--token", shared_cluster.token)
