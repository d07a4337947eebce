"""What users and operators are told when data is gone, a disk hangs or a job fails."""

import asyncio
import os

import pytest

import cubelake
from cubelake.errors import PeerBug, Unavailable
from cubelake.host.process import Background
from cubelake.transport import Call, Credentials, Peer, Server
from tests.lake import BOX, COPIES, Simulation, eventually, is_mended, volume_files


def spoil(cluster, site, volume, how):
    nodes = [node.name for node in cluster.config.sites[site].nodes]
    cluster.stop(*nodes)
    for node in nodes:
        [data] = (path for path in volume_files(cluster, node) if path.stem == str(volume))
        how(data)
    cluster.start(*nodes)


def delete(data):
    data.unlink()
    data.with_suffix(".table").unlink()


def flip_a_byte(data, message):
    at = data.read_bytes().index(message) + 400
    with data.open("r+b") as file:
        file.seek(at)
        file.write(bytes([message[400] ^ 1]))


def reasons(result):
    return [(one.reason, one.count, one.site) for one in result.missing]


def test_lost_fields_are_listed_withhold_nothing_and_can_be_sent_again(make_cluster):
    cluster = make_cluster(sites=["kestrel", "orca"], settings=COPIES)
    lake, lost, sound = cluster.connect("kestrel"), Simulation("0001"), Simulation("0002")
    lake.ingest(lost.steps(range(3)), site="orca")
    lake.ingest(sound.steps(range(3)), site="orca")
    spoil(cluster, "orca", 1, delete)
    status = eventually(lambda: (seen := lake.status("orca"))["lost_fields"] == 6 and seen)
    assert status["missing_copies"] == 3
    assert len(status["lost_streams"]) == 1

    both = sound.request(range(3)) | {"expver": "0001/0002"}
    result = lake.extract(both | {"feature": BOX}, partial=True)
    sound.check(result, range(3))
    assert reasons(result) == [("lost", 6, "orca")]
    assert len(lake.download(both, partial=True).messages()) == 6
    with pytest.raises(cubelake.Incomplete, match="lost"):
        lake.extract(result.missing[0].key | {"feature": BOX})

    lake.ingest(lost.steps([0]), site="kestrel")  # Another site's copy takes the place of one.
    result = lake.extract(lost.request(range(3), feature=BOX, site="orca/kestrel"), partial=True)
    lost.check(result, [0])
    assert reasons(result) == [("lost", 4, "orca")]

    for expected in ("saved", "replayed"):
        receipt = lake.ingest(lost.steps(range(3)), site="orca")
        assert [step.status for step in receipt.steps] == [expected] * 3
    lost.check(lake.extract(lost.request(range(3), feature=BOX, site="orca")), range(3))
    eventually(lambda: not any(map(lake.status("orca").get, ["lost_fields", "missing_copies"])))


@pytest.mark.parametrize("first", ["released", "lost"])
def test_a_released_field_is_no_loss(make_cluster, first):
    cluster = make_cluster(sites=["kestrel", "orca"], settings=COPIES)
    lake, run = cluster.connect("kestrel"), Simulation("0001")
    lake.ingest(run.steps(range(3)), site="kestrel")
    lake.copy(run.request(range(3)), "orca")

    def counts():
        return list(map(lake.status("orca").get, ["lost_fields", "missing_copies"]))

    if first == "released":
        lake.release(run.request([1], ["2t"]), "orca")
    spoil(cluster, "orca", 1, lambda data: [flip_a_byte(data, run.field(day)) for day in (1, 2)])
    assert lake.download(run.request(range(3), site="orca"), partial=True).missing
    eventually(lambda: counts() == [1 if first == "released" else 2, 3])
    lake.release(run.request([2] if first == "released" else [1, 2], ["2t"]), "orca")
    eventually(lambda: counts() == [0, 0], 60)
    run.check(lake.extract(run.request(range(3), feature=BOX)), range(3))


