import http.client
import json
import time

import pytest

import cubelake
from cubelake.client.read.assembly import assemble
from tests.hooked import SteadyWrites
from tests.lake import BOX, Simulation, eventually, stored_bytes
from tests.skipping import BRIEF, SkippingCluster

NODE = "kestrel-node-1"


def expired_steps(lake):
    return sum(stream.expired_steps for stream in lake.ls().sites[0].streams)


def test_expired_steps_are_reported_and_their_space_returns(make_cluster):
    cluster, run = make_cluster(SkippingCluster), Simulation(nside=64)
    lake, messages = cluster.connect(), run.steps(range(20))
    stream = lake.ingest(messages, expires=BRIEF).steps[0].stream
    assert lake.extend(stream, "1h", first=5, last=6).steps == 2
    cluster.expire_brief_steps()
    eventually(lambda: expired_steps(lake) == 18)
    with pytest.raises(cubelake.Incomplete) as refusal:
        run.check_readable(lake, [3, 4])
    assert {missing.reason for missing in refusal.value.missing} == {"expired"}
    eventually(lambda: stored_bytes(cluster, NODE) < len(messages) / 5)
    run.check_readable(lake, [4, 5])
    rerun = Simulation(nside=64, seed=1)
    receipt = lake.ingest(rerun.steps([3]) + run.steps([4]))
    assert [step.status for step in receipt.steps] == ["saved", "replayed"]
    rerun.check_readable(lake, [3])
    with pytest.raises(cubelake.Incomplete, match="1 steps were extended, but 2 had expired"):
        lake.extend(stream, "2h", first=6, last=8)
    events = lake.subscribe(stream, timeout=30)
    assert [next(events).expired for _ in range(7)] == [True] * 4 + [False] * 2 + [True]


def test_a_slow_reader_outlasts_expiry(make_cluster):
    cluster, run = make_cluster(SkippingCluster, gateways=2), Simulation(nside=256)
    lake, days = cluster.connect(), range(24)
    lake.ingest(run.steps(days), expires=BRIEF)
    whole = {"type": "boundingbox", "points": [[-90, 0], [90, 360]]}
    gateway = cluster.config.sites["kestrel"].gateways[1]  # not the one that does the upkeep
    connection = http.client.HTTPConnection(gateway.host, gateway.port)
    body = json.dumps({"request": run.request(days, feature=whole)})
    connection.request("POST", "/v1/extract", body, {"Authorization": f"Bearer {cluster.token}"})
    response = connection.getresponse()
    cluster.expire_brief_steps()
    eventually(lambda: expired_steps(lake) == len(days))
    time.sleep(2)  # long enough for an unpinned step's bytes to go
    run.check(assemble(response), days)
    eventually(lambda: stored_bytes(cluster, NODE) < 1 << 16)


class OneVolume(SkippingCluster):
    hook = SkippingCluster.hook + SteadyWrites.hook


@pytest.mark.parametrize("drained_disks", ["stay", "are lost"])
def test_a_slow_reader_outlasts_expiry_and_a_drain(make_cluster, drained_disks):
    cluster = make_cluster(OneVolume, nodes=6, settings={"sealing": False})
    lake, run, days = cluster.connect(), Simulation(nside=256), range(24)
    lake.ingest(run.steps(days), expires=BRIEF)
    lake.extend(run.request([0]), "9d")
    whole = {"type": "boundingbox", "points": [[-90, 0], [90, 360]]}
    gateway = cluster.config.sites["kestrel"].gateways[0]
    connection = http.client.HTTPConnection(gateway.host, gateway.port)
    body = json.dumps({"request": run.request(days, feature=whole)})
    connection.request("POST", "/v1/extract", body, {"Authorization": f"Bearer {cluster.token}"})
    response = connection.getresponse()
    cluster.expire_brief_steps()
    eventually(lambda: expired_steps(lake) == len(days) - 1)
    nodes = cluster.names(role="node")
    for node in sorted(nodes, key=lambda node: stored_bytes(cluster, node))[3:]:
        lake.drain(node)
    eventually(lambda: all(stored_bytes(cluster, node) for node in nodes))
    time.sleep(3)  # long enough for the old holders to be left out
    if drained_disks == "are lost":
        size = len(run.steps(days))
        eventually(lambda: all(stored_bytes(cluster, node) >= size for node in nodes))
        cluster.kill(*[node["name"] for node in lake.status()["nodes"] if node["draining"]])
    run.check(assemble(response), days)
    eventually(lambda: not any(n["draining"] and n["volumes"] for n in lake.status()["nodes"]))


