"""What writers' calls do when one of two sites has lost a field."""

import time

import pytest

import cubelake
from tests.cluster.failures.test_loss import delete, flip_a_byte
from tests.lake import COPIES, PARAMS, Simulation, eventually, volume_files

DAY = 86400


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return make_module_cluster(sites=("orca", "lynx"), nodes=1, copies=1, settings=COPIES)


def lose(cluster, run, spoil):
    """Spoils the volume that has the run's first field at Lynx."""
    cluster.stop(node := "lynx-node-1")
    spoil(next(path for path in volume_files(cluster, node) if run.field(0) in path.read_bytes()))
    cluster.start(node)


def copy_and_lose(cluster, run, spoil):
    """Saves a field at Orca, and copies it to Lynx for a year, where it is then lost."""
    lake = cluster.connect("orca")
    lake.ingest(run.field(0))
    lake.copy({"expver": run.expver}, "lynx", "1y")
    lose(cluster, run, spoil)
    eventually(lambda: missing_at_lynx(lake, run) == ["lost"])
    return lake


def missing_at_lynx(lake, run):
    answer = lake.download(run.request([0], ["2t"], site="lynx"), partial=True)
    return [one.reason for one in answer.missing]


def test_a_repeated_copy_restores_a_field_that_is_damaged_at_its_target(cluster):
    run = Simulation("l001")
    lake = copy_and_lose(cluster, run, lambda data: flip_a_byte(data, run.field(0)))
    lake.copy({"expver": run.expver}, "lynx", "1y")
    assert missing_at_lynx(lake, run) == []


def test_a_correction_hides_and_outlasts_a_copy_that_is_lost(cluster):
    lake = copy_and_lose(cluster, Simulation("l002"), delete)
    receipt = lake.ingest(Simulation("l002", seed=1).field(0), replace=True)
    assert {one.site for one in receipt.hidden} == {"orca", "lynx"}
    assert receipt.steps[0].expires > time.time() + 360 * DAY


def test_a_correction_with_the_same_bytes_leaves_a_lost_copy_alone(cluster):
    lake = copy_and_lose(cluster, run := Simulation("l008"), delete)
    assert lake.ingest(run.field(0), replace=True).hidden == []


def test_other_bytes_are_refused_for_a_step_that_only_another_site_had(cluster):
    lake, run = cluster.connect("orca"), Simulation("l009")
    lake.ingest(run.field(0), "lynx")
    lose(cluster, run, delete)
    eventually(lambda: missing_at_lynx(lake, run) == ["lost"])
    with pytest.raises(cubelake.Conflict, match="lynx holds different bytes"):
        lake.ingest(Simulation("l009", seed=1).field(0), "orca")
    lake.ingest(run.field(0), "orca")
    run.check_readable(lake, [0], ["2t"])


def test_a_field_whose_copy_is_lost_is_not_released(cluster):
    run = Simulation("l003")
    lake = copy_and_lose(cluster, run, delete)
    with pytest.raises(cubelake.Conflict, match="sound copy"):
        lake.release({"expver": run.expver}, site="orca")
    run.check_readable(lake, [0], ["2t"])


def test_a_sound_field_is_reinstated_with_a_lost_copy(cluster):
    run = Simulation("l006")
    lake = copy_and_lose(cluster, run, delete)
    lake.withdraw({"expver": run.expver}, "wrong")
    lake.reinstate({"expver": run.expver})
    run.check_readable(lake, [0], ["2t"])


def test_a_field_is_not_reinstated_if_a_later_version_of_it_is_lost(cluster):
    lake, old, new = cluster.connect("orca"), Simulation("l007"), Simulation("l007", seed=1)
    lake.ingest(old.field(0))
    lake.withdraw({"expver": old.expver}, "wrong")
    cluster.links.cut("orca", "lynx")
    cluster.connect("lynx").ingest(new.field(0))
    cluster.links.heal("orca", "lynx")
    lose(cluster, new, delete)
    eventually(lambda: missing_at_lynx(lake, new) == ["lost"])
    assert lake.reinstate({"expver": old.expver}).steps == 0


def test_other_bytes_do_not_restore_one_lost_field_of_a_copied_step(cluster):
    lake, run = cluster.connect("orca"), Simulation("l004")
    lake.ingest(run.steps([0]))
    lake.copy({"expver": run.expver}, "lynx")
    lose(cluster, run, delete)
    with pytest.raises(cubelake.Conflict):
        lake.ingest(Simulation("l004", seed=1).field(0), "lynx")
    assert missing_at_lynx(lake, run) == ["lost"]
    lake.ingest(Simulation("l004", seed=1).field(0), replace=True)
    Simulation("l004", seed=1).check_readable(lake, [0], ["2t"])


def test_one_lost_field_that_comes_again_with_a_higher_attempt_hides_no_sound_step(cluster):
    lake, run = cluster.connect("orca"), Simulation("l020")
    lake.ingest(run.steps(range(2)))
    lake.copy({"expver": run.expver}, "lynx")
    lose(cluster, run, delete)
    assert not lake.ingest(run.field(0), "lynx", attempt=1).hidden
    assert missing_at_lynx(lake, run) == []
    run.check_readable(lake, range(2))


def test_a_higher_attempt_needs_the_whole_step_if_nobody_knows_what_a_lost_field_held(cluster):
    lake, run = cluster.connect("lynx"), Simulation("l021")
    lake.ingest(run.steps([0]))
    lake.ingest(run.steps([1]), "orca")
    lose(cluster, run, delete)
    with pytest.raises(cubelake.Conflict, match="send the whole step"):
        lake.ingest(run.field(0), attempt=1)
    lake.ingest((new := Simulation("l021", seed=1)).steps([0]), attempt=1)
    new.check_readable(lake, [0])
    run.check_readable(lake, [1])


def test_a_waiting_part_that_was_lost_can_be_sent_again(cluster):
    lake, run = cluster.connect("lynx"), Simulation("l005")
    lake.ingest(run.field(0), part=0, of=2, attempt=1)
    lose(cluster, run, delete)
    for number, param in enumerate(PARAMS):
        lake.ingest(run.field(0, param), part=number, of=2, attempt=1)
    assert missing_at_lynx(lake, run) == []
