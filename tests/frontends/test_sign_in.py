"""Signing in through a real OIDC provider, at every interface."""

import itertools
import json
import pickle
import re
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import jwt
import pytest
from playwright.sync_api import expect

import cubelake
from cubelake.client.net.login import Login, login_path
from cubelake.config import save_config
from cubelake.errors import Forbidden, Unauthorized
from tests.frontends.browser import browser, card, visiting  # noqa: F401
from tests.frontends.conftest import PATIENT, SHAPE, Http
from tests.lake import Simulation, eventually
from tests.provider import PASSWORD, Provider, claims_of, new_key, outlive, sign

OPEN, PRIVATE = Simulation("open"), Simulation("priv")
POINT = {"type": "timeseries", "points": [[48.86, 2.35]], "time_axis": "date"}
ROUTES = [
    ("GET", "/v1/sites"),
    ("GET", "/v1/simulations"),
    ("GET", "/v1/events?stream=open-run"),
    ("GET", "/metrics"),
    ("GET", "/api/v1/collections"),
    ("GET", "/edr/collections"),
    ("POST", "/v1/extract?format=csv"),
]
SHORT = 4  # seconds that a token lasts, where a test must outlive it


@pytest.fixture(scope="module")
def provider(tmp_path_factory):
    with Provider(tmp_path_factory.mktemp("provider")) as provider:
        yield provider


@pytest.fixture(scope="module")
def cluster(make_module_cluster, provider):
    """The data is at Orca, and readers enter by Kestrel."""
    cluster = make_module_cluster(**SHAPE, gateways=2, settings=PATIENT)
    provider.serve(cluster)
    cluster.connect("orca").ingest(OPEN.steps([0]), stream="open-run")
    writer = cluster.connect("orca", token=provider.token("max"))
    writer.ingest(PRIVATE.steps([0]), stream="secret-run", project="p1")
    return cluster


@pytest.fixture(autouse=True)
def no_sign_in_yet(monkeypatch, tmp_path):
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path))
    monkeypatch.delenv("CUBELAKE_TOKEN", raising=False)


@pytest.fixture
def short_tokens(provider):
    provider.change(lifetime=SHORT)
    yield
    provider.change(lifetime=3600)


def log_in(cluster, provider, user):
    command = [sys.executable, "-m", "cubelake", "login", cluster.url()]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    with subprocess.Popen(command, **pipes) as login:
        try:
            provider.confirm(user, re.search(r"open (\S+)", login.stdout.readline())[1])
            return login.stdout.read()
        finally:
            login.kill()


def saved(cluster):
    return Login.find(login_path(cluster.url())).saved


def statuses(cluster, token):
    body = {"request": OPEN.request([0], feature=POINT)}
    with Http(cluster, token) as http:
        return {
            http.request(method, path, json=body if method == "POST" else None).status_code
            for method, path in ROUTES
        }


def test_a_token_opens_every_interface_and_the_lakes_own_still_do(cluster, provider):
    assert statuses(cluster, provider.token("ana")) == {200}
    assert statuses(cluster, cluster.token) == {200}


def test_a_user_of_many_groups_gets_in(cluster, provider):
    groups = {"groups": [f"/centre/department/group-{number}" for number in range(1400)]}
    token = sign(claims_of(provider.token("ana")) | groups, provider.keys[0])
    assert len(token) > 55_000 and statuses(cluster, token) == {200}
    OPEN.check_readable(cluster.connect(token=token), [0])


def test_expired_foreign_unsigned_and_misdirected_tokens_open_nothing(cluster, provider):
    good, key = claims_of(provider.token("ada")), provider.keys[0]
    refused = {
        "expired": sign(good | {"exp": good["iat"] - 30}, key),
        "of another issuer": sign(good | {"iss": f"{provider.url}/other"}, key),
        "unsigned": jwt.encode(good, None, "none"),
        "with the public key as a secret": jwt.encode(good, jwt.Key.from_secret(key["n"])),
        "for another audience": provider.token("ada", scope="mail"),
        "by another key of the same name": sign(good, new_key(key["kid"])),
    }
    assert statuses(cluster, sign(good, key)) == {200}
    assert {why: statuses(cluster, token) for why, token in refused.items()} == {
        why: {401} for why in refused
    }
    assert statuses(cluster, provider.token("guest")) == {403}


