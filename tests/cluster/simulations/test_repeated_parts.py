"""Jobs that send the parts of a saved step again, and add variables to it."""

import pytest

from cubelake import Conflict
from tests.lake import Simulation


@pytest.fixture(scope="module")
def lake(make_module_cluster):
    return make_module_cluster().connect()


def send(lake, run, part, *params):
    return lake.ingest(run.steps([0], params), part=part, of=2, attempt=1).steps[0].status


def saved_in_two_parts(lake, expver):
    run = Simulation(expver)
    assert [send(lake, run, 0, "2t"), send(lake, run, 1, "msl")] == ["pending", "saved"]
    return run


def test_a_part_adds_its_variable_though_its_earlier_repeat_completed_the_other(lake):
    run = saved_in_two_parts(lake, "r001")
    assert send(lake, run, 1, "msl") == "replayed"
    send(lake, run, 0, "2t", "10u")
    assert send(lake, run, 1, "msl", "10v") == "saved"
    run.check_readable(lake, [0], ["2t", "msl", "10u", "10v"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the repeat passes for the real part")
def test_added_variables_appear_together_though_a_part_was_lately_repeated(lake):
    run = saved_in_two_parts(lake, "r005")
    send(lake, run, 1, "msl")
    assert send(lake, run, 0, "2t", "10u") == "pending"


def test_a_part_with_other_bytes_and_a_new_variable_gets_the_conflict_itself(lake):
    run = saved_in_two_parts(lake, "r002")
    with pytest.raises(Conflict, match="different bytes"):
        send(lake, Simulation("r002", seed=1), 0, "2t", "10u")
    assert send(lake, run, 1, "msl") == "replayed"


def test_a_part_with_only_new_variables_is_completed_by_a_later_one_with_none(lake):
    run = saved_in_two_parts(lake, "r004")
    assert [send(lake, run, 0, "10u"), send(lake, run, 1, "msl")] == ["pending", "replayed"]
    run.check_readable(lake, [0], ["2t", "msl", "10u"])


def test_one_members_repeat_completes_no_step_of_another_members_job(lake):
    def send_member(number, part, *params):
        fields, keys = Simulation("r003").steps([0], params), {"number": number}
        return lake.ingest(fields, set=keys, part=part, of=2, attempt=1).steps[0].status

    for number in 1, 2:
        send_member(number, 0, "2t")
        send_member(number, 1, "msl")
    send_member(1, 1, "msl")
    assert send_member(2, 0, "2t", "10u") == "pending"
