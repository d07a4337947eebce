"""The workers' bounds and lifetime, on clusters of their own."""

import asyncio
import contextlib
import io
import json
import time

import psutil
import pytest
import uvloop

from checks.promises.faults.clocks import Clocks
from cubelake.errors import Unavailable
from cubelake.frontends.conversion import converter as pools
from cubelake.frontends.conversion.converter import MOST_ORDERS_EACH
from cubelake.frontends.conversion.orders import (
    CHUNK,
    Assignment,
    Order,
    checked_chunks,
    checksums_of,
)
from tests.frontends.conftest import Http
from tests.frontends.holdings import DAYS, PARIS, climate

GATEWAY = "kestrel-gateway-1"
FIELDS = {"param": "2t", "date": "19900101/to/19900112"}
POINT = {"request": FIELDS | {"feature": {"type": "position", "points": [PARIS]}}}
ICON = [climate("icon", "2t", day) for day in DAYS]


@pytest.fixture
def start(make_cluster):
    def start(tls=False, **settings):
        cluster = make_cluster(nodes=1, copies=1, tls=tls, settings={"silence": 10} | settings)
        cluster.connect().ingest(ICON)
        return cluster, Http(cluster)

    return start


def workers(cluster):
    found = []
    for child in psutil.Process(cluster.pid(GATEWAY)).children():
        with contextlib.suppress(psutil.NoSuchProcess):  # also a zombie
            found += [child] * ("conversion.worker" in " ".join(child.cmdline()))
    return found


def spooled(cluster):
    return list((cluster.data(GATEWAY) / "spool").glob("*"))


def eventually(holds):
    deadline = time.monotonic() + 60
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.05)


def submit(http, request):
    body = {"verb": "retrieve", "request": json.dumps(request)}
    return http.post("/api/v1/requests/any", json=body)


def fetch(http, submitted):
    while (
        got := http.get(submitted.headers["Location"].removeprefix(http.root))
    ).status_code == 202:
        pass
    return got


def test_a_gateway_whose_clock_predates_its_certificate_does_not_blame_the_token(
    make_cluster, tmp_path
):
    cluster, clocks = make_cluster(tls=True, start=False), Clocks(tmp_path / "clocks")
    cluster.start(GATEWAY, env=clocks.environment(GATEWAY), wait=False)
    cluster.start(*cluster.names())
    cluster.connect().ingest(ICON)
    http = Http(cluster)
    http.verify = cluster.folder / "tls" / "ca.pem"

    clocks.shift(GATEWAY, -30 * 3600)
    refused = http.post("/v1/extract?format=json", json=POINT)
    assert refused.status_code == 503  # so that a client tries another gateway
    assert "not yet valid" in refused.json()["message"]
    clocks.shift(GATEWAY, 0)
    assert http.post("/v1/extract?format=json", json=POINT).status_code == 200


def test_workers_start_when_needed_are_replaced_and_end_with_the_gateway(start):
    cluster, http = start(tls=True)
    http.verify = cluster.folder / "tls" / "ca.pem"
    assert not workers(cluster)
    first = http.post("/v1/extract?format=json", json=POINT)
    [worker] = workers(cluster)
    assert first.ok and worker.nice() > psutil.Process().nice()
    worker.kill()
    eventually(lambda: not worker.is_running())
    again = http.post("/v1/extract?format=json", json=POINT)
    moving = {"snapshot": None}  # Upkeep moves it on.
    assert again.json() | moving == first.json() | moving
    eventually(lambda: not spooled(cluster))
    assert fetch(http, submit(http, FIELDS)).ok and spooled(cluster)
    [worker] = workers(cluster)
    cluster.kill(GATEWAY)
    eventually(lambda: not worker.is_running() or worker.status() == psutil.STATUS_ZOMBIE)
    cluster.start(GATEWAY)
    assert not spooled(cluster)


def test_a_large_answer_starts_again_in_the_large_lane(start):
    cluster, http = start()
    world = {"type": "position", "points": [PARIS] * 100_000}
    got = http.post("/v1/extract?format=json", json={"request": FIELDS | {"feature": world}})
    assert [len(row) for row in got.json()["series"][0]["values"]] == [100_000] * 12
    small, large = sorted(workers(cluster), key=psutil.Process.create_time)
    assert small.nice() < large.nice()
    assert http.post("/v1/extract?format=json", json=POINT).ok
    assert set(workers(cluster)) == {small, large}


