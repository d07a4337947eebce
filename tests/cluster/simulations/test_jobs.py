"""Jobs that share a run, or replace each other, with and without a number."""

import itertools

import eccodes
import pytest

import cubelake
from tests.cluster.simulations.test_attempts import hidden, versions
from tests.cluster.simulations.test_simulations import changes, date, everything, send
from tests.lake import PARAMS, Simulation, eventually

THIRD = ["10u"]  # a variable that no run begins with


@pytest.fixture
def connect(shared_cluster):
    return lambda: shared_cluster.connect("orca")


def of_members(run, members, days, params=("2t", "msl")):
    def of_member(message, number):
        handle = eccodes.codes_new_from_message(message)
        eccodes.codes_set(handle, "productDefinitionTemplateNumber", 1)
        eccodes.codes_set(handle, "perturbationNumber", number)
        message = eccodes.codes_get_message(handle)
        eccodes.codes_release(handle)
        return message

    fields = [run.field(day, param) for day in days for param in params]
    return [of_member(one, number) for one in fields for number in members]


def held(lake, run):
    request = everything(run) | {"param": "all", "number": "all"}
    return set(lake.download(request, partial=True).messages())


def test_no_number_below_the_runs_highest_replaces_what_was_saved_with_none(connect):
    old, new = versions("j001")
    connect().ingest(old.steps([0, 5]), attempt=1)
    connect().ingest(new.steps([1]))
    connect().ingest(new.steps([0]), attempt=2)
    assert connect().ingest(new.steps([2, 3])).attempt == 0
    for day, replace in itertools.product((1, 2), (False, True)):
        with pytest.raises(cubelake.Conflict, match="at least attempt=2"):
            connect().ingest(old.steps([day]), attempt=1, replace=replace)
    assert not connect().ingest(new.steps([2], THIRD), attempt=2).hidden
    new.check_readable(connect(), range(3))
    assert hidden(connect().ingest(old.steps([3]), attempt=2)) == [("orca", 1, 2, date(3))]


@pytest.mark.parametrize(("expver", "site"), [("j002", "orca"), ("j003", "lynx")])
def test_adding_to_a_step_leaves_its_withdrawn_fields_to_be_reinstated(connect, expver, site):
    (old, new), lake = versions(expver), connect()
    lake.ingest(old.steps(range(4)))
    lake.ingest(new.steps([0]), attempt=1)
    lake.withdraw(old.request([2, 3]), "under review")
    assert not lake.ingest(new.steps([2], THIRD), site, attempt=1).hidden
    assert not lake.ingest(new.steps([3], ["2t"]), site).hidden
    lake.reinstate(old.request([2, 3]))
    old.check_readable(lake, [2, 3], ["msl"])
    assert hidden(lake.ingest(new.steps([3]), site, attempt=1))[0][3] == date(3)


@pytest.mark.parametrize(("expver", "site"), [("j004", "orca"), ("j005", "lynx")])
def test_a_withdrawn_field_never_returns_to_a_step_that_was_replaced(connect, expver, site):
    (old, new), lake = versions(expver), connect()
    lake.ingest(old.steps([0]), attempt=1)
    lake.withdraw(old.request([0], ["msl"]), "units")
    assert hidden(lake.ingest(new.field(0), site, attempt=2)) == [("orca", 1, 1, date(0))]
    assert lake.reinstate(old.request([0])).steps == 0


@pytest.mark.parametrize(("expver", "site"), [("j006", "orca"), ("j007", "lynx")])
def test_a_second_writer_adds_variables_and_hides_none(connect, expver, site):
    run, model, second = Simulation(expver), connect(), connect()
    model.ingest(run.steps(range(3)), attempt=1)
    with pytest.raises(cubelake.Conflict, match="give the step's attempt or none"):
        second.ingest(run.steps(range(3), THIRD), site, attempt=2)
    assert not second.ingest(run.steps([0], THIRD), site, attempt=1).hidden
    assert not second.ingest(run.steps([1, 2, 3], THIRD), site).hidden
    assert send(model, run, 3, attempt=1) == "saved"  # The second writer was ahead.
    run.check_readable(model, range(4), [*PARAMS, *THIRD])


@pytest.mark.parametrize(("expver", "site"), [("j008", "orca"), ("j009", "lynx")])
def test_half_of_a_step_replaces_nothing_wherever_the_rest_is(connect, expver, site):
    (old, new), lake = versions(expver), connect()
    lake.ingest(old.steps([0, 1], ["2t"]), attempt=1)
    lake.ingest(old.field(1, "msl"), site, attempt=1)
    for dry_run in True, False:
        with pytest.raises(cubelake.Conflict, match="call `restart` with attempt=2"):
            lake.ingest(new.steps([0, 1], ["2t"]), attempt=2, dry_run=dry_run)
    old.check_readable(lake, [0, 1], ["2t"])
    assert hidden(lake.ingest(new.field(1), attempt=2, replace=True)) == [("orca", 1, 1, date(1))]
    assert lake.ingest(old.steps([1], THIRD), attempt=1).steps[0].status == "saved"
    old.check_readable(lake, [1], ["msl"])