def test_a_volume_that_has_lost_a_released_field_is_sealed_and_merged(make_cluster):
    cluster = make_cluster(sites=["kestrel", "orca"], settings=COPIES)
    lake, run = cluster.connect("kestrel"), Simulation("0001")
    lake.ingest(run.steps(range(6)), site="kestrel")
    lake.copy(run.request(range(3)), "orca")
    lake.release(run.request([1], ["2t"]), "orca")
    spoil(cluster, "orca", 1, lambda data: flip_a_byte(data, run.field(1)))
    cluster.down()
    lake = cluster.up(settings={"sealing": True}).connect("kestrel")
    lake.seal("orca")
    lake.copy(run.request([3, 4, 5]), "orca")
    lake.seal("orca")
    days, status = [0, 2, 3, 4, 5], lake.status("orca")
    assert (status["lost_fields"], status["missing_copies"]) == (0, 0)
    run.check(lake.extract(run.request(days, feature=BOX, site="orca")), days)
    beside = lake.download(run.request([1], ["msl"], site="orca")).messages()
    assert list(map(bytes, beside)) == [run.field(1, "msl")]
    run.check(lake.extract(run.request(range(6), feature=BOX)), range(6))


@pytest.mark.parametrize("in_parts", [True, False])
def test_lost_fields_are_restored_in_place_only_if_they_are_known_to_be_the_same(
    make_cluster, in_parts
):
    cluster = make_cluster(settings=COPIES)
    lake, lost, other = cluster.connect(), Simulation(), Simulation(seed=1)
    for part, param in enumerate(["2t", "msl"]):
        with lake.step(part=part, of=2, attempt=0) as step:
            step.put(lost.field(0, param))
    lake.ingest(lost.steps([1, 2, 3]))
    snapshot = lake.extract(lost.request(range(4), feature=BOX)).snapshot
    for volume in {path.stem for path in volume_files(cluster, cluster.names(role="node")[0])}:
        spoil(cluster, "kestrel", int(volume), delete)
    eventually(lambda: lake.status()["lost_fields"] == 8)
    with pytest.raises(cubelake.Conflict, match="different bytes"):
        lake.ingest(other.steps([2]))
    if not in_parts:
        lake.ingest(lost.steps([0]))
    for part, param in enumerate(["2t", "msl"] if in_parts else []):
        with pytest.raises(cubelake.Conflict), lake.step(part=part, of=2, attempt=0) as step:
            step.put(other.field(0, param))
        with lake.step(part=part, of=2, attempt=0) as step:
            step.put(lost.field(0, param))
        assert [one.status for one in step.receipt.steps] == ["saved"]
    assert not lake.ingest(lost.steps([1]), replace=True).hidden
    lake.ingest(other.steps([2]), replace=True)
    for param in "2t", "msl":  # Half a step has no checksum.
        with pytest.raises(cubelake.Conflict, match="nothing shows"):
            lake.ingest(other.field(3, param))
        lake.ingest(other.field(3, param), replace=True)
    other.check_readable(lake, [2, 3])
    eventually(lambda: not any(map(lake.status().get, ["lost_fields", "missing_copies"])))
    then = lake.extract(lost.request(range(4), feature=BOX), as_of=snapshot, partial=True)
    lost.check(then, [0, 1])
    events = lake.subscribe({"expver": lost.expver}, timeout=0.5)
    assert [e.key["date"][-1] for e in events if e.kind == "withdrawn"] == ["3", "4", "4"]


def test_unnoticed_damage_is_no_replay_and_only_the_same_bytes_restore_it(make_cluster):
    cluster = make_cluster(settings={"scrub_pause": 3600, "sealing": False})
    lake, run, days = cluster.connect(), Simulation(nside=64), range(40)
    lake.ingest(run.steps(days))
    for node in cluster.names(role="node"):
        flip_a_byte(*volume_files(cluster, node), run.field(0))
    with pytest.raises(cubelake.Conflict):
        lake.ingest(Simulation(nside=64, seed=1).steps([0]))
    large = lake.download(run.request(days), partial=True)  # in several batches
    assert (len(large.messages()), reasons(large)) == (79, [("lost", 1, "kestrel")])
    with pytest.raises(cubelake.Incomplete, match="lost"):
        lake.download(run.request(days))
    receipt = lake.ingest(run.steps([0, 1]))
    assert [step.status for step in receipt.steps] == ["saved", "replayed"]
    assert len(lake.download(run.request(days)).messages()) == 80
    eventually(lambda: is_mended(lake))


