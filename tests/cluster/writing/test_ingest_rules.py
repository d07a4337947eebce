from concurrent.futures import ThreadPoolExecutor

import pytest

import cubelake
from tests.lake import Simulation


@pytest.fixture
def lake(shared_cluster):
    return shared_cluster.connect("kestrel")


def write(lake, messages, **terms):
    with lake.step(**terms) as step:
        step.put(messages)
    return step.receipt.steps[0]


def test_a_replay_announces_nothing_and_only_lengthens_expiry(lake):
    run = Simulation("i001")
    first = write(lake, run.steps([0]), expires="2h")
    shorter = write(lake, run.steps([0]), expires="1h")
    longer = write(lake, run.steps([0]), expires="3h")
    assert [step.status for step in (first, shorter, longer)] == ["saved", "replayed", "replayed"]
    assert shorter.expires == first.expires < longer.expires - 3000
    assert write(lake, run.steps([1])).sequence == 2


def test_other_bytes_for_a_saved_key_are_refused_in_any_stream(lake):
    run, rival = Simulation("i002"), Simulation("i002", seed=1)
    lake.ingest(run.steps([0, 1]))
    for stream in (None, "elsewhere"):
        with pytest.raises(cubelake.Conflict, match=r"different bytes.*19900102"):
            lake.ingest(rival.steps([1, 2]), stream=stream)
    run.check_readable(lake, [0, 1])
    assert len(list(lake.keys({"expver": "i002"}))) == 4


def test_one_upload_may_repeat_a_field_but_not_contradict_it(lake):
    run, rival = Simulation("i003"), Simulation("i003", seed=1)
    assert write(lake, run.field(0) + run.field(0)).fields == 1
    with pytest.raises(cubelake.Conflict, match="two different fields"):
        write(lake, run.field(1) + rival.field(1))


def test_files_add_variables_to_a_step_and_a_running_writer_does_not(lake):
    run = Simulation("i004")
    name = lake.ingest(run.steps([5, 6], ["2t"])).steps[0].stream
    with pytest.raises(cubelake.Conflict, match="already has that step"):
        write(lake, run.steps([5], ["msl"]))
    assert write(lake, run.steps([1])).sequence == 3
    receipt = lake.ingest(run.steps(range(8)))
    assert {step.stream for step in receipt.steps} == {name} and len(receipt.steps) == 8
    run.check_readable(lake, range(8))


def test_a_step_in_parts_appears_only_whole(lake):
    run = Simulation("i005")
    assert write(lake, run.field(0), part=1, of=2, attempt=0).status == "pending"
    assert write(lake, run.field(0), part=1, of=2, attempt=0).status == "pending"
    assert not list(lake.keys({"param": "2t", "expver": "i005"}))
    with pytest.raises(cubelake.Conflict, match="part 1"):
        write(lake, Simulation("i005", seed=1).field(0), part=1, of=2, attempt=0)
    assert write(lake, run.field(0, "msl"), part=0, of=2, attempt=0).status == "saved"
    assert write(lake, run.field(0), part=1, of=2, attempt=0).status == "replayed"
    run.check_readable(lake, [0])


def test_racing_writers_commit_each_step_once(make_cluster, patient_client):
    cluster, run = make_cluster(gateways=2), Simulation()
    steps = [run.steps([day]) for day in range(25)]

    def replay(_):
        lake = cluster.connect()
        return [write(lake, step) for step in steps]

    with ThreadPoolExecutor(4) as pool:
        receipts = list(pool.map(replay, range(4)))
    for sequence, attempts in enumerate(zip(*receipts, strict=True), 1):
        assert {step.sequence for step in attempts} == {sequence}
        assert [step.status for step in attempts].count("saved") == 1
    run.check_readable(cluster.connect(), range(25))


def test_a_failed_step_leaves_nothing(lake):
    run = Simulation("i006")
    write(lake, run.steps([0]))
    with pytest.raises(ZeroDivisionError), lake.step() as step:
        step.put(run.field(1))
        raise ZeroDivisionError
    with pytest.raises(cubelake.BadGrib):
        write(lake, run.steps([1])[:-20])
    with pytest.raises(cubelake.BadRequest, match="one time"):
        write(lake, run.steps([1, 2]))
    assert write(lake, run.steps([1])).sequence == 2


def test_a_key_at_two_sites_must_agree(lake):
    run, rival = Simulation("i007"), Simulation("i007", seed=1)
    lake.ingest(run.steps([0, 1, 2]), site="kestrel")
    with pytest.raises(cubelake.Conflict, match=r"kestrel holds different bytes.*19900103"):
        lake.ingest(run.steps([1]) + rival.steps([2]), site="orca")
    lake.ingest(run.steps([1, 3]), site="orca")
    with pytest.raises(cubelake.Conflict, match="orca holds different bytes"):
        lake.ingest(rival.steps([3]), site="kestrel")
    run.check_readable(lake, range(4))


def test_a_large_answer_over_many_volumes_is_exact(lake):
    run, whole = (
        Simulation("i008", nside=64),
        {"type": "boundingbox", "points": [[-90, 0], [90, 360]]},
    )
    for site, days in (("orca", range(40)), ("lynx", range(40, 80))):
        lake.ingest(run.steps(days, ["2t"]), site=site)
        lake.ingest(run.steps(days, ["msl"]), site=site)
    run.check(lake.extract(run.request(range(80), feature=whole)), range(80))
    assert lake.download(run.request(range(80), ["2t"])) == run.steps(range(80), ["2t"])
