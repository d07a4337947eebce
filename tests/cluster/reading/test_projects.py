"""A project's simulation is its members' alone until it is published, and its writers' for good."""

import asyncio
import json
import urllib.error
import urllib.request
from urllib.parse import urlencode

import pytest
from aiohttp import web

import cubelake
from cubelake.frontends import delivery
from cubelake.frontends.edr import routes as edr
from cubelake.frontends.openapi import document as openapi
from cubelake.frontends.polytope import routes as polytope
from cubelake.frontends.stac import routes as stac
from cubelake.frontends.web import routes as page
from cubelake.gateway.http.app import make_app
from cubelake.gateway.reading.calls import OpenResult
from cubelake.gateway.subscriptions.calls import Followed, Look
from cubelake.protocol.api import Access
from cubelake.query import parse_request
from cubelake.transport import Credentials, Peer
from tests.lake import BOX, Simulation, eventually, plain_text
from tests.skipping import BRIEF, SkippingCluster

PROJECT, EXPVER, NAME = "thawing", "zq77", "permafrost-run"
SECRET, OPEN = Simulation(EXPVER), Simulation("0001")
POINT = {"type": "timeseries", "points": [[48.0, 2.0]]}


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return make_module_cluster(SkippingCluster, sites=("orca", "lynx"))


def acting(cluster, subject, role, site, *projects):
    admin = cluster.connect(site)
    return admin.with_token(admin.issue_token(subject, role, site, projects=projects)["token"])


def fetch(url, token, method, path, body=None):
    data = body if isinstance(body, bytes | None) else json.dumps(body).encode()
    headers = {"Authorization": f"Bearer {token}"}
    try:
        with urllib.request.urlopen(
            urllib.request.Request(url + path, data, headers, method=method)
        ) as reply:
            return reply.status, str(reply.headers).encode() + reply.read()
    except urllib.error.HTTPError as error:
        with error:
            return error.code, error.read()


def every_route():
    app = make_app(None)
    for module in polytope, edr, openapi, page, delivery, stac:
        app.add_routes(module.routes)
    routes = (route for route in app.router.routes() if route.method != "HEAD")
    return {
        (route.method, route.resource.canonical)
        for route in routes
        if isinstance(route, web.AbstractRoute)
    }