def test_a_job_that_is_given_up_leaves_its_worker_to_the_next(start, tmp_path, monkeypatch):
    cluster, _ = start()
    monkeypatch.setattr("cubelake.scheduling.compute_pool.GRACE", 60)
    order = Order(cluster.token, "json", json.dumps(POINT).encode())
    assignment = Assignment(order, str(tmp_path), 1 << 20, "test")

    def own_workers():
        children = psutil.Process().children()  # `as_dict` allows for other tests' zombies.
        return {one.pid for one in children if "conversion" in str(one.as_dict(["cmdline"]))}

    async def scenario():
        with contextlib.closing(pools.Workers(cluster.config, GATEWAY, 1, 0)) as pool:
            await pool.run(assignment)
            [worker] = own_workers()
            given_up = asyncio.create_task(pool.run(assignment))
            await asyncio.sleep(0)
            time.sleep(0.005)  # The worker takes the job, and the loop cannot hear of its end.
            given_up.cancel()
            with pytest.raises(asyncio.CancelledError):
                await given_up
            assert (await pool.run(assignment)).fields == len(DAYS)
            assert own_workers() == {worker}

    uvloop.run(scenario())


def test_a_netcdf_that_overflows_leaves_no_file_open(start):
    cluster, http = start(spool_bytes=160_000)
    stations = {"type": "position", "points": [PARIS] * 150, "names": ["x" * 300] * 150}
    got = http.post("/v1/extract?format=netcdf", json={"request": FIELDS | {"feature": stations}})
    assert got.status_code == 413 and "in this format" in got.json()["message"]
    eventually(lambda: not workers(cluster) and not spooled(cluster))
    assert http.post("/v1/extract?format=netcdf", json=POINT).ok


def test_a_kept_answer_that_the_disk_has_damaged_is_not_sent(start):
    cluster, http = start()
    submitted = submit(http, FIELDS)
    assert fetch(http, submitted).content == b"".join(ICON)
    [path] = (cluster.data(GATEWAY) / "spool").glob("*/*.grib")
    damaged = bytearray(path.read_bytes())
    damaged[-100] ^= 1
    path.write_bytes(damaged)
    refused = fetch(http, submitted)
    assert not refused.ok and "damaged" in refused.json()["message"]
    assert fetch(http, submit(http, FIELDS)).content == b"".join(ICON)


def test_a_long_answer_ends_before_its_damaged_chunk(tmp_path):
    (path := tmp_path / "answer").write_bytes(bytes(2 * CHUNK + 1))
    checksums = checksums_of(path)
    for damaged in (bytes(2 * CHUNK) + b"x", bytes(2 * CHUNK)):
        chunks = checked_chunks(io.BytesIO(damaged), checksums)
        assert next(chunks) == next(chunks) == bytes(CHUNK)
        with pytest.raises(Unavailable, match="damaged"):
            next(chunks)


def test_the_spool_bounds_one_answer_and_all_that_are_kept(start):
    size = sum(map(len, ICON))
    cluster, http = start(spool_bytes=5 * size)  # room for two such results
    world = {"type": "boundingbox", "points": [[-90, 0], [90, 360]]}
    strip = {"type": "boundingbox", "points": [[0, 0], [30, 100]]}
    for feature, form, words in ((world, "json", "values"), (strip, "csv", "in this format")):
        got = http.post(
            f"/v1/extract?format={form}", json={"request": FIELDS | {"feature": feature}}
        )
        assert got.status_code == 413 and words in got.json()["message"]
    other = Http(cluster, cluster.connect().issue_token("modest", "read")["token"])
    modest = submit(other, FIELDS | {"date": "19900101"})
    assert fetch(other, modest).ok
    greedy = []
    for _ in range(4):
        greedy.append(submit(http, FIELDS))
        assert fetch(http, greedy[-1]).content == b"".join(ICON)
    assert [fetch(http, each).status_code for each in greedy] == [404, 404, 200, 200]
    assert fetch(other, modest).content == ICON[0]
    eventually(lambda: len(spooled(cluster)) == 3)


def test_results_end_with_their_lifetime(start):
    cluster, http = start(result_lifetime=3.0)
    submitted = submit(http, FIELDS)
    eventually(lambda: spooled(cluster))
    eventually(lambda: fetch(http, submitted).status_code == 404 and not spooled(cluster))


def test_the_queue_is_bounded_for_each_subject_and_revoking_frees_it(start):
    cluster, http = start(format_workers=2, silence=60, site_deadline=60)
    other = Http(cluster, cluster.connect().issue_token("other", "read")["token"])
    cluster.pause("kestrel-node-1")
    statuses = [submit(http, FIELDS).status_code for _ in range(MOST_ORDERS_EACH + 1)]
    assert statuses == [202] * MOST_ORDERS_EACH + [423]
    native = http.post("/v1/extract?format=json", json=POINT)
    assert native.status_code == 429 and native.headers["Retry-After"]
    patient = submit(other, FIELDS)
    assert http.delete("/api/v1/requests/all").ok
    cluster.resume("kestrel-node-1")
    assert fetch(other, patient).content == b"".join(ICON)
    assert http.post("/v1/extract?format=json", json=POINT).ok
    eventually(lambda: len(spooled(cluster)) == 1 and len(workers(cluster)) <= 2)