def test_claims_decide_who_may_write_and_where(cluster, provider):
    for user, site in (("ana", "orca"), ("max", "kestrel")):
        with pytest.raises(Forbidden):
            cluster.connect(site, token=provider.token(user)).ingest(OPEN.steps([5]))
    with pytest.raises(Forbidden):
        cluster.connect("orca", token=provider.token("max")).tokens()
    assert cluster.connect(token=provider.token("ada")).issue_token("robot", "read")["token"]


def sightings(cluster, token, tmp_path):
    """Whether each interface shows the private run."""
    from polytope.api import Client

    request = PRIVATE.request([0], ["2t"], feature=POINT)
    with Http(cluster, token) as http:
        seen = [
            "secret-run" in http.get("/v1/simulations").text,
            "secret-run" in http.get("/v1/streams").text,
            "priv" in http.get("/edr/collections").text,
            http.post("/v1/extract?format=csv", json={"request": request}).ok,
            bool(http.get("/v1/events?stream=secret-run").json()["events"]),
        ]
    client = Client(tmp_path, address=cluster.url(), insecure=True, user_key=token, quiet=True)
    try:
        client.retrieve("cubelake", request, str(tmp_path / "answer"))
    except Exception as error:
        assert "expver" in str(error)
        return [*seen, False]
    return [*seen, True]


def test_a_project_at_another_site_shows_to_its_members_alone(cluster, provider, tmp_path):
    PRIVATE.check_readable(cluster.connect(token=provider.token("pia")), [0])
    assert sightings(cluster, provider.token("pia"), tmp_path) == [True] * 6
    assert sightings(cluster, provider.token("ana"), tmp_path) == [False] * 6


def test_later_commands_use_a_login_until_logout(cluster, provider, run_cli):
    url = cluster.url()
    assert "Signed in to kestrel, orca" in log_in(cluster, provider, "pia")
    assert login_path(url).stat().st_mode & 0o077 == 0
    assert "secret-run" in run_cli("ls", url).stdout
    assert "secret-run" not in run_cli("ls", url, "--token", provider.token("ana")).stdout
    assert statuses(cluster, run_cli("token", "print", url).stdout.strip()) == {200}
    run_cli("logout", url)
    assert "cubelake login" in run_cli("ls", url, check=False).stderr


def test_login_tells_someone_without_a_role(cluster, provider):
    assert "has no role in this lake" in log_in(cluster, provider, "guest")


def test_a_subscriber_outlives_its_token(cluster, provider, short_tokens):
    run, writer = Simulation("subs"), cluster.connect("orca")
    writer.ingest(run.steps([0]), stream="growing")
    log_in(cluster, provider, "ana")
    events = iter(cubelake.connect(cluster.url()).subscribe("growing"))
    told = [next(events)]
    token = saved(cluster).token
    with Http(cluster, token) as http, ThreadPoolExecutor() as threads:
        sse = {"headers": {"Accept": "text/event-stream"}, "stream": True}
        stream = http.get("/v1/events?stream=growing", **sse)
        later = threads.submit(list, itertools.islice(events, 2))
        outlive(token)
        writer.ingest(run.steps([1, 2]), stream="growing")
        told += later.result()
        # A stream that cannot renew ends, and says why.
        assert "has expired" in stream.text.partition("event: error")[2]
    assert [event.sequence for event in told] == [1, 2, 3]


def test_many_clients_share_a_refresh_token_that_works_once(cluster, provider, short_tokens):
    log_in(cluster, provider, "ana")
    lakes = [cubelake.connect(cluster.url()) for _ in range(6)]
    lakes.append(pickle.loads(pickle.dumps(lakes[0])))
    for _ in range(2):
        outlive(saved(cluster).token)
        with ThreadPoolExecutor(len(lakes)) as threads:
            list(threads.map(lambda lake: OPEN.check_readable(lake, [0]), lakes))