def probes(collection, job):
    """By route, what an outsider might send: it guesses the names, and also asks for everything."""
    selectors = [
        {"expver": EXPVER},
        {"source": NAME},
        {"expver": "zq78"},
        {"expver": "all"},
        {"model": "icon"},
    ]
    asked = [one | {"param": "2t", "date": "all"} for one in selectors]
    asked += [one | {"param": "2t", "date": "19900101/to/19900103"} for one in selectors]
    whole = [{"request": one, "partial": partial} for one in asked for partial in (False, True)]
    cut = [query | {"request": query["request"] | {"feature": POINT}} for query in whole]
    following = [{"stream": NAME}, {"stream": NAME, "site": "orca"}, {"stream": NAME, "after": 1}]
    following += [{"selector": json.dumps(one)} for one in selectors]

    def bodies(path, each):
        return [(path, body) for body in each]

    def queries(path, each):
        return [(f"{path}?{urlencode(query)}", None) for query in each]

    position = "position?coords=POINT(2+48)&parameter-name=2t&partial=true"
    return {
        ("POST", "/v1/extract"): bodies("/v1/extract", cut)
        + bodies("/v1/extract?format=json", cut),
        ("POST", "/v1/download"): bodies("/v1/download", whole),
        ("POST", "/v1/keys"): bodies("/v1/keys", [*whole, {"request": {}, "partial": True}]),
        ("POST", "/v1/cost"): bodies("/v1/cost", cut),
        ("GET", "/v1/simulations"): queries(
            "/v1/simulations", [{}, {"name": NAME}, {"search": "zq"}]
        ),
        ("GET", "/v1/events"): queries("/v1/events", following),
        ("POST", "/v1/events"): bodies("/v1/events", following),
        ("PUT", "/v1/cursors"): bodies(
            "/v1/cursors", [{"stream": NAME, "name": "c", "sequence": n} for n in (0, 1, 9)]
        ),
        ("DELETE", "/v1/cursors"): queries("/v1/cursors", [{"stream": NAME, "name": "c"}]),
        ("POST", "/v1/read-token"): [("/v1/read-token", None)],
        ("POST", "/v1/ingest"): bodies("/v1/ingest", [OPEN.steps([0])]),
        ("POST", "/v1/ingest/permits"): bodies("/v1/ingest/permits?bytes=999", [OPEN.field(0)]),
        ("POST", "/v1/ingest/areas"): bodies("/v1/ingest/areas", [{"gridspec": "a", "areas": []}]),
        ("GET", "/v1/missing"): queries("/v1/missing", [{"id": "0"}]),
        ("POST", "/v1/expiry"): bodies(
            "/v1/expiry", [{"stream": one, "expires": "99d"} for one in (NAME, *selectors[:3])]
        ),
        ("POST", "/v1/withdrawals"): bodies(
            "/v1/withdrawals", [{"selector": one, "reason": "x"} for one in (NAME, *selectors[:3])]
        ),
        ("POST", "/v1/reinstatements"): bodies(
            "/v1/reinstatements", [{"selector": one} for one in (NAME, *selectors[:3])]
        ),
        ("POST", "/v1/copies"): bodies(
            "/v1/copies", [{"selector": one} for one in (NAME, *selectors[:3])]
        ),
        ("POST", "/v1/mirrors"): bodies(
            "/v1/mirrors", [{"selector": one} for one in (NAME, *selectors[:4])]
        ),
        ("DELETE", "/v1/mirrors"): queries("/v1/mirrors", [{"id": "lynx-0"}]),
        ("POST", "/v1/releases"): bodies(
            "/v1/releases?site=orca", [{"selector": one} for one in (NAME, *selectors[:3])]
        ),
        ("POST", "/v1/restarts"): bodies(
            "/v1/restarts", [{"selector": one, "attempt": 2} for one in (NAME, *selectors[:3])]
        ),
        ("POST", "/v1/schedules"): bodies(
            "/v1/schedules", [{"simulation": one, "schedule": "1d"} for one in (NAME, *selectors)]
        ),
        ("POST", "/v1/descriptions"): bodies(
            "/v1/descriptions", [{"simulation": one, "credits": {}} for one in (NAME, *selectors)]
        ),
        ("GET", "/stac/collections/{id}"): [
            (f"/stac/collections/{one}", None) for one in (NAME, collection)
        ],
        ("POST", "/v1/publications"): bodies(
            "/v1/publications", [{"simulation": one} for one in (NAME, *selectors)]
        ),
        ("GET", "/edr/collections/{id}"): [(f"/edr/collections/{collection}", None)],
        ("GET", "/edr/collections/{id}/{kind}"): [
            (f"/edr/collections/{collection}/{position}", None)
        ],
        ("POST", "/api/v1/requests/{name}"): [],  # sent with its poll, below
        ("GET", "/api/v1/requests/{name}"): [(f"/api/v1/requests/{job}", None)],
        ("DELETE", "/api/v1/requests/{name}"): [(f"/api/v1/requests/{job}", None)],
        ("GET", "/api/v1/downloads/{id}.{suffix}"): [(f"/api/v1/downloads/{job}.covjson", None)],
    }


def through_polytope(url, token, expver):
    request = {"expver": expver, "param": "2t", "date": "19900101", "feature": POINT}
    body = {"verb": "retrieve", "request": json.dumps(request)}
    job = fetch(url, token, "POST", "/api/v1/requests/cubelake", body)[1].split(b"request ")[1][:36]
    while (reply := fetch(url, token, "GET", f"/api/v1/requests/{job.decode()}"))[0] == 202:
        pass
    return job.decode(), reply


