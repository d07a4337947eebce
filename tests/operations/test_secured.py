"""Two sites with TLS and etcd, as analysts, writers and operators meet them."""

import json
import socket
import ssl
import time

import pytest
from prometheus_client.parser import text_string_to_metric_families

from cubelake.config import save_config
from cubelake.gateway.http import events, operations, reads, writes
from cubelake.security import tokens
from tests.lake import BOX, Simulation, eventually, volume_files

KESTREL, ORCA = "kestrel-gateway-1", "orca-gateway-1"
RUN = Simulation("sec1")


@pytest.fixture(scope="module")
def lake(make_module_cluster):
    cluster = make_module_cluster(
        sites=("kestrel", "orca"), catalog="etcd", tls=True, settings={"sealing": False}
    )
    with cluster.connect() as admin:
        admin.ingest(RUN.steps(range(3)), site="orca")
    return cluster


def issue(ask, lake, subject, role="read", by="admin", **more):
    order = {"subject": subject, "role": role, **more}
    return ask(lake, KESTREL, "POST", "/v1/admin/tokens", order, by).json()["token"]


def logged(lake, name, request):
    lines = lake.processes.log(name).read_text().splitlines()
    return [json.loads(line) for line in lines if request in line]


def inner_ports(lake):
    """Every port but the gateways' HTTP ones."""
    for section in lake.config.processes():
        for field in section.__struct_fields__:
            if field.endswith("port") and not (field == "port" and "gateway" in section.name):
                yield section.host, getattr(section, field)


def reply_to(address, context):
    try:
        with socket.create_connection(address, timeout=20) as plain:
            line = context.wrap_socket(plain, server_hostname=address[0]) if context else plain
            with line:
                line.sendall(b"GET /version HTTP/1.1\r\nHost: lake\r\nConnection: close\r\n\r\n")
                return line.recv(4096)
    except (ssl.SSLError, ConnectionResetError, BrokenPipeError):
        return b""


def test_inner_ports_answer_only_the_federation(lake, make_cluster):
    other = make_cluster(tls=True, start=False).folder / "tls"
    anonymous, foreign, own = (
        ssl.create_default_context(cafile=lake.folder / "tls" / "ca.pem") for _ in range(3)
    )
    foreign.load_cert_chain(other / f"{KESTREL}.pem", other / f"{KESTREL}.key")
    own.load_cert_chain(*(lake.folder / "tls" / f"{KESTREL}.{end}" for end in ("pem", "key")))
    addresses = list(inner_ports(lake))
    assert len(addresses) == 2 * (1 + 3 + 3 * 3)
    for address in addresses:
        assert reply_to(address, anonymous) == reply_to(address, foreign) == b""
        assert b"200 OK" not in reply_to(address, None)
    member = lake.config.sites["orca"].members[0]
    assert b"etcdserver" in reply_to((member.host, member.port), own)


def test_every_route_but_health_needs_a_token(lake, ask):
    routes = {(r.method, r.path) for m in (events, operations, reads, writes) for r in m.routes}
    stranger = tokens.issue(tokens.new_secret(), "admin", "admin", lifetime=60)
    for method, path in routes - {("GET", "/v1/health")}:
        for token in (None, stranger):
            assert ask(lake, KESTREL, method, path, token=token).status == 401, path
    assert ask(lake, KESTREL, "GET", "/v1/health", token=None).json() == {"status": "ok"}


@pytest.mark.parametrize("role", ["gateway", "node", "catalog"])
def test_no_process_listens_beyond_loopback_without_tls(make_cluster, run_cli, role):
    cluster = make_cluster(catalog="etcd", start=False)
    config, name = cluster.config, f"kestrel-{role}-1"
    config.locate(name)[2].bind = "0.0.0.0"
    save_config(config, cluster.config_path)
    refused = run_cli("serve", cluster.config_path, name, check=False, timeout=60)
    assert refused.returncode == 1 and "without TLS" in refused.stderr


def test_roles_and_sites(lake, ask):
    reader, writer = issue(ask, lake, "ana"), issue(ask, lake, "model", "write", site="kestrel")
    field = Simulation("sec2").field(0)
    for gateway, token, status in ((KESTREL, reader, 403), (ORCA, writer, 403)):
        assert ask(lake, gateway, "POST", "/v1/ingest", field, token).status == status
        assert ask(lake, gateway, "POST", "/v1/expiry", {}, token).status == status
    assert ask(lake, KESTREL, "POST", "/v1/ingest", field, writer).status == 200
    for path in ("tokens", "revocations", "drain", "reload"):
        assert ask(lake, KESTREL, "POST", f"/v1/admin/{path}", {}, writer).status == 403
    for site in ("kestrel", "orca"):
        with lake.connect(site, token=reader) as analyst:
            RUN.check_readable(analyst, range(3))


def test_a_site_s_admin_has_no_say_over_others(lake, ask):
    local = issue(ask, lake, "kestrel-ops", "admin", site="kestrel")
    guest = issue(ask, lake, "guest", by=local)
    assert ask(lake, ORCA, "POST", "/v1/admin/reload", token=local).status == 403
    wider = {"subject": "me", "role": "admin"}
    assert ask(lake, KESTREL, "POST", "/v1/admin/tokens", wider, local).status == 403
    for subject in ("admin", "guest"):
        ask(lake, KESTREL, "POST", "/v1/admin/revocations", {"subject": subject}, local)
    assert ask(lake, ORCA, "GET", "/v1/sites").status == 200
    assert ask(lake, ORCA, "GET", "/v1/sites", token=guest).status == 401


