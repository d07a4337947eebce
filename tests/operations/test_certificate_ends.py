"""No certificate ends without a warning, and one that has ended is named as the cause."""

import contextlib
import time
from datetime import timedelta

import cubelake
from cubelake.errors import Unauthorized
from cubelake.local.ports import is_listening
from cubelake.security import certificates
from tests.lake import eventually

NODE = "kestrel-node-3"
SOON = timedelta(days=10)


def reissue(cluster, monkeypatch, file, **lifetimes):
    """Replaces a file of the TLS folder, and whatever depends on it."""
    (cluster.folder / "tls" / file).unlink()
    for name, lifetime in lifetimes.items():
        monkeypatch.setattr(certificates, name, lifetime)
    certificates.issue_federation(cluster.config, cluster.folder / "tls")


def test_status_warns_of_a_node_s_certificate(make_cluster, monkeypatch, run_cli):
    cluster = make_cluster(tls=True, start=False)
    reissue(cluster, monkeypatch, f"{NODE}.pem", PROCESS_LIFETIME=SOON)
    assert "RENEW" in run_cli("status", cluster.up()).stdout


def test_status_warns_of_the_authority_s_end(make_cluster, monkeypatch, run_cli):
    cluster = make_cluster(tls=True, start=False)
    reissue(cluster, monkeypatch, "ca.pem", AUTHORITY_LIFETIME=SOON)
    assert "RENEW" in run_cli("status", cluster.up()).stdout


def test_status_and_health_name_an_expired_certificate(make_cluster, monkeypatch, run_cli):
    cluster = make_cluster(tls=True)
    cluster.stop(NODE)
    reissue(cluster, monkeypatch, f"{NODE}.pem", PROCESS_LIFETIME=timedelta(hours=-1))
    cluster.start(NODE)  # It waits until the gateway has tried the node many times.
    health = run_cli("health", cluster.config_path, NODE, check=False)
    assert "certificate" in health.stderr
    assert "certificate" in run_cli("status", cluster).stdout
    cluster.down()
    cluster.start(*cluster.names(), wait=False)
    lake = cubelake.connect(cluster, timeouts=cubelake.Timeouts(retry=0))

    def refusal():
        try:
            lake.ls()
        except cubelake.Unavailable as error:
            return str(error)
        return ""

    eventually(lambda: f"{NODE} runs, but" in refusal() and "empty folder" not in refusal())


def test_a_client_passes_over_a_gateway_whose_certificate_has_expired(make_cluster, monkeypatch):
    cluster, gateway = make_cluster(tls=True, gateways=2), "kestrel-gateway-2"
    cluster.stop(gateway)
    reissue(cluster, monkeypatch, f"{gateway}.pem", PROCESS_LIFETIME=timedelta(hours=-1))
    cluster.start(gateway, wait=False)
    port = cluster.config.locate(gateway).section.port
    eventually(lambda: is_listening(port) or not cluster.pid(gateway))
    lake, served = cluster.connect(), []
    for _ in range(4):
        with contextlib.suppress(Unauthorized):
            served.append(lake.status()["gateway"])
    assert served == ["kestrel-gateway-1"] * 4


def test_deploying_renews_the_authority_and_the_old_one_still_trusts_the_site(
    make_cluster, monkeypatch
):
    cluster = make_cluster(tls=True, start=False)
    reissue(cluster, monkeypatch, "ca.pem", AUTHORITY_LIFETIME=SOON)
    old = cluster.folder / "old.pem"
    old.write_bytes((cluster.folder / "tls" / "ca.pem").read_bytes())
    monkeypatch.undo()
    assert certificates.issue_federation(cluster.config, cluster.folder / "tls") == ["ca"]
    status = cubelake.connect(cluster.up().url(), token=cluster.token, ca=old).status()
    assert status["certificate_end"] > time.time() + 800 * 86400