def walk(url, token, collection, job):
    """Each reply, by what was sent. A route with no probe of its own is called bare."""
    special, replies = probes(collection, job), {}
    assert special.keys() <= every_route()
    for method, route in sorted(every_route()):
        assert (method, route) in special or method == "GET" or "/admin/" in route, route
        for path, body in special.get((method, route), [(route, None)]):
            replies[f"{method} {path} {body!r:.300}"] = fetch(url, token, method, path, body)
    replies[f"Polytope {EXPVER}"] = through_polytope(url, token, EXPVER)[1]
    replies["Polytope"] = through_polytope(url, token, "zq78")[1]
    fetch(url, token, "DELETE", "/api/v1/requests/all")  # Their list repeats what they asked.
    for sent, (status, reply) in replies.items():  # So does that of their mirrors.
        if sent.startswith("POST /v1/mirrors") and status == 200:
            fetch(
                url, token, "DELETE", f"/v1/mirrors?id={json.loads(reply.splitlines()[-1])['id']}"
            )
    return replies


def leaks(replies):
    """A reply may repeat a name that was sent."""
    return [
        (sent, word)
        for sent, (_, reply) in replies.items()
        for word in (PROJECT, EXPVER, NAME)
        if word in plain_text(reply) and word not in sent
    ]


def test_no_route_at_any_site_shows_an_outsider_anything(make_cluster):
    cluster = make_cluster(sites=("orca", "lynx"))
    admin, url = cluster.connect("lynx"), cluster.url("lynx")
    for site in "lynx", "orca":
        admin.ingest(OPEN.steps(range(3)), site)
    # It has the member's subject, and is in another project.
    outsider = admin.issue_token("ana", "write", "lynx", projects=["other"])["token"]
    member = admin.issue_token("ana", "read", projects=[PROJECT])["token"]
    collection, nobody = "unknown", "0" * 8 + "-0000" * 3 + "-" + "0" * 12
    before = walk(url, outsider, collection, nobody)

    admin.ingest(SECRET.steps([0, 2]), "orca", stream=NAME, project=PROJECT)
    admin.ingest(SECRET.steps([1]), "orca", stream=NAME)
    admin.ingest(SECRET.steps([3]), "lynx", stream=NAME)
    admin.ingest(SECRET.steps([4]), "lynx", stream=NAME, part=0, of=2, attempt=0)
    admin.describe(NAME, title=f"A run of {PROJECT}")
    admin.set_quota(PROJECT, 10**9)
    admin.mirror({"expver": EXPVER, "date": "19910101"}, "lynx")
    listed = admin.with_token(member).call("GET", "/edr/collections")["collections"]
    (collection,) = (one["id"] for one in listed if EXPVER in one["id"])
    job, (status, _) = through_polytope(url, member, EXPVER)
    assert status == 200
    after = walk(url, outsider, collection, job)
    assert leaks(after) == []
    assert [status for status, _ in after.values()] == [status for status, _ in before.values()]
    counts = admin.with_token(outsider).status()["catalog"]
    assert (counts["streams"], counts["live_steps"], counts["pending_steps"]) == (1, 3, 0)
    assert len(leaks(walk(url, member, collection, nobody))) > 20  # The walk can tell.

    async def as_a_gateway_that_names_no_project():
        (gateway,) = cluster.config.sites["orca"].gateways
        credentials = Credentials.of(cluster.config, gateway.name)
        peer = Peer(gateway.name, gateway.host, gateway.peer_port, credentials)
        try:
            opened = await peer.ask(
                OpenResult("t", parse_request({"expver": "all"}), "keys", "a", "r")
            )
            return opened, await peer.ask(Look(Followed(NAME), (), {}, "", 9))
        finally:
            peer.close()

    opened, events = asyncio.run(as_a_gateway_that_names_no_project())
    assert EXPVER not in str(opened) and "0001" in str(opened) and not events.sources

    cluster.kill(*cluster.names("orca", "gateway"))
    assert leaks(walk(url, outsider, collection, job)) == []