def test_keys_rotate_without_a_restart(cluster, provider):
    log_in(cluster, provider, "ana")
    lake, old = cubelake.connect(cluster.url()), provider.token("ana")
    provider.change(keys=[new_key("second"), *provider.keys])
    assert statuses(cluster, provider.token("ana")) == statuses(cluster, old) == {200}
    provider.change(keys=[new_key("third")])
    assert statuses(cluster, provider.token("ana")) == {200}
    with Http(cluster, old) as http:
        assert http.get("/v1/sites").status_code == 401
    for _ in range(2):  # at each gateway
        OPEN.check_readable(lake, [0])
    assert jwt.get_unverified_header(saved(cluster).token)["kid"] == "third"


def test_a_dead_provider_stops_no_valid_token_and_lets_no_other_in(cluster, provider):
    log_in(cluster, provider, "ana")
    unseen, gateways = provider.token("pia"), cluster.names("kestrel", "gateway")
    for url in cluster.config.urls()["kestrel"]:  # Each gateway has met the provider's latest key.
        cubelake.connect(url, token=provider.token("ana"))
    lake = cubelake.connect(cluster.url())
    forged = sign(claims_of(unseen), new_key("forged"))
    path = login_path(cluster.url())
    with provider.down():
        cluster.kill(*gateways)
        cluster.start(*gateways)
        OPEN.check_readable(lake, [0])
        assert statuses(cluster, unseen) == {200}
        with Http(cluster, forged) as http:
            assert "cannot read the keys" in http.get("/v1/sites").json()["message"]
        path.write_text(json.dumps(json.loads(path.read_text()) | {"renew_at": 0}))
        OPEN.check_readable(cubelake.connect(cluster.url()), [0])
        eventually(lambda: saved(cluster).renew_at)
        path.write_text(json.dumps(json.loads(path.read_text()) | {"expires": 0}))
        with pytest.raises(Unauthorized, match="no answer came from the provider"):
            cubelake.connect(cluster.url())
    OPEN.check_readable(cubelake.connect(cluster.url()), [0])


def test_no_request_waits_behind_a_provider_that_hangs(cluster, provider):
    token = provider.token("ana")
    assert statuses(cluster, token) == {200}
    forged = sign(claims_of(token), new_key("forged"))
    provider.process.send_signal(signal.SIGSTOP)
    try:
        with ThreadPoolExecutor() as threads, Http(cluster, forged) as http:
            waiting = threads.submit(http.get, "/v1/sites")
            answered = 0
            while not waiting.done():
                with Http(cluster, token) as other:
                    answered += other.get("/v1/sites").ok
                time.sleep(0.05)
        assert waiting.result().status_code == 503
        assert answered > 2
    finally:
        provider.process.send_signal(signal.SIGCONT)


def test_a_revoked_subject_stays_out_everywhere_until_readmitted(cluster, provider, run_cli):
    provider.add_user("eve", "analysts")
    log_in(cluster, provider, "eve")
    lake, before = cubelake.connect(cluster.url()), provider.token("eve")
    for _ in range(2):
        run_cli("token", "revoke", cluster, "--subject", "eve")
        time.sleep(1.2)  # The provider's times are whole seconds.
        with pytest.raises(Unauthorized, match="revoked"):
            lake.ls()  # although it renews its token
        with pytest.raises(Unauthorized, match="revoked"):
            cubelake.connect(cluster.url("orca"), token=provider.token("eve"))
        assert re.search(r"eve .*sign-in.* revoked", run_cli("token", "list", cluster).stdout)
        run_cli("token", "readmit", cluster, "eve")
        eventually(lambda: statuses(cluster, provider.token("eve")) == {200})
        assert statuses(cluster, before) == {401}


def tokens_of(cluster, subject, token=None):
    listed = cluster.connect(token=token).tokens()["tokens"]
    return [each for each in listed if each["subject"] == subject]


