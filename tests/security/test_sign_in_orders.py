"""An admin's orders about a sign-in take effect, or are refused. So does a user's `login`."""

import json
import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest

import cubelake
from cubelake.client.net import login
from cubelake.errors import CubelakeError, Unauthorized
from cubelake.protocol.access import SignIn
from tests.frontends.test_sign_in import log_in, tokens_of
from tests.provider import Provider


@pytest.fixture(scope="module")
def provider(tmp_path_factory):
    with Provider(tmp_path_factory.mktemp("provider")) as provider:
        yield provider


@pytest.fixture(scope="module")
def cluster(make_module_cluster, provider):
    cluster = make_module_cluster(sites=["orca"], nodes=1)
    provider.serve(cluster)
    return cluster


@pytest.fixture(autouse=True)
def no_sign_in_yet(monkeypatch, tmp_path):
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path))
    monkeypatch.delenv("CUBELAKE_TOKEN", raising=False)


def is_let_in(cluster, token=None):
    try:
        with cubelake.connect(cluster.url(), token=token) as lake:
            lake.ls()
    except Unauthorized:
        return False
    return True


def test_a_sign_in_that_is_revoked_by_its_listed_id_ends(cluster, provider, run_cli):
    log_in(cluster, provider, "ana")
    [listed] = tokens_of(cluster, "ana")
    issued = (admin := cluster.connect()).issue_token("ana", "read")["token"]
    assert not run_cli("token", "revoke", cluster, "--id", listed["id"]).stderr
    assert not is_let_in(cluster) and is_let_in(cluster, issued)
    admin.readmit("ana")
    time.sleep(1.2)  # The provider's times are whole seconds.
    assert is_let_in(cluster, provider.token("ana"))


def test_a_readmission_revives_no_token_of_a_sign_in_that_was_revoked_by_id(cluster, provider):
    assert is_let_in(cluster, stolen := provider.token("pia"))
    [listed] = tokens_of(cluster, "pia")
    (admin := cluster.connect()).revoke(id=listed["id"])
    admin.readmit("pia")
    assert not is_let_in(cluster, stolen)


def test_a_sites_admin_cannot_readmit_whom_another_sites_admin_revoked(make_cluster):
    cluster = make_cluster(sites=("kestrel", "orca"), nodes=1, copies=1)

    def admin_of(site):
        lake = cluster.connect(site)
        return lake.with_token(lake.issue_token(f"admin-of-{site}", "admin", site)["token"])

    here, there = admin_of("kestrel"), admin_of("orca")
    assert not here.revoke(subject="ida")["unreached"]
    with pytest.raises(cubelake.Forbidden, match="kestrel"):
        there.readmit("ida")


def test_a_sites_admin_cannot_readmit_whom_the_lakes_admin_revoked(cluster):
    admin = cluster.connect()
    local = admin.with_token(admin.issue_token("kim", "admin", "orca")["token"])
    admin.revoke(subject="zoe")
    with pytest.raises(cubelake.Forbidden, match="whole lake"):
        local.readmit("zoe")


def test_the_lakes_admin_readmits_a_user_whom_a_sites_admin_revoked(cluster, provider):
    admin = cluster.connect()
    local = admin.with_token(admin.issue_token("kim", "admin", "orca")["token"])
    local.revoke(subject="max")
    admin.readmit("max")
    time.sleep(1.2)  # The provider's times are whole seconds.
    assert is_let_in(cluster, provider.token("max"))


@pytest.mark.parametrize("trouble", [(503, "busy"), (429, {"error": "too_many_requests"})])
def test_the_wait_for_a_confirmation_outlasts_an_error_of_the_providers_proxy(trouble):
    prompt = {"device_code": "d", "user_code": "u", "verification_uri": "", "expires_in": 9}
    answers = [(200, prompt | {"interval": 0}), trouble, (200, {"access_token": "t"})]

    class Proxy(BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            status, value = answers.pop(0)
            self.send_response(status)
            self.end_headers()
            self.wfile.write(json.dumps(value).encode())

    with HTTPServer(("127.0.0.1", 0), Proxy) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url, failure = f"http://127.0.0.1:{server.server_port}", None
        try:
            login.sign_in("lake", None, SignIn(url, "cubelake", "", url, url, url), print)
        except CubelakeError as error:
            failure = error
        finally:
            server.shutdown()
    assert failure is None