def test_only_its_writers_change_a_simulation_before_and_after_it_is_published(cluster, run_cli):
    run, rival = Simulation("p001"), Simulation("p001", seed=1)
    writer = acting(cluster, "model", "write", "orca", "p1")
    reader = acting(cluster, "ben", "read", "lynx")
    name = writer.ingest(run.steps([0, 1]), project="p1").steps[0].stream
    acting(cluster, "model", "write", "lynx", "p1").ingest(run.steps([2]))
    run.check_readable(acting(cluster, "ana", "read", "lynx", "p1"), range(3))
    others = [acting(cluster, "other", "write", site, "p2") for site in ("orca", "lynx")]

    for other in others:
        other.ingest(Simulation("p004").steps([0]), stream="mine", project="-")

    def check_refusals(refusal):
        texts = set()
        for other in others:
            for grib, options in [
                (run.steps([0]), {}),
                (rival.steps([0]), {"stream": "mine"}),
                (rival.steps([7]), {"project": "p2"}),
                (rival.steps([1]), {"attempt": 1}),
                (rival.steps([3]), {"part": 0, "of": 2, "attempt": 0}),
                (Simulation("p002").steps([0]), {"stream": f"{name}.side1"}),
            ]:
                with pytest.raises(cubelake.Forbidden) as error:
                    other.ingest(grib, **options)
                texts.add(str(error.value))
            with pytest.raises(refusal):
                other.extend(name, "3650d", other.site)
            with pytest.raises(refusal):
                other.withdraw({"expver": "p001"}, "spite")
            with pytest.raises(refusal):
                other.publish(name)
        assert len(texts) == 1

    check_refusals(cubelake.NotFound)
    assert not list(reader.keys({"expver": "p001"}, partial=True))
    with pytest.raises(cubelake.Forbidden):
        others[0].ingest(Simulation("p002").steps([0]), project="p1")
    with pytest.raises(cubelake.Forbidden):
        acting(cluster, "boss", "admin", "orca").issue_token("boss", "read", projects=["p1"])
    with pytest.raises(cubelake.BadRequest, match="published whole"):
        writer.publish({"expver": "p001", "param": "2t"})
    assert writer.publish({"expver": "p001"}).sites == ["orca", "lynx"]
    assert name in run_cli("publish", cluster, name).stdout
    writer.ingest(run.steps([3]))
    check_refusals(cubelake.Forbidden)
    run.check_readable(reader, range(4))
    assert len(list(reader.subscribe(name, timeout=0))) == 4
    assert [one.name for one in reader.simulations("p001").simulations] == [name]
    others[1].ingest(Simulation("p003").steps([0]), project="-")
    with pytest.raises(cubelake.Conflict, match="open to all"):
        writer.ingest(Simulation("p003").steps([1]), project="p1")


def test_receipts_and_listings_say_who_may_read_a_run(cluster, run_cli, tmp_path, caplog):
    admin = cluster.connect("orca")
    token = admin.issue_token("slips", "write", "orca", projects=["p9"])["token"]
    writer, reader = admin.with_token(token), acting(cluster, "other", "read", "lynx")
    kept, slipped, private = Simulation("ac01"), Simulation("ac02"), Access("p9", open=False)

    def listed(lake, name):
        (stream,) = (one for site in lake.ls().sites for one in site.streams if one.name == name)
        assert lake.simulations(name=name).simulations[0].access == [stream.access]
        return stream.access

    def ingest(run, *more):
        (path := tmp_path / "a.grib").write_bytes(run.steps([5]))
        return run_cli("ingest", cluster, path, "--site", "orca", "--token", token, *more)

    (name,) = writer.ingest(kept.steps([0]), project="p9", dry_run=True).access
    for day, project in enumerate(["p9", None]):
        receipt = writer.ingest(kept.steps([day]), project=project)
        assert (receipt.access, receipt.opened) == ({name: private}, [])
    assert listed(writer, name) == private and not caplog.text
    assert "project p9, members only" in ingest(kept).stdout
    assert "project p9, members only" in run_cli("ls", cluster, name).stdout
    writer.publish(name)
    assert (listed(writer, name), listed(reader, name)) == (Access("p9"), Access())

    assert "; open to all" in ingest(slipped, "--dry-run", "--project", "-").stdout
    assert not writer.ingest(slipped.steps([0]), project="-").opened
    receipt = writer.ingest(slipped.steps([1]), stream=(name := "a-further-name"))
    assert receipt.access == {name: Access()} and f"{name!r} is OPEN TO ALL" in caplog.text
    assert receipt.opened == [name] and not writer.ingest(slipped.steps([2]), stream=name).opened
    assert "open to all" in run_cli("ls", cluster, name).stdout