def test_an_admin_lists_every_sites_tokens_and_sign_ins(cluster, provider):
    provider.add_user("lea", "p1")
    for url in cluster.config.urls()["orca"]:
        cubelake.connect(url, token=provider.token("lea"))
    orca = cluster.connect("orca")
    issued = [orca.issue_token("bot", "write", site, projects=["p1"]) for site in SHAPE["sites"]]
    orca.revoke(id=issued[1]["id"])
    [lea] = tokens_of(cluster, "lea")
    assert (lea["signed_in"], lea["role"], lea["projects"]) == (True, "read", ["p1"])
    assert [(t["id"], t["revoked"]) for t in tokens_of(cluster, "bot")] == [
        (issued[0]["id"], False),
        (issued[1]["id"], True),
    ]
    local_admin = orca.issue_token("kim", "admin", "kestrel")["token"]
    assert [(t["site"], t["projects"]) for t in tokens_of(cluster, "bot", local_admin)] == [
        ("kestrel", [])
    ]
    assert tokens_of(cluster, "lea", local_admin) == []

    silent = cluster.names("orca", "gateway")
    cluster.kill(silent[0])
    assert cluster.connect().tokens()["unreached"] == silent[:1]
    cluster.kill(silent[1])
    assert cluster.connect().tokens()["unreached"] == ["orca"]
    cluster.start(*silent)
    assert len(tokens_of(cluster, "bot")) == 2


def sign_in_at(page, user):
    page.get_by_role("button", name="Continue with 127.0.0.1").click()
    page.locator("#username").fill(user)
    page.locator("#password").fill(PASSWORD)
    page.locator("#password").press("Enter")
    page.get_by_role("button", name="Continue").click()


def token_in(page):
    return page.evaluate("sessionStorage.getItem('cubelake-token')")


def test_the_page_signs_in_renews_and_signs_out(browser, cluster, provider, short_tokens):  # noqa: F811
    provider.change(lifetime=20)  # A token must outlast a page's load on a busy machine.
    link = f"{cluster.url()}/#param=msl"
    with visiting(browser, link, provider=provider.url) as page:
        sign_in_at(page, "pia")
        expect(card(page, "priv")).to_be_visible()
        assert page.url.startswith(f"{cluster.url()}/#") and "param=msl" in page.url
        for _ in range(2):
            outlive(token_in(page))
            page.reload()
            expect(card(page, "priv")).to_be_visible()
        page.get_by_role("button", name="Sign out").click()
        expect(page.get_by_role("button", name="Continue with")).to_be_visible()
        assert page.evaluate("sessionStorage.length") == 0


def test_the_page_goes_on_without_the_provider_and_shows_no_other_project(
    browser,  # noqa: F811
    cluster,
    provider,
):
    with visiting(browser, cluster.url(), provider=provider.url) as page:
        sign_in_at(page, "ana")
        expect(card(page, "open")).to_be_visible()
        with provider.down():
            page.reload()
            expect(card(page, "open")).to_be_visible()
        expect(card(page, "priv")).to_have_count(0)


def test_the_page_tells_someone_without_a_role(browser, cluster, provider):  # noqa: F811
    with visiting(browser, cluster.url(), provider=provider.url) as page:
        sign_in_at(page, "guest")
        expect(page.locator("#sign-in-error")).to_contain_text("has no role in this lake")


def test_the_page_takes_no_code_that_it_did_not_ask_for(browser, cluster, provider):  # noqa: F811
    with visiting(browser, cluster.url(), provider=provider.url) as page:
        page.get_by_role("button", name="Continue with").click()
        expect(page.locator("#username")).to_be_visible()
        page.goto(f"{cluster.url()}/?code=abc&state=another")
        expect(page.locator("#sign-in-error")).to_contain_text("state")
        assert token_in(page) is None


def test_a_result_cannot_be_fetched_once_its_grant_has_gone(cluster, provider):
    order = {"verb": "retrieve", "request": PRIVATE.request([0], feature=POINT)}
    before, after = cluster.config, cluster.config
    for grant in after.sign_in.grants:
        grant.projects = []
    with Http(cluster, provider.token("max")) as http:
        job = http.request("POST", "/api/v1/requests/cubelake", json=order).headers["Location"]
        job = job[job.index("/api/") :]

        def poll():
            return http.request("GET", job, allow_redirects=False).headers["Location"]

        link = eventually(lambda: poll().partition("../")[2])
        assert http.request("GET", f"/api/v1/{link}").status_code == 200
        try:
            save_config(after, cluster.config_path)
            cluster.reload()
            assert http.request("GET", f"/api/v1/{link}").status_code in (400, 404)
        finally:
            save_config(before, cluster.config_path)
            cluster.reload()