def test_a_token_that_was_in_use_expires(lake, ask):
    token = issue(ask, lake, "visitor", lifetime="3s")
    ask(lake, ORCA, "GET", "/v1/sites", token=token)
    time.sleep(3.5)
    assert "expired" in ask(lake, ORCA, "GET", "/v1/sites", token=token).json()["message"]


def test_tokens_never_reach_a_log(lake, ask):
    token = issue(ask, lake, "careless")
    ask(lake, KESTREL, "GET", f"/v1/streams?token={token}", token=None)
    ask(lake, KESTREL, "GET", f"/{token}")
    ask(lake, KESTREL, "POST", "/v1/keys", {"request": {"site": token}}, token)
    ask(lake, KESTREL, "GET", f"/v1/events?stream=s&site={token}")
    pasted_badly = ask(lake, KESTREL, "GET", "/v1/sites", token=f"{token}\x01")
    assert pasted_badly.status == 400
    for name in lake.names():
        text = lake.processes.log(name).read_text().lower()
        for secret in (token, lake.token):
            assert not any(part[-30:].lower() in text for part in secret.split("."))
        assert lake.config.secret().decode() not in text


def test_a_request_can_be_followed_to_another_site_s_node(lake, ask):
    for node in ("orca-node-1", "orca-node-2", "orca-node-3"):
        for path in volume_files(lake, node):
            path.with_name(f"{path.name}.whole").write_bytes(path.read_bytes())
            with path.open("r+b") as file:
                file.write(bytes(path.stat().st_size))
    query = {"request": RUN.request(range(3), feature=BOX)}
    answer = ask(lake, KESTREL, "POST", "/v1/extract", query, issue(ask, lake, "ana"))
    for node in ("orca-node-1", "orca-node-2", "orca-node-3"):
        for path in volume_files(lake, node):
            path.write_bytes(path.with_name(f"{path.name}.whole").read_bytes())
    line = eventually(lambda: [e for e in logged(lake, KESTREL, answer.id) if "route" in e])[0]
    assert (line["subject"], line["status"], line["outcome"]) == ("ana", 409, "incomplete")
    assert logged(lake, ORCA, answer.id)[0]["message"] == "6 fields of a read are lost"
    assert "damaged" in logged(lake, "orca-node-2", answer.id)[-1]["message"]


def test_metrics(lake, ask):
    def scrape():
        text = ask(lake, ORCA, "GET", "/metrics").content.decode()
        samples = [s for family in text_string_to_metric_families(text) for s in family.samples]
        return {
            (s.name.removeprefix("cubelake_"), *sorted(s.labels.values())): s.value for s in samples
        }

    before, route = scrape(), "/v1/download"
    answer = ask(lake, ORCA, "POST", route, {"request": RUN.request(range(3))})
    ask(lake, ORCA, "POST", route, {"request": "date=never"})
    eventually(lambda: scrape()["request_seconds_count", route] == 2)
    after = scrape()
    assert after["requests_total", route, "200", "ok"] == 1
    assert after["requests_total", route, "400", "bad_request"] == 1
    assert len(answer.content) < after["sent_bytes_total", route] < len(answer.content) + 2000
    assert before["catalog_live_steps",] == 3 and before["link_up", "kestrel", KESTREL] == 1
    eventually(lambda: scrape().get(("node_written_bytes_total", "orca-node-1")))
    eventually(lambda: scrape()["catalog_member_healthy", "orca-catalog-2"] == 1)


@pytest.mark.parametrize(
    "body",
    [
        lambda: b'{"request": {"feature": [' + b"[]," * 4_000_000 + b"[]]}}",
        lambda: b'{"request": "{\\"feature\\": [' + b"[]," * 4_000_000 + b'[]]}"}',
        lambda: json.dumps({"request": {f"key{n}": 1 for n in range(100)}}),
        lambda: json.dumps({"request": {"levelist": list(range(200_000))}}),
    ],
)
def test_past_a_limit_the_refusal_states_it(lake, ask, body):
    refused = ask(lake, KESTREL, "POST", "/v1/keys", body())
    assert refused.status == 413 and "limit" in refused.json()["message"]


def test_a_body_that_is_too_long_is_refused_unread(lake, ask):
    for path, length in (("/v1/extract", 1 << 30), ("/v1/admin/tokens", 1 << 20)):
        refused = ask(lake, KESTREL, "POST", path, b"{", headers={"Content-Length": str(length)})
        assert refused.status == 413


@pytest.mark.parametrize("name", [ORCA, "orca-node-3", "orca-catalog-3"])
def test_health_of_each_role(lake, run_cli, name):
    assert "is healthy" in run_cli("health", lake.config_path, name, "--wait", "60").stdout
    lake.stop(name)
    assert run_cli("health", lake.config_path, name, check=False).returncode == 1
    if "catalog" in name:
        assert f"{name} (NOT READY" in run_cli("status", lake).stdout
    lake.start(name)
    run_cli("health", lake.config_path, name, "--wait", "60")


def test_a_revocation_reaches_a_site_that_was_cut_off(lake, ask, run_cli):
    token = issue(ask, lake, "leaver")
    lake.links.cut("kestrel", "orca")
    revoked = run_cli("token", "revoke", lake, "--subject", "leaver", "--site", "kestrel")
    assert "orca cannot be reached" in revoked.stderr
    assert ask(lake, KESTREL, "GET", "/v1/sites", token=token).status == 401
    lake.stop(KESTREL)  # what is still to be told must outlast the gateway that knew
    lake.links.heal("kestrel", "orca")
    lake.start(KESTREL)
    eventually(lambda: ask(lake, ORCA, "GET", "/v1/sites", token=token).status == 401)
    assert ask(lake, ORCA, "GET", "/v1/sites", token=issue(ask, lake, "leaver")).status == 200