def test_publishing_opens_edr_polytope_joins_and_waiting_subscriptions(cluster):
    run, history, url = Simulation("p005"), Simulation("p006"), cluster.url("lynx")
    admin, writer = cluster.connect("lynx"), acting(cluster, "model", "write", "orca", "p1")
    admin.ingest(history.steps([0]))
    name = writer.ingest(run.steps([0, 1]), project="p1").steps[0].stream
    member, outsider = (admin.issue_token("ana", "read", projects=p)["token"] for p in (["p1"], []))
    listed = admin.with_token(member).call("GET", "/edr/collections")["collections"]
    (collection,) = (one["id"] for one in listed if "p005" in one["id"])
    position = f"/edr/collections/{collection}/position?coords=POINT(2+48)&parameter-name=2t"
    joined = run.request([0, 1], ["2t"], join="expver") | {"expver": "p006/p005"}

    def served(token):
        return [
            fetch(url, token, "GET", position)[0] == 200,
            through_polytope(url, token, "p005")[1][0] == 200,
            not admin.with_token(token).extract(joined, True, feature=POINT).partial,
        ]

    assert all(served(member)) and not any(served(outsider))
    waiting = admin.with_token(outsider).subscribe({"expver": "p005"}, timeout=0)
    with pytest.warns(match="fits the selector"), pytest.raises(cubelake.NotFound):
        next(waiting)
    writer.publish(name)
    assert all(served(outsider))
    assert [event.sequence for event in waiting] == [1, 2]


def test_a_restart_of_an_outsiders_run_behind_a_cut_hides_nothing_of_the_project(make_cluster):
    cluster, run = make_cluster(sites=("orca", "lynx")), Simulation()
    writer, other = (
        acting(cluster, "a", "write", "orca", "p1"),
        acting(cluster, "b", "write", "lynx"),
    )
    writer.ingest(Simulation("0002").steps([0]), project="p1")
    cluster.links.cut("orca", "lynx")
    with pytest.raises(cubelake.Forbidden):  # Lynx has heard whose those keys are.
        other.ingest(Simulation("0002", seed=1).steps([0]), attempt=1)
    writer.ingest(run.steps(range(3)), stream="ours", project="p1")
    other.ingest(Simulation(seed=1).steps([1]), attempt=1)
    run.restart(cluster.connect("lynx"), 0, 2)  # Only an admin may, since it began behind the cut.
    other.ingest(Simulation(seed=2).steps([0, 1]), attempt=2)
    cluster.links.heal("orca", "lynx")
    eventually(lambda: all(link["up"] for link in other.status()["links"]))
    with pytest.raises(cubelake.Forbidden):  # at once, though Orca's record may not have come
        other.ingest(Simulation(seed=3).steps([0]), attempt=3)
    other.withdraw(run.request([1]), "not ours")  # Orca now has the restarts too.
    Simulation(seed=2).check_readable(other, [0])
    writer.ingest(run.steps([3]), stream="ours")
    run.check(writer.extract(run.request(range(4), source="ours", feature=BOX)), range(4))


def test_a_quota_refuses_new_bytes_until_old_ones_expire(cluster, run_cli):
    run, writer = Simulation("q001"), acting(cluster, "model", "write", "orca", "small")
    size = len(run.steps([0]))
    run_cli("quota", cluster, "small", 5 * size // 2, "--site", "orca")
    writer.ingest(run.steps([0]), project="small")
    writer.ingest(run.steps([1]), expires=BRIEF)
    with pytest.raises(cubelake.OverQuota, match=r"small keeps .* quota of"):
        writer.ingest(run.steps([2]))
    assert writer.ingest(run.steps([0])).steps[0].status == "replayed"
    assert "project: small keeps" in run_cli("status", cluster).stdout
    cluster.expire_brief_steps()
    eventually(lambda: writer.status()["projects"][0]["bytes"] < 1.5 * size)
    assert writer.ingest(run.steps([2])).steps[0].status == "saved"
    assert writer.status()["intake"] > 0
