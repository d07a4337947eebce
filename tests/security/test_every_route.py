"""Every route, with every kind of token: who is let in, and that outsiders learn nothing private.

The lake has a private run, a half-published forecast, a mirror that is in trouble, and a site in
maintenance.
"""

from typing import NamedTuple
from unittest import mock

import pytest
import requests

from cubelake.frontends import attach
from cubelake.gateway.http.app import make_app
from cubelake.protocol.operations import MOVE_PATH, RESUME_PATH
from cubelake.security import tokens
from tests import gribs
from tests.lake import Simulation, eventually, plain_text
from tests.provider import Provider

PROJECT, STREAM, QUOTA = "windfarm", "dam-failure", 1237
PRIVATE, AT_CLOSED_SITE = Simulation("zq71"), Simulation("zq72")
FORECAST = {"class": "od", "stream": "oper", "type": "fc", "expver": "half"}
SHOWN_START, HIDDEN_START = 20200101, 20111213
SECRETS = [PROJECT, STREAM, "zq71", "zq72", "hidden-start", "20111213", "2011-12-13", f"{QUOTA:,}"]
SECRETS += ["msl", "Mean sea level", "climate-dt", "19900101", "1990-01-01"]
POINT = {"type": "timeseries", "points": [[50, 10]]}
SELECTORS = [STREAM, {"expver": "zq71"}, {"expver": "zq72"}, {"model": "icon"}, FORECAST]
KEYS = [{"param": "all", "date": "all"} | one for one in ({"source": STREAM}, *SELECTORS[1:])]
KEYS += [{"param": 167}, {"expver": "half"}]  # These are ambiguous to a member.
ROLES = {
    "missing": None,
    "forged": None,
    "expired": None,
    "revoked": None,
    "reader": "read",
    "signed in": "read",
    "for a view": "read",
    "writer elsewhere": "read",
    "admin elsewhere": "read",
    "writer": "write",
    "of another project": "write",
    "site's admin": "admin",
}


class Route(NamedTuple):
    role: str | None  # that it needs. No token has the role `secret`.
    calls: tuple | list = ({},)  # as `requests` takes them, with a `path` if the route is a pattern
    acts: bool = False  # whether it rightly changes the lake for the site's admin


def bodies(member, values, **more):
    return [{"json": {member: one, **more}} for one in values]


def queries(member, values, **more):
    return [{"params": {member: one, **more}} for one in values]


def paths(pattern, **call):
    return [{"path": pattern.format(one), **call} for one in (STREAM, "hidden-start", "shown")]


def for_admins(**body):
    return Route("admin", [{"json": body}], acts=True)