def test_stripes_that_wait_for_a_slow_reader_hold_up_no_other_sealing(make_cluster):
    cluster = make_cluster(SkippingCluster, settings={"seal_after": 1})
    lake, read, days = cluster.connect(), Simulation(nside=256), range(24)
    lake.ingest(read.steps(days))
    runs = [Simulation(f"01{number:02}") for number in range(8)]  # more than can be built at once
    for run in runs:
        lake.ingest(run.steps(range(4)), expires=BRIEF)
        lake.extend(run.request([0]), "9d")
    eventually(lambda: not lake.status()["unsealed_bytes"])
    whole = {"type": "boundingbox", "points": [[-90, 0], [90, 360]]}
    gateway = cluster.config.sites["kestrel"].gateways[0]
    connection = http.client.HTTPConnection(gateway.host, gateway.port)
    body = json.dumps({"request": read.request(days, feature=whole)})
    connection.request("POST", "/v1/extract", body, {"Authorization": f"Bearer {cluster.token}"})
    response = connection.getresponse()
    cluster.expire_brief_steps()
    eventually(lambda: expired_steps(lake) == 3 * len(runs))
    time.sleep(3)  # long enough for their stripes to be built again
    lake.ingest(Simulation("0200").steps([0]))
    eventually(lambda: not lake.status()["unsealed_bytes"], timeout=60)
    read.check(assemble(response), days)
    for run in runs:
        run.check_readable(lake, [0])


def test_half_steps_are_reclaimed(make_cluster):
    cluster, run = make_cluster(settings={"abandon_after": 2}), Simulation(nside=256)
    lake = cluster.connect()
    with lake.step(part=0, of=2, attempt=0) as step:
        step.put(run.field(0))
    with pytest.raises(KeyError), lake.step() as step:
        for param in ("2t", "msl", "10u", "10v"):
            step.put(run.field(1, param))
        eventually(lambda: stored_bytes(cluster, NODE) > 2 * len(run.field(0)))
        raise KeyError
    eventually(lambda: stored_bytes(cluster, NODE) == 0)


def test_a_full_site_refuses_ingest_and_still_reads(make_cluster):
    cluster, run = make_cluster(capacity=1 << 20), Simulation(nside=64)
    lake = cluster.connect()
    lake.ingest(run.steps([0, 1]))
    with pytest.raises(cubelake.StorageFull, match="full"):
        lake.ingest(run.steps(range(2, 12)))
    run.check(lake.extract(run.request([0, 1], feature=BOX)), [0, 1])
    assert lake.ingest(run.steps([1])).steps[0].status == "replayed"


def test_status_says_when_there_is_no_room_to_seal(make_cluster):
    """Only a disk that has shrunk lacks it, since ingest leaves that room."""
    cluster, run = make_cluster(settings={"sealing": False}), Simulation(nside=64)
    lake = cluster.connect()
    lake.ingest(run.steps([0, 1, 2]))
    cluster.down()
    lake = cluster.up(capacity=1 << 20, settings={"sealing": True, "seal_after": 0.2}).connect()
    (failing,) = eventually(lambda: lake.status()["failing_jobs"])
    assert "sealing has stopped" in failing["error"]
    run.check_readable(lake, [0, 1, 2])


@pytest.mark.parametrize("parts", [1, 2])
def test_a_late_retry_brings_nothing_back(make_cluster, parts):
    cluster, run = make_cluster(), Simulation()
    lake, gateway = cluster.connect(), cluster.config.sites["kestrel"].gateways[0]

    def send(day, key, expires):
        statuses = []
        for part, param in enumerate(["2t", "msl"][:parts]):
            path = f"/v1/ingest?mode=step&expires={expires}" + f"&part={part}&of=2&attempt=0" * (
                parts - 1
            )
            headers = {"Authorization": f"Bearer {cluster.token}", "Idempotency-Key": key + param}
            connection = http.client.HTTPConnection(gateway.host, gateway.port)
            connection.request("POST", path, run.field(day, param), headers)
            statuses += [step["status"] for step in json.load(connection.getresponse())["steps"]]
            connection.close()
        return statuses

    assert send(0, "brief", "1s")[-1] == send(1, "withdrawn", "1h")[-1] == "saved"
    eventually(lambda: expired_steps(lake) == 1)
    lake.withdraw(run.request([1]), reason="a slip")
    assert send(0, "brief", "1h") == ["expired"] * parts
    assert send(1, "withdrawn", "1h") == ["expired"] * parts
    with pytest.raises(cubelake.Incomplete):
        lake.extract(run.request([1], feature=BOX, param="2t"))
    assert send(0, "on purpose", "1h")[-1] == "saved"


def test_status_counts_no_expired_bytes_as_unsealed(make_cluster):
    cluster, run = make_cluster(SkippingCluster, settings={"seal_after": 3600}), Simulation()
    lake, other = cluster.connect(), Simulation("0002")
    lake.ingest(other.steps(range(8)))
    lake.seal()
    for day in range(8):
        lake.ingest(run.steps([day]), expires=BRIEF if day % 4 else "1d")
    cluster.expire_brief_steps()
    eventually(lambda: lake.status()["catalog"]["live_steps"] == 10)
    assert lake.status()["unsealed_bytes"] == pytest.approx(len(run.steps([0, 4])), rel=0.05)
