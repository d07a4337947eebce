"""The description against the routes, and against what a real gateway answers."""

import asyncio

import hypothesis
import pytest
import schemathesis
from schemathesis.checks import not_a_server_error
from schemathesis.specs.openapi import checks

from cubelake.frontends.attach import attach_frontends
from cubelake.frontends.openapi.document import document
from cubelake.gateway.assembly import Gateway
from cubelake.gateway.http.app import make_app
from tests.frontends.holdings import CLIMATE, DAYS, PARIS, climate
from tests.properties import seeded

DESCRIBED = [(method.upper(), path) for path, own in document()["paths"].items() for method in own]
CHECKS = [
    not_a_server_error,
    checks.status_code_conformance,
    checks.content_type_conformance,
    checks.response_schema_conformance,
]


@pytest.fixture(scope="module")
def schema(cluster):
    return schemathesis.openapi.from_url(f"{cluster.url()}/openapi.json")


@pytest.fixture
def headers(cluster):
    return {"Authorization": f"Bearer {cluster.token}"}


def test_every_native_route_is_described(make_cluster):
    async def routes():
        app = make_app(Gateway(make_cluster(start=False).config_path, "kestrel-gateway-1"))
        attach_frontends(app)
        return {(route.method, route.resource.canonical) for route in app.router.routes()}

    front_ends = ("/api/", "/edr", "/stac", "/intake.json", "/static/", "/v1/zarr/")
    served = {
        (method, path)
        for method, path in asyncio.run(routes())
        if method != "HEAD" and path != "/" and not path.startswith(front_ends)
    }
    assert served == set(DESCRIBED)


def test_the_document_is_valid_openapi(schema):
    schema.validate()


@pytest.mark.parametrize(("method", "path"), DESCRIBED)
def test_generated_calls_get_described_answers(schema, headers, method, path):
    operation = schema[path][method]
    modes = schemathesis.GenerationMode
    cases = operation.as_strategy()
    if operation.body or operation.query:
        cases |= operation.as_strategy(generation_mode=modes.NEGATIVE)

    @seeded(40, unchecked=list(hypothesis.HealthCheck))
    @hypothesis.given(cases)
    def call(case):
        if path == "/v1/events" and "wait" in (case.query or {}):
            case.query["wait"] = 0
        case.call_and_validate(headers=headers, checks=CHECKS)

    call()
    if path == "/v1/admin/maintenance":  # The other tests need the site to take writes.
        assert operation.Case(body={"end": True}).call(headers=headers).status_code == 200
    anonymous = operation.Case(query={"stream": "any"} if path == "/v1/events" else {}).call()
    assert (anonymous.status_code == 401) == bool(operation.definition.raw["security"])


def test_calls_that_succeed_get_described_answers(schema, headers, cluster):
    """Generated calls are nearly all refused, so these reach the replies' schemas."""
    stream = cluster.connect().ls().sites[0].streams[0].name
    series = {"request": CLIMATE | {"feature": {"type": "timeseries", "points": [PARIS]}}}
    formats = document()["paths"]["/v1/extract"]["post"]["parameters"][0]["schema"]["enum"]
    grib = climate("icon", "2t", DAYS[0], expver="0009")
    calls = [
        ("POST", "/v1/cost", {"body": series}),
        *[("POST", "/v1/extract", {"body": series, "query": {"format": f}}) for f in formats],
        ("POST", "/v1/download", {"body": {"request": CLIMATE}, "query": {"format": "grib"}}),
        ("POST", "/v1/keys", {"body": {"request": {"model": "icon"}}}),
        ("GET", "/v1/events", {"query": {"stream": stream}}),
        (
            "PUT",
            "/v1/cursors",
            {"body": {"site": "kestrel", "stream": stream, "name": "a", "sequence": 1}},
        ),
        ("POST", "/v1/expiry", {"body": {"stream": stream, "expires": "90d"}}),
        ("POST", "/v1/ingest", {"body": grib}),
        ("POST", "/v1/admin/tokens", {"body": {"subject": "ana"}}),
        ("POST", "/v1/admin/revocations", {"body": {"subject": "ana"}}),
        ("POST", "/v1/admin/drain", {"body": {"node": "kestrel-node-1", "drain": False}}),
        ("POST", "/v1/admin/accept-clocks", {}),
    ]
    for method, path, parts in calls:
        response = (
            schema[path][method].Case(**parts).call_and_validate(headers=headers, checks=CHECKS)
        )
        assert response.status_code == 200, (path, response.text)
