"""One gateway's wrong clock neither spares a token nor spoils one."""

import pytest

from checks.promises.faults.clocks import Clocks
from cubelake.errors import Unauthorized, Unavailable
from cubelake.local.control import call_gateway
from tests.lake import eventually


@pytest.mark.parametrize("shift", [3 * 3600, -3 * 3600])
def test_a_subject_is_revoked_up_to_now_and_no_further(make_cluster, tmp_path, shift):
    cluster, clocks = make_cluster(gateways=2), Clocks(tmp_path / "clocks")
    right, wrong = cluster.config.sites["kestrel"].gateways
    environment = clocks.environment(wrong.name)
    clocks.shift(wrong.name, shift)
    cluster.kill(wrong.name)
    cluster.start(wrong.name, env=environment)

    def call(gateway, path, body=None, token=cluster.token):
        method = "POST" if body else "GET"
        return call_gateway(cluster.config, gateway, method, f"/v1/{path}", body, token=token)

    for issuer, revoker in [(wrong, right), (right, wrong), (wrong, wrong)] * 3:
        token = call(issuer, "admin/tokens", {"subject": "ana", "lifetime": "1h"})["token"]
        assert call(issuer, "sites", token=token)
        call(revoker, "admin/revocations", {"subject": "ana"})
        with pytest.raises(Unauthorized, match="revoked"):
            call(revoker, "sites", token=token)


def test_a_gateway_that_hears_no_other_clock_does_not_blame_the_token(make_cluster, tmp_path):
    cluster, clocks = make_cluster(), Clocks(tmp_path / "clocks")
    (gateway,) = cluster.config.sites["kestrel"].gateways
    token = cluster.connect().issue_token("ana", "read", lifetime="1h")["token"]
    environment = clocks.environment(gateway.name)
    clocks.shift(gateway.name, 3 * 3600)
    cluster.kill(*cluster.names())
    cluster.start(gateway.name, env=environment, wait=False)

    def knock():
        try:
            return call_gateway(cluster.config, gateway, "GET", "/v1/sites", token=token)
        except Unavailable as error:  # so that a client tries another gateway
            return str(error)

    eventually(lambda: "whether the token has expired" in knock())
    cluster.start(*cluster.names())
    eventually(lambda: not isinstance(knock(), str))
