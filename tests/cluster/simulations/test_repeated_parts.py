"""Jobs that send the parts of a saved step again, changed or not."""

import pytest

from cubelake import Conflict
from tests.lake import PARAMS, Simulation


@pytest.fixture(scope="module")
def lake(make_module_cluster):
    return make_module_cluster().connect()


def send(lake, run, part, *params, attempt=1):
    return lake.ingest(run.steps([0], params), part=part, of=2, attempt=attempt).steps[0].status


def saved_in_two_parts(lake, expver):
    run = Simulation(expver)
    assert [send(lake, run, 0, "2t"), send(lake, run, 1, "msl")] == ["pending", "saved"]
    return run


@pytest.mark.parametrize(("expver", "params"), [("r001", ["2t", "10u"]), ("r005", ["10u"])])
def test_a_part_adds_nothing_to_a_saved_step_and_is_told_so_at_once(lake, expver, params):
    run = saved_in_two_parts(lake, expver)
    assert send(lake, run, 1, "msl") == "replayed"
    with pytest.raises(Conflict, match="without `part`"):
        send(lake, run, 0, *params)
    assert len(list(lake.keys({"expver": expver}))) == 2


def test_a_part_with_other_bytes_and_a_new_variable_gets_the_conflict_itself(lake):
    run = saved_in_two_parts(lake, "r002")
    with pytest.raises(Conflict, match="different bytes"):
        send(lake, Simulation("r002", seed=1), 0, "2t", "10u")
    assert send(lake, run, 1, "msl") == "replayed"


@pytest.mark.parametrize(("expver", "order"), [("r003", (0, 1)), ("r004", (1, 0))])
def test_an_unchanged_part_counts_towards_its_attempts_step(lake, expver, order):
    runs = old, new = saved_in_two_parts(lake, expver), Simulation(expver, seed=1)
    assert [send(lake, runs[n], n, PARAMS[n], attempt=2) for n in order] == ["pending", "saved"]
    assert [send(lake, runs[n], n, PARAMS[n], attempt=2) for n in order] == ["replayed"] * 2
    old.check_readable(lake, [0], ["2t"])
    new.check_readable(lake, [0], ["msl"])


def test_an_identical_rerun_in_parts_is_a_replay_that_keeps_lower_attempts_out(lake):
    run = saved_in_two_parts(lake, "r006")
    assert [send(lake, run, n, PARAMS[n], attempt=3) for n in (0, 1)] == ["pending", "replayed"]
    assert len(list(lake.subscribe({"expver": "r006"}, timeout=0))) == 1
    with pytest.raises(Conflict, match="belongs to attempt 3"):
        send(lake, Simulation("r006", seed=1), 0, "2t", attempt=2)


def test_parts_that_lack_a_field_of_the_saved_step_replace_nothing(lake):
    old, new = saved_in_two_parts(lake, "r007"), Simulation("r007", seed=1)
    lake.ingest(old.field(0, "10u"))
    assert send(lake, new, 0, "2t", attempt=2) == "pending"
    with pytest.raises(Conflict, match="call `restart`"):
        send(lake, new, 1, "msl", attempt=2)
    old.check_readable(lake, [0])
    old.restart(lake, 0, attempt=2)
    assert send(lake, new, 1, "msl", attempt=2) == "saved"
    new.check_readable(lake, [0])