CUTS = [one | {"feature": POINT} for one in KEYS]
UPLOADS = [
    {"data": run.steps([0, 5]), "params": terms}
    for run in (Simulation("zq71", seed=1), AT_CLOSED_SITE)
    for terms in ({}, {"dry_run": "true"}, {"attempt": 9}, {"replace": "true"}, {"project": "-"})
]
OPEN = ["/", "/api/v1/test", "/edr", "/edr/", "/edr/api", "/edr/conformance", "/openapi.json"]
OPEN += ["/v1/health", "/v1/sign-in", "/stac", "/stac/", "/stac/conformance"]
WITH_EXAMPLES = ["GET /openapi.json"]  # The same for every lake, and it names common keys.
WITH_QUOTAS = ["GET /v1/status", "GET /metrics"]  # which the site's admin sets
LISTS = ["/api/v1/collections", "/api/v1/requests", "/edr/collections", "/metrics", "/v1/sites"]
LISTS += ["/v1/status", "/v1/streams", "/v1/usage", "/stac/collections", "/intake.json"]
ROUTES = {
    **{f"GET {path}": Route(None) for path in OPEN},
    **{f"GET {path}": Route("read") for path in LISTS},
    "GET /static/{name}": Route(None, [{"path": "/static/dom.js"}]),
    "GET /api/v1/downloads/{id}.{suffix}": Route(None, [{"path": "/api/v1/downloads/0.grib"}]),
    "GET /api/v1/requests/{name}": Route("read", paths("/api/v1/requests/{}")),
    "DELETE /api/v1/requests/{name}": Route("read", [{"path": "/api/v1/requests/all"}]),
    "POST /api/v1/requests/{name}": Route(
        "read", paths("/api/v1/requests/{}", json={"verb": "retrieve", "request": KEYS[1]})
    ),
    "GET /edr/collections/{id}": Route("read", paths("/edr/collections/{}")),
    "GET /edr/collections/{id}/{kind}": Route(
        "read", paths("/edr/collections/{}/position", params={"coords": "POINT(10 50)"})
    ),
    "GET /stac/collections/{id}": Route("read", paths("/stac/collections/{}")),
    "GET /v1/simulations": Route(
        "read", [{}, *queries("name", [STREAM, "shown"]), *queries("search", ["icon", "half"])]
    ),
    "GET /v1/mirrors": Route("read", queries("site", ["orca", "lynx"])),
    "GET /v1/events": Route("read", queries("stream", [STREAM, "shown"], wait=0)),
    "POST /v1/events": Route("read", bodies("selector", KEYS, wait=0)),
    "PUT /v1/cursors": Route("read", bodies("stream", [STREAM], name="mine", sequence=1)),
    "DELETE /v1/cursors": Route("read", queries("stream", [STREAM], name="mine")),
    "POST /v1/extract": Route(
        "read", bodies("request", CUTS) + bodies("request", CUTS, partial=True)
    ),
    "POST /v1/download": Route(
        "read", bodies("request", KEYS) + bodies("request", KEYS, partial=True)
    ),
    "POST /v1/zarr": Route("read", bodies("query", [{"request": one} for one in KEYS])),
    "GET /v1/zarr/{ticket}/{key}": Route("secret", [{"path": "/v1/zarr/guessed/.zmetadata"}]),
    "POST /v1/keys": Route("read", bodies("request", KEYS)),
    "POST /v1/cost": Route("read", bodies("request", CUTS)),
    "POST /v1/place": Route("read", bodies("feature", [{"type": "Point", "coordinates": [2, 48]}])),
    "POST /v1/stations": Route("read", bodies("csv", ["name,lat,lon\nParis,48.86,2.35"])),
    "POST /v1/read-token": Route("read"),
    "POST /v1/ingest": Route("write", UPLOADS),
    "POST /v1/ingest/permits": Route("write", [{"data": PRIVATE.field(0), "params": {"bytes": 9}}]),
    "POST /v1/ingest/areas": Route("write", bodies("gridspec", ["any"], areas=[1.0])),
    "GET /v1/missing": Route("read", queries("id", ["0"])),
    "POST /v1/restarts": Route("write", bodies("selector", SELECTORS, attempt=9)),
    "POST /v1/expiry": Route("write", bodies("stream", SELECTORS, expires="9y")),
    "POST /v1/withdrawals": Route("write", bodies("selector", SELECTORS, reason="none")),
    "POST /v1/reinstatements": Route("write", bodies("selector", SELECTORS)),
    "POST /v1/schedules": Route("write", bodies("simulation", SELECTORS, schedule="irregular")),
    "POST /v1/descriptions": Route(
        "write", bodies("simulation", SELECTORS, credits={"title": "x"})
    ),
    "POST /v1/publications": Route("write", bodies("simulation", SELECTORS)),
    "POST /v1/copies": Route("write", bodies("selector", SELECTORS)),
    "POST /v1/releases": Route("write", bodies("selector", [k | {"site": "orca"} for k in KEYS])),
    "POST /v1/mirrors": Route("write", bodies("selector", [FORECAST])),
    "DELETE /v1/mirrors": Route("write", [{"path": "/v1/mirrors?id={mirror}"}], acts=True),
    "GET /v1/admin/tokens": Route("admin"),
    "POST /v1/admin/tokens": Route("admin", bodies("projects", [[PROJECT]], subject="friend")),
    "POST /v1/admin/revocations": Route("admin", bodies("subject", ["member at kestrel"])),
    "POST /v1/admin/readmissions": for_admins(subject="ana"),
    "POST /v1/admin/accept-clocks": for_admins(),
    "POST /v1/admin/drain": for_admins(node="orca-node-1"),
    "POST /v1/admin/maintenance": for_admins(),
    "POST /v1/admin/reload": for_admins(),
    "POST /v1/admin/seal": for_admins(),
    "PUT /v1/admin/quotas": for_admins(project=PROJECT, bytes=0),
    f"POST {MOVE_PATH}": Route("secret", [{"json": {}}]),
    f"POST {RESUME_PATH}": Route("secret", [{"json": {}}, {"json": {"turn": 1}}]),
}


def fill(cluster):
    """Returns the mirror's id."""

    def member_at(site):
        admin = cluster.connect(site)
        issued = admin.issue_token(f"member at {site}", "write", site, projects=[PROJECT])
        return admin.with_token(issued["token"])

    orca, kestrel, lynx = map(member_at, ("orca", "kestrel", "lynx"))
    eventually(
        lambda: all(link["up"] for at in (orca, kestrel, lynx) for link in at.status()["links"])
    )
    orca.ingest(PRIVATE.steps([0, 1]), project=PROJECT, stream=STREAM)
    lynx.ingest(AT_CLOSED_SITE.steps([0, 1]), project=PROJECT)
    for date, name in (SHOWN_START, "shown"), (HIDDEN_START, "hidden-start"):
        kestrel.ingest(
            gribs.message({"dataDate": date}), set=FORECAST, project=PROJECT, stream=name
        )
    kestrel.publish("shown")
    for name in STREAM, "shown", "hidden-start":
        orca.download({"source": name, "param": "all", "date": "all"})
    mirror = orca.mirror("shown", "orca")
    eventually(lambda: orca.mirrors("orca")[0].simulations)  # Only then do outsiders see it.
    cluster.connect("orca").set_quota(PROJECT, QUOTA, "orca")
    kestrel.ingest(
        gribs.message({"dataDate": SHOWN_START, "step": 6}), set=FORECAST, stream="shown"
    )
    lynx.mirror(STREAM, "lynx")
    eventually(lambda: "quota" in (orca.mirrors("orca")[0].trouble or ""))
    eventually(lambda: lynx.mirrors("lynx")[0].caught_up)
    cluster.connect("lynx").maintenance("lynx")
    return mirror.id