def test_a_rerun_hides_and_announces_only_what_differs(connect):
    (old, new), lake = versions("j010"), connect()
    name = lake.ingest(old.steps(range(3)), attempt=1).steps[0].stream
    receipt = lake.ingest(old.steps([0, 1]) + new.field(2) + old.field(2, "msl"), attempt=3)
    assert [step.status for step in receipt.steps] == ["replayed", "replayed", "saved"]
    assert hidden(receipt) == [("orca", 1, 1, date(2))]
    assert [day for _, day in changes(lake, name)] == [0, 1, 2, 2, 2]
    for fields in new.steps([0]), old.steps([1], THIRD), new.field(2, "msl"):
        with pytest.raises(cubelake.Conflict, match="belongs to attempt 3"):
            lake.ingest(fields, attempt=2)
    assert lake.ingest(old.steps([0]), attempt=1).steps[0].status == "replayed"
    assert not lake.ingest(old.steps([1]), "lynx", attempt=4).hidden
    assert len(list(lake.keys(old.request([1], site="orca")))) == 2


def test_each_members_job_sends_its_own_steps_with_no_number(connect):
    run = Simulation("j015")
    for member in 1, 2:
        with connect().step() as step:
            step.put(b"".join(of_members(run, [member], [0])))
    assert held(connect(), run) == set(of_members(run, [1, 2], [0]))


def test_a_constant_that_comes_again_takes_no_step(connect):
    (old, _), lake = versions("j011"), connect()
    lake.ingest((constant := old.steps([0], THIRD)) + old.field(0), attempt=1)
    assert lake.ingest(constant, attempt=2).steps[0].status == "replayed"
    assert lake.ingest(old.field(0, "msl"), attempt=1).steps[0].status == "saved"


def test_an_upload_behind_a_cut_hides_nothing_and_its_restart_only_other_bytes(make_cluster):
    cluster, (old, new) = make_cluster(sites=["orca", "lynx"]), versions("0001")
    orca, lynx = cluster.connect("orca"), cluster.connect("lynx")
    orca.ingest(old.steps([0, 1]), attempt=1)
    cluster.links.cut("orca", "lynx")
    fields = old.field(0) + new.steps([0], THIRD) + new.steps([1])
    assert lynx.ingest(fields, attempt=2).unasked == ["orca"]
    lynx.ingest(new.steps([2]))
    orca.ingest(old.steps([2]), attempt=1)  # It ranks below what has just come with no number.
    cluster.links.heal("orca", "lynx")
    # An upload's receipt cannot show the heal, since Orca may not know Lynx as a writer yet.
    eventually(lambda: all(link["up"] for link in orca.status()["links"]))
    eventually(lambda: not orca.ingest(old.steps([3]), attempt=3).unasked)
    assert len(list(orca.keys(old.request([0, 1], site="orca")))) == 4
    orca.restart({"expver": "0001", "date": "19900101/19900102"}, attempt=2)
    kept = orca.download(old.request([0, 1], site="orca"), partial=True)
    assert list(kept.messages()) == [old.field(0)]
    new.check_readable(orca, [1])
    assert len(list(lynx.keys(new.request([2], site="lynx")))) == 2


@pytest.mark.parametrize(("expver", "attempt"), [("j012", None), ("j013", 0)])
def test_a_replaced_job_that_connects_for_each_step_is_kept_out(connect, expver, attempt):
    old, new = versions(expver)
    assert [send(connect(), old, day, attempt=attempt) for day in range(4)] == ["saved"] * 4
    new.rerun(connect(), [2, 3], attempt=1)
    with pytest.raises(cubelake.Conflict, match="attempt 1"):
        send(connect(), old, 4, attempt=attempt)
    for fields in old.steps([4]), old.steps([3], THIRD):
        with pytest.raises(cubelake.Conflict, match="attempt 1"):
            connect().ingest(fields, attempt=attempt)
    assert connect().ingest(new.steps([3]), attempt=attempt).steps[0].status == "replayed"
    assert connect().ingest(old.steps([1], THIRD), attempt=attempt).steps[0].status == "saved"
    assert not list(connect().keys(old.request([4]), partial=True))


def test_a_replaced_job_is_kept_out_though_it_passes_replace(connect):
    (old, new), first = versions("j025"), connect()
    first.ingest(old.steps(range(3)), attempt=1, replace=True)
    connect().ingest(new.steps([1]), attempt=2, replace=True)
    new.rerun(connect(), [2], attempt=2)
    for day in 1, 2, 3:
        with pytest.raises(cubelake.Conflict, match="replaced this job's attempt 1"):
            first.ingest(old.steps([day]), attempt=1, replace=True)
    assert first.ingest(new.steps([0]), attempt=1, replace=True).hidden
    assert first.ingest(old.steps([2]), replace=True).hidden


def test_a_job_stays_in_its_attempt_while_another_redoes_some_steps(connect):
    (old, new), first, second = versions("j014"), connect(), connect()
    first.ingest(old.steps(range(3)))
    second.ingest(new.steps([2]), attempt=1)
    assert first.ingest(old.steps([3])).attempt == 0
    assert hidden(second.ingest(new.steps([3]), attempt=1)) == [("orca", 1, 2, date(3))]


def test_a_restart_that_comes_newest_first_still_has_its_gaps_listed(connect):
    (old, new), lake = versions("j016"), connect()
    days = [quarter / 4 for quarter in range(8)]
    lake.ingest(old.steps(days), attempt=1)
    old.restart(lake, 0, attempt=2)
    for day in sorted(set(days) - {1.25}, reverse=True):
        receipt = lake.ingest(new.steps([day]), attempt=2)
    assert "6h" in receipt.schedules[0].schedule
    missing = lake.download(everything(new) | {"time": "all"}, partial=True).missing
    assert {(one.key["date"], one.key["time"]) for one in missing} == {(date(1), "0600")}