def test_fields_on_silent_nodes_withhold_no_others(make_cluster):
    cluster = make_cluster(nodes=6, settings=COPIES | {"repair_after": 3600})
    lake, first, second = cluster.connect(), Simulation("0001"), Simulation("0002")
    lake.ingest(first.steps([0]))
    holders = [node for node in cluster.names(role="node") if volume_files(cluster, node)]
    cluster.kill(*holders)
    lake.ingest(second.steps([0]))
    both = first.request([0], feature=BOX) | {"expver": "0001/0002"}
    result = lake.extract(both, partial=True)
    second.check(result, [0])
    assert reasons(result) == [("unreachable", 2, "kestrel")]
    assert not lake.status()["lost_fields"]


def test_a_node_whose_disk_hangs_is_marked_and_its_copies_are_made_anew(make_cluster):
    cluster = make_cluster(nodes=4, settings={"sealing": False})
    lake, run = cluster.connect(), Simulation()
    lake.ingest(run.steps([0]))
    nodes = cluster.names(role="node")
    hung = next(node for node in nodes if volume_files(cluster, node))
    cluster.stop(hung)
    table = volume_files(cluster, hung)[0].with_suffix(".table")
    table.unlink()
    os.mkfifo(table)  # Reading it never returns.
    cluster.start(hung)

    def is_marked():
        run.check_readable(lake, [0])
        [seen] = (node for node in lake.status()["nodes"] if node["name"] == hung)
        return not seen["up"] and "disk" in seen["trouble"]

    eventually(is_marked)
    eventually(lambda: all(volume_files(cluster, node) for node in nodes))
    cluster.kill(hung)


def test_a_failing_job_is_shown_until_it_succeeds():
    async def scenario():
        background, outcomes = Background(), asyncio.Queue()

        async def job():
            outcome = await outcomes.get()
            outcomes.task_done()
            if outcome:
                raise outcome

        background.repeat(job, 0)
        shown = []
        for outcome in (Unavailable("later"), ValueError("a bug"), Unavailable("later"), None):
            outcomes.put_nowait(outcome)
            await outcomes.join()
            shown.append(list(background.failures.current().values()))
        background.cancel()
        return shown

    assert asyncio.run(scenario()) == [[], ["ValueError: a bug"], ["ValueError: a bug"], []]


class Break(Call[None]):
    by_disk: bool


def test_a_bug_in_a_handler_is_told_from_a_failing_disk():
    async def fail(call, body):
        raise OSError("no disk") if call.by_disk else KeyError("\ud800")

    async def scenario():
        credentials = Credentials(b"secret")
        server = Server("node", credentials, {Break: fail})
        await server.start("127.0.0.1", 0)
        peer = Peer("node", *server._listener.sockets[0].getsockname(), credentials)
        calls = [peer.ask(Break(by_disk)) for by_disk in (False, True)]
        failures = await asyncio.gather(*calls, return_exceptions=True)
        peer.close()
        server.close()
        return failures

    bug, disk = asyncio.run(scenario())
    assert (type(bug), bug.status, type(disk)) == (PeerBug, 500, Unavailable)
    assert not isinstance(cubelake.CubelakeError.from_problem(bug.to_problem()), Unavailable)


@pytest.mark.parametrize(
    "text",
    [
        r'{"param": "\ud800"}',
        r'{"\udfff": 1}',
        r'param: "\uD800"',
        r'param: "\U0000d800"',
        r'param=2t, feature={"type": "\ud800"}',
        r'{"feature": "{\"type\": \"\\ud800\"}"}',
    ],
)
def test_half_a_surrogate_pair_is_a_bad_request(shared_cluster, text):
    with pytest.raises(cubelake.BadRequest, match="not a character"):
        shared_cluster.connect().call("POST", "/v1/cost", {"request": text})


def test_a_name_that_is_not_unicode_is_a_bad_request(shared_cluster):
    lake = shared_cluster.connect()
    with pytest.raises(cubelake.BadRequest, match="Unicode"):
        lake.issue_token("\udcfc", "read")
    with pytest.raises(cubelake.BadRequest, match="UTF-8"):
        lake.call("GET", "/v1/events?stream=m%FCnchen&wait=0")