def outsiders_tokens(cluster, provider):
    admin = cluster.connect("orca")

    def issued(subject, *terms, **more):
        return {subject: admin.issue_token(subject, *terms, **more)["token"]}

    found = {
        "missing": None,
        "forged": tokens.issue(tokens.new_secret(), "admin", "admin", lifetime=600),
        "expired": tokens.issue(cluster.config.secret(), "admin", "admin", lifetime=1, now=0),
        "signed in": provider.token("pia"),
        **issued("revoked", "admin"),
        **issued("reader", "read"),
        **issued("writer elsewhere", "write", "kestrel"),
        **issued("admin elsewhere", "admin", "kestrel"),
        **issued("writer", "write", "orca"),
        **issued("of another project", "write", "orca", projects=["p2"]),
        **issued("site's admin", "admin", "orca"),
    }
    admin.revoke(subject="revoked")
    for_a_view = admin.with_token(found["writer"]).call("POST", "/v1/read-token")
    return found | {"for a view": for_a_view["token"]}


class Outsiders:
    def __init__(self, cluster, provider):
        self.admin, self._url, self._mirror = cluster.connect("orca"), cluster.url(), fill(cluster)
        self.tokens, self._provider = outsiders_tokens(cluster, provider), provider
        reader = self.admin.with_token(self.tokens["reader"])
        eventually(lambda: "shown" in str(reader.call("GET", "/v1/streams")))

    def sign_in_again(self):
        self.tokens["signed in"] = self._provider.token("pia")

    def ask(self, token, name, call):
        (method, path), options = name.split(), dict(call)
        url = self._url + options.pop("path", path).format(mirror=self._mirror)
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        with requests.Session() as session:
            session.trust_env = False
            return session.request(method, url, headers=headers, timeout=60, **options)

    def state_of_the_lake(self):
        admin, status = self.admin, self.admin.status()
        return {
            "streams": [one["streams"] for one in admin.call("GET", "/v1/streams")["sites"]],
            "runs": admin.call("GET", "/v1/simulations")["simulations"],
            "mirrors": [one.id for one in admin.mirrors("orca")],
            "tokens": [one for one in admin.tokens()["tokens"] if not one["signed_in"]],
            "projects": status["projects"],
            "sites": admin.call("GET", "/v1/sites"),
        }


@pytest.fixture(scope="module")
def outsiders(make_module_cluster, tmp_path_factory):
    shape = {"sites": ["orca", "kestrel", "lynx"], "nodes": 1, "copies": 1}
    cluster = make_module_cluster(**shape, settings={"silence": 10, "site_deadline": 30})
    with Provider(tmp_path_factory.mktemp("provider")) as provider:
        provider.serve(cluster)
        yield Outsiders(cluster, provider)


def secrets_in(answer, call):
    """Those that the caller has not sent itself."""
    text = plain_text(answer.content)
    return [one for one in SECRETS if one in text and one not in str(call)]


def has_role(role, needed):
    order = [None, *tokens.ROLES, "secret"]
    return order.index(role) >= order.index(needed)


def test_every_route_is_listed():
    with mock.patch.multiple(attach, Converter=mock.DEFAULT, Jobs=mock.DEFAULT):
        attach.attach_frontends(app := make_app(mock.MagicMock()))
    served = [one for one in app.router.routes() if one.method != "HEAD"]
    assert {f"{one.method} {one.resource.canonical}" for one in served} == ROUTES.keys()


def test_an_insider_is_told_each_secret_by_the_same_calls(outsiders):
    token = outsiders.admin.call("POST", "/v1/read-token")["token"]
    calls = [(name, one) for name, own in ROUTES.items() if own.role == "read" for one in own.calls]
    told = {one for call in calls for one in secrets_in(outsiders.ask(token, *call), call)}
    assert told == set(SECRETS)


@pytest.mark.parametrize("name", ROUTES)
def test_an_outsider_learns_nothing_private_and_changes_nothing(outsiders, name):
    route, before = ROUTES[name], outsiders.state_of_the_lake()
    for kind, role in ROLES.items():
        is_let_in = has_role(role, route.role)
        if role == "admin" and route.acts:
            continue
        if kind == "signed in":
            outsiders.sign_in_again()
        for call in route.calls if is_let_in else route.calls[:1]:
            answer = outsiders.ask(outsiders.tokens[kind], name, call)
            said = f"{kind}: {answer.status_code} {answer.content[:1000]}"
            may_know = {PROJECT} if role == "admin" and name in WITH_QUOTAS else set()
            assert name in WITH_EXAMPLES or {*secrets_in(answer, call)} <= may_know, said
            if is_let_in:
                assert answer.status_code not in (401, 500), said
            else:
                assert answer.status_code == (403 if role and route.role != "secret" else 401), said
        assert outsiders.state_of_the_lake() == before, kind
