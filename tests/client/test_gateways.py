"""How the client treats gateways that refuse, fail or hang up, played by scripted servers."""

import json
import subprocess
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

import cubelake
from cubelake.client.net.connection import proxy_for
from cubelake.client.net.exchange import GatewayLate
from cubelake.protocol.answer import End, frame_head
from tests.client.answers import days, site_frames, variable

TOKEN = "a-very-secret-token"
FRAMES = b"".join(site_frames("orca", [(variable(), days(0), [[1, 2]])]))
WHOLE = FRAMES + frame_head(End(["orca"]))
BUSY = json.dumps({"error": "unavailable", "message": "no catalog"}).encode()


class Scripted(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def answer(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.before(self.path)
        if self.path in ("/v1/sites", "/v1/health"):
            status, body = 200, json.dumps({"site": "orca", "sites": self.server.sites}).encode()
        else:
            self.server.calls.append(
                (self.path, self.client_address, self.headers["Authorization"])
            )
            status, body = self.server.script.pop(0) if self.server.script else self.server.usual
        self.send_response(status)
        self.send_header("Content-Length", len(body))
        self.send_header("Retry-After", "7")
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_POST = do_PUT = answer

    def log_message(self, *_):
        pass


@pytest.fixture
def servers():
    started = [ThreadingHTTPServer(("127.0.0.1", 0), Scripted) for _ in range(3)]
    urls = [f"http://127.0.0.1:{server.server_port}" for server in started]
    for server, url in zip(started, urls, strict=True):
        server.url, server.sites = url, {"orca": urls[:2], "lynx": urls[2:]}
        server.script, server.calls, server.usual = [], [], (200, WHOLE)
        server.before = lambda path: None
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
    yield started
    for server in started:
        server.shutdown()
        server.server_close()


@pytest.fixture
def lake(servers):
    with cubelake.connect(servers[0].url, token=TOKEN, timeouts=cubelake.Timeouts(retry=0)) as lake:
        yield lake


def test_reads_spread_over_the_entry_site_on_kept_connections(servers, lake):
    for _ in range(6):
        lake.with_token("other").extract({})
    assert [len(server.calls) for server in servers] == [3, 3, 0]
    assert {call[1:] for call in servers[0].calls} == {(servers[0].calls[0][1], "Bearer other")}


@pytest.mark.parametrize("failure", [(503, BUSY), (502, b"<html>"), (200, FRAMES)])
def test_a_failed_or_cut_answer_is_asked_of_the_next_gateway(servers, lake, failure):
    servers[0].usual = servers[1].usual = failure
    assert len(lake.extract({})) == 1
    servers[2].usual = failure
    with pytest.raises(cubelake.Unavailable):
        lake.extract({})


@pytest.fixture
def patient(servers):
    """It would wait for a silent gateway for longer than the test may run."""
    timeouts = cubelake.Timeouts(connect=600, quiet=600, retry=0)
    with cubelake.connect(servers[0].url, token=TOKEN, timeouts=timeouts) as lake:
        yield lake


def test_a_read_leaves_a_silent_gateway_for_one_that_answers(servers, patient):
    resumed = threading.Event()
    servers[0].before = lambda path: resumed.wait()
    try:
        assert [len(patient.extract({})) for _ in range(2)] == [1, 1]
        assert [len(server.calls) for server in servers] == [0, 2, 0]
    finally:
        resumed.set()


def test_gateways_that_are_late_in_turn_do_not_drive_reads_from_their_site(servers, lake):
    """Another site may be cut off from this one, and would then call its fields unreachable."""
    asked = []

    def attempt(endpoint):
        asked.append(endpoint.url)
        if len(asked) <= 2:
            raise GatewayLate("another answered first")

    for _ in range(2):
        lake._gateways.call(attempt)
    assert len(asked) == 4 and servers[2].url not in asked


def test_a_read_leaves_a_site_with_one_gateway_late_and_the_other_failing(servers, lake):
    failures = {servers[0].url: GatewayLate("late"), servers[1].url: cubelake.Unavailable("no")}

    def attempt(endpoint):
        if failure := failures.get(endpoint.url):
            raise failure
        return endpoint.url

    assert [lake._gateways.call(attempt) for _ in range(3)] == [servers[2].url] * 3


def test_a_read_stays_with_a_busy_gateway_that_passes_its_health_checks(servers, patient):
    checks = threading.Semaphore(0)

    def answer_after_two_checks(path):
        checks.release() if path == "/v1/health" else [checks.acquire() for _ in range(2)]

    servers[0].before = answer_after_two_checks
    patient._gateways._turns = iter([0])
    assert len(patient.extract({})) == 1
    assert [len(server.calls) for server in servers] == [1, 0, 0]


def test_a_call_is_tried_again_until_a_gateway_recovers(servers):
    for server in servers:
        server.script = [(503, BUSY)] * 2
    assert len(cubelake.connect(servers[0].url, token=TOKEN).extract({})) == 1


def test_a_refusal_of_other_work_does_not_drive_reads_from_the_entry_site(servers, lake):
    servers[0].script, servers[1].script = [(503, BUSY)], [(503, BUSY)]
    with pytest.raises(cubelake.Unavailable):
        lake.drain("orca-node-1")
    lake.extract({})
    assert not servers[2].calls


def test_overload_is_raised_at_once_with_its_delay(servers, lake):
    servers[0].usual = servers[1].usual = 429, b'{"error": "overloaded", "message": "busy"}'
    with pytest.raises(cubelake.Overloaded) as refusal:
        lake.extract({})
    assert refusal.value.retry_after == 7
    assert sum(len(server.calls) for server in servers) == 1


def test_a_failed_download_leaves_the_old_file(servers, lake, tmp_path):
    for server in servers:
        server.usual = 200, WHOLE[:20]
    (tmp_path / "out.grib").write_bytes(b"old")
    with pytest.raises(cubelake.Unavailable):
        lake.download({}, tmp_path / "out.grib")
    assert [path.read_bytes() for path in tmp_path.iterdir()] == [b"old"]


def test_a_subscription_drops_repeats_and_refuses_gaps(servers):
    def batch(*sequences):
        events = [{"sequence": n, "key": {}, "stream": "s", "site": "lynx"} for n in sequences]
        return 200, json.dumps({"after": 0, "events": events}).encode()

    servers[0].usual = servers[1].usual = 503, BUSY
    servers[2].script = [batch(1, 2), (503, BUSY), batch(2, 3), batch(5)]
    events = cubelake.connect(servers[2].url, token=TOKEN).subscribe("s")
    assert [next(events).sequence for _ in range(3)] == [1, 2, 3]
    with pytest.raises(cubelake.CubelakeError, match="skip a step after 3"):
        next(events)


@pytest.mark.parametrize("cut_during", ["poll", "ack"])
def test_a_subscription_across_a_cut_link_does_not_drive_reads_from_the_entry_site(
    servers, lake, cut_during
):
    """Only the entry site's own gateways can still serve what it holds."""
    step = {"sequence": 1, "stream": "s", "site": "lynx"}
    events = 200, json.dumps({"after": 0, "events": [step | {"key": {}}]}).encode()
    moved = 200, json.dumps(step | {"name": "c"}).encode()
    subscription = lake.subscribe("s", site="lynx", cursor="c")
    if cut_during == "ack":
        servers[0].script = servers[1].script = [events]
        next(subscription)
    servers[0].script, servers[1].script = [(503, BUSY)], [(503, BUSY)]
    if cut_during == "ack":
        servers[2].script = [moved]
        subscription.ack(1)
    else:
        servers[2].script = [events]
        next(subscription)

    lake.extract({})
    assert [path for path, *_ in servers[2].calls if "extract" in path] == []


@pytest.mark.parametrize("route", ["GET /v1/events?site=lynx&stream=s", "PUT /v1/cursors"])
def test_a_bare_call_across_a_cut_link_does_not_drive_reads_from_the_entry_site(
    servers, lake, route
):
    servers[0].script, servers[1].script = [(503, BUSY)], [(503, BUSY)]
    servers[2].script = [(200, b"{}")]
    lake.call(*route.split())

    lake.extract({})
    assert [path for path, *_ in servers[2].calls if "extract" in path] == []


def test_the_token_comes_from_the_environment_and_is_never_shown(servers, monkeypatch):
    monkeypatch.setenv("CUBELAKE_TOKEN", TOKEN)
    lake = cubelake.connect(servers[0].url, site="lynx")
    lake.extract({})
    assert servers[2].calls[0][2] == f"Bearer {TOKEN}"
    assert TOKEN not in repr(lake) + repr(vars(lake))
    with pytest.raises(cubelake.Unauthorized) as refusal:
        cubelake.connect(servers[0].url, token=f"{TOKEN}\nmore")
    assert TOKEN not in str(refusal.value)


def test_wrong_addresses_and_sites_are_named(servers, tmp_path):
    with pytest.raises(cubelake.BadRequest, match="there are orca, lynx"):
        cubelake.connect(servers[0].url, site="ocra", token=TOKEN)
    with pytest.raises(cubelake.BadRequest, match="neither"):
        cubelake.connect(tmp_path)


def test_proxies_are_skipped_for_loopback(monkeypatch):
    monkeypatch.setenv("https_proxy", "http://proxy.invalid:3128")
    monkeypatch.setenv("no_proxy", "near.invalid")
    assert [proxy_for(host) for host in ("127.0.0.1", "localhost", "near.invalid")] == [None] * 3
    assert proxy_for("far.invalid").port == 3128


def test_importing_the_package_loads_no_heavy_library():
    check = "import sys, cubelake; assert not {'numpy', 'ssl'} & set(sys.modules)"
    check += "; cubelake.connect; assert not {'eccodes', 'pandas', 'scipy'} & set(sys.modules)"
    subprocess.run([sys.executable, "-c", check], check=True)
