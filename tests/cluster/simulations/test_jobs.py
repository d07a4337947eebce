"""Which attempt an upload gets if it names none, and what `supersede` leaves of its own job."""

import contextlib

import eccodes
import pytest

import cubelake
from tests.client.test_grid_file_versions import outcome
from tests.cluster.simulations.test_attempts import hidden, versions
from tests.cluster.simulations.test_simulations import date, everything, send
from tests.lake import Simulation, eventually

THIRD = ["10u"]  # a variable that no run begins with


@pytest.fixture
def connect(shared_cluster):
    """Each connection is a job of its own."""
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


def test_a_step_behind_the_runs_last_joins_the_attempt_that_its_receipt_names(connect):
    old, new = versions("j001")
    connect().ingest(old.steps([0, 5]), attempt=1)
    connect().ingest(new.steps([0]), attempt=2)
    assert connect().ingest(new.steps([1, 2])).attempt == 2
    with pytest.raises(cubelake.Conflict, match="belongs to attempt 2"):
        connect().ingest(old.steps([1]), attempt=1)
    assert not connect().ingest(new.steps([2], THIRD), attempt=2).hidden
    new.check_readable(connect(), range(3))


@pytest.mark.parametrize(("expver", "site"), [("j002", "orca"), ("j003", "lynx")])
def test_a_step_with_fields_keeps_its_attempt_though_they_are_withdrawn(connect, expver, site):
    (old, new), lake = versions(expver), connect()
    lake.ingest(old.steps(range(4)))
    lake.ingest(new.steps([0]), attempt=1)
    lake.withdraw(old.request([3]), "under review")
    for day, params in (2, THIRD), (3, ["2t"]):
        receipt = lake.ingest(new.steps([day], params), site)
        assert (receipt.attempt, receipt.hidden) == (0, [])
    lake.reinstate(old.request([3]))
    old.check_readable(lake, [2, 3], ["msl"])
    assert hidden(lake.ingest(new.steps([3]), site, attempt=1))[0][3] == date(3)


def test_steps_that_are_saved_behind_a_cut_join_the_attempt_and_hide_nothing(make_cluster):
    cluster, (old, new) = make_cluster(sites=["orca", "lynx"]), versions("0001")
    orca, lynx = cluster.connect("orca"), cluster.connect("lynx")
    impatient = cluster.connect("orca", timeouts=cubelake.Timeouts(retry=0))
    lynx.ingest(old.steps([0]))
    orca.ingest(new.steps([0]), attempt=2)
    orca.ingest((alone := Simulation("0002")).steps([0, 1]))
    lynx.ingest((far := Simulation("0003")).steps([0, 1]))
    orca.ls()
    cluster.links.cut("orca", "lynx")
    assert lynx.ingest(old.steps([1], ["msl"])).attempt == 0
    assert orca.ingest(new.steps([1], ["2t"]) + new.steps([2])).attempt == 2
    # Only a site that has the run could make this a restart.
    assert not impatient.ingest(alone.steps([0, 1], THIRD), supersede=True).hidden
    for added in new.steps([2], THIRD), far.steps([0], THIRD):
        with pytest.raises(cubelake.Unavailable, match="lynx has steps of this run"):
            impatient.ingest(added, supersede=True)
    cluster.links.heal("orca", "lynx")
    eventually(lambda: not orca.ingest(new.steps([1, 2], THIRD), attempt=2).unasked)
    with pytest.raises(cubelake.Conflict, match="belongs to attempt 2"):
        lynx.ingest(old.steps([2]), attempt=1)
    old.check_readable(lynx, [1], ["msl"])
    new.check_readable(lynx, [0, 1, 2], ["2t"])
    alone.check_readable(orca, [0, 1])


def test_a_replaced_job_that_names_no_attempt_is_kept_out(connect):
    (old, new), first, second = versions("j004"), connect(), connect()
    assert [send(first, old, day) for day in range(4)] == ["saved"] * 4
    send(second, new, 2, supersede=True)
    for go_on in lambda: send(first, old, 4), lambda: first.ingest(old.steps([4])):
        with pytest.raises(cubelake.Conflict, match="replaced this job's attempt 0"):
            go_on()
    assert [send(second, new, 3), send(connect(), new, 4)] == ["saved"] * 2
    assert first.ingest(new.steps([4])).steps[0].status == "replayed"
    new.check_readable(first, [2, 3, 4])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like the restart going on")
def test_a_replaced_job_that_connects_for_each_step_is_kept_out(connect):
    old, new = versions("j024")
    connect().ingest(old.steps(range(2)))
    connect().ingest(new.steps([1]), supersede=True)
    with contextlib.suppress(cubelake.Conflict):
        connect().ingest(old.steps([2]))
    assert not list(connect().keys(old.request([2]), partial=True))


def test_a_replaced_job_is_kept_out_though_it_passes_replace(connect):
    (old, new), first = versions("j025"), connect()
    first.ingest(old.steps(range(2)), replace=True)
    connect().ingest(new.steps([1]), supersede=True)
    for day, replace in (1, True), (2, True), (2, False):
        with pytest.raises(cubelake.Conflict, match="replaced this job's attempt 0"):
            first.ingest(old.steps([day]), replace=replace)
    assert first.ingest(new.steps([0]), replace=True).hidden
    assert connect().ingest(old.steps([1]), replace=True).hidden


@pytest.mark.parametrize(
    ("expver", "site", "days"),
    [("j026", "orca", [1, 2]), ("j027", "lynx", [1, 2]), ("j028", "lynx", [2])],
)
def test_a_restart_that_only_goes_further_keeps_the_old_job_out(connect, expver, site, days):
    (old, _), first, job = versions(expver), connect(), connect()
    saved = of_members(old, [2], range(2)) + of_members(old, [3], range(4))
    first.ingest(saved)
    receipt = job.ingest(again := of_members(old, [2], days, ["2t"]), site, supersede=True)
    assert (receipt.attempt, receipt.hidden) == (1, []) and held(job, old) == {*saved, *again}
    with pytest.raises(cubelake.Conflict, match="replaced this job's attempt 0"):
        first.ingest(of_members(old, [2], [3]))


@pytest.mark.parametrize(("expver", "site"), [("j029", "orca"), ("j030", "lynx")])
def test_a_file_that_comes_again_with_a_gap_filled_hides_nothing(connect, expver, site):
    run, lake = Simulation(expver), connect()
    lake.ingest(run.steps([0, 2], ["2t"]) + run.steps(range(3), ["msl"]))
    assert not lake.ingest(run.steps(range(3), ["2t"]), site, supersede=True).hidden
    run.check_readable(lake, range(3))


def test_a_job_stays_in_its_attempt_while_another_redoes_some_steps(connect):
    (old, new), first, second = versions("j005"), connect(), connect()
    first.ingest(old.steps(range(3)))
    second.ingest(new.steps([2]), attempt=1)
    assert first.ingest(old.steps([3])).attempt == 0
    assert hidden(second.ingest(new.steps([3]), attempt=1)) == [("orca", 1, 2, date(3))]


def test_a_job_changes_no_step_that_has_joined_a_higher_attempt(connect):
    (old, new), first, second = versions("j041"), connect(), connect()
    first.ingest(old.steps(range(2)))
    second.ingest(new.steps([1]), attempt=2)
    assert second.ingest(new.steps([2])).attempt == 2
    with pytest.raises(cubelake.Conflict, match="replaced this job's attempt 0"):
        first.ingest(old.steps([2], THIRD))
    assert not first.ingest(new.steps([2], THIRD), attempt=2).hidden
    new.check_readable(first, [1, 2])


def correct_a_step_that_has_joined(connect, expver):
    """From a connection that wrote the run before another redid one earlier step."""
    (old, new), first, second = versions(expver), connect(), connect()
    first.ingest(old.steps(range(2)))
    second.ingest(new.steps([1]), attempt=2)
    second.ingest(new.steps([2]))
    return outcome(lambda: first.ingest(old.steps([2]), replace=True))


def test_an_older_connection_may_correct_a_step_that_no_restart_took(connect):
    assert hidden(correct_a_step_that_has_joined(connect, "j141")) == [("orca", 1, 2, date(2))]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it makes a sound correction's calls")
def test_a_replaced_job_that_passes_replace_is_kept_out_of_a_step_that_has_joined(connect):
    assert isinstance(correct_a_step_that_has_joined(connect, "j142"), cubelake.Conflict)


def test_one_restart_is_one_attempt_for_all_its_members(connect):
    (old, new), job = versions("j006"), connect()
    connect().ingest(of_members(old, [1, 2], range(3)))
    files = [of_members(new, [number], range(3), ["2t"]) for number in (1, 2)]
    files.append(of_members(new, [1, 2], range(3), ["msl"]))
    assert [job.ingest(one, supersede=True).attempt for one in files] == [1, 1, 1]
    assert held(job, new) == {field for one in files for field in one}
    again = of_members(old, [1], range(3), ["2t"])  # Only the first member starts once more.
    more = of_members(new, [1, 2], range(3), THIRD)
    assert [job.ingest(one, supersede=True).attempt for one in (again, more)] == [2, 2]
    assert held(job, new) == {*again, *more, *of_members(new, [2], range(3))}


@pytest.mark.parametrize(("expver", "site"), [("j020", "orca"), ("j021", "lynx")])
def test_a_member_that_was_withdrawn_is_restarted_while_the_others_go_on(connect, expver, site):
    (old, new), first, job = versions(expver), connect(), connect()
    first.ingest(of_members(old, [1, 2], range(3)))
    job.withdraw(blown_up := old.request([1, 2], number=2), "unstable")
    receipt = job.ingest(again := of_members(new, [2], [1]), site, supersede=True)
    assert (receipt.attempt, receipt.hidden, job.reinstate(blown_up).steps) == (1, [], 0)
    with pytest.raises(cubelake.Conflict, match="replaced this job's attempt 0"):
        first.ingest(of_members(old, [2], [3]))
    assert held(job, new) == {*again, *of_members(old, [2], [0]), *of_members(old, [1], range(3))}


@pytest.mark.parametrize(("expver", "site"), [("j022", "orca"), ("j023", "lynx")])
def test_a_withdrawn_variable_that_comes_again_with_supersede_hides_no_other(connect, expver, site):
    (old, new), lake = versions(expver), connect()
    lake.ingest(old.steps(range(2)))
    lake.withdraw(old.request(range(2), ["2t"]), "units")
    assert not lake.ingest(new.steps(range(2), ["2t"]), site, supersede=True).hidden
    old.check_readable(lake, range(2), ["msl"])


def test_a_restart_keeps_the_files_that_it_sent_before_it_changed_anything(connect):
    (old, new), job = versions("j007"), connect()
    connect().ingest(old.steps(range(4)))
    files = new.steps(range(3), THIRD), old.steps(range(3), ["msl"]), new.steps(range(3), ["2t"])
    assert not any(job.ingest(one, supersede=True).hidden for one in files[:2])
    dry = job.ingest(files[2], supersede=True, dry_run=True)
    assert hidden(dry) == hidden(job.ingest(files[2], supersede=True)) == [("orca", 4, 5, date(0))]
    new.check_readable(job, range(3), ["2t", *THIRD])
    old.check_readable(job, range(3), ["msl"])
    assert hidden(job.ingest(old.steps([1], THIRD), supersede=True)) == [("orca", 2, 6, date(1))]


def test_a_restart_keeps_the_files_that_it_sent_to_another_site_before(connect):
    (old, new), job = versions("j013"), connect()
    connect().ingest(old.steps([0]))
    job.ingest(new.steps([0], THIRD), supersede=True)
    assert hidden(job.ingest(new.steps([0]), "lynx", supersede=True)) == [("orca", 1, 2, date(0))]
    new.check_readable(job, [0], ["2t", "msl", *THIRD])


@pytest.mark.parametrize(("expver", "site"), [("j008", "orca"), ("j018", "lynx")])
def test_a_job_that_changes_a_file_which_it_had_only_repeated_starts_again(connect, expver, site):
    (old, new), job = versions(expver), connect()
    connect().ingest(old.steps(range(4)))
    job.ingest(old.steps(range(4)), supersede=True)
    assert hidden(job.ingest(new.steps([2]), site, supersede=True)) == [("orca", 2, 4, date(2))]
    assert not list(job.keys(old.request([3]), partial=True))


@pytest.mark.parametrize(("expver", "attempt"), [("j009", None), ("j010", 2)])
def test_a_constant_field_that_comes_again_moves_no_restart_back(connect, expver, attempt):
    (old, new), job = versions(expver), connect()
    connect().ingest((constant := old.steps([0], THIRD)) + old.steps(range(6)))
    receipt = job.ingest(constant + new.steps([4]), supersede=True, attempt=attempt)
    assert hidden(receipt) == [("orca", 2, 4, date(4))]
    assert not job.ingest(constant, supersede=True, attempt=attempt).hidden
    old.check_readable(job, range(4))
    job.ingest(new.steps([0]), supersede=True, attempt=attempt)
    old.check_readable(job, [0], THIRD)


@pytest.mark.parametrize(("expver", "running"), [("j014", False), ("j015", True)])
def test_a_named_restart_keeps_the_constant_that_another_command_sent(connect, expver, running):
    (old, new), terms = versions(expver), {"attempt": 2, "supersede": True}
    connect().ingest(old.steps([0], THIRD) + old.steps(range(3)), attempt=1)
    if running:
        send(connect(), old, 0, THIRD, **terms)
    else:
        connect().ingest(old.steps([0], THIRD), **terms)
    assert hidden(connect().ingest(new.steps([0]), **terms)) == [("orca", 3, 6, date(0))]
    old.check_readable(connect(), [0], THIRD)


def test_a_restart_that_repeats_a_constant_goes_on_in_the_attempt_that_it_named(connect):
    (old, new), job = versions("j016"), connect()
    connect().ingest((constant := old.steps([0], THIRD)) + old.steps(range(3)), attempt=1)
    job.ingest(constant + new.steps([1]), attempt=2, supersede=True)
    assert job.ingest(new.steps([2])).attempt == 2


def test_a_named_restart_keeps_the_constant_that_it_sent_to_another_site(connect):
    (old, new), job = versions("j017"), connect()
    connect().ingest((constant := old.steps([0], THIRD)) + old.steps(range(2)), attempt=1)
    job.ingest(constant, attempt=2, supersede=True)
    receipt = job.ingest(new.steps([0]), "lynx", attempt=2, supersede=True)
    assert hidden(receipt) == [("orca", 2, 4, date(0))]
    old.check_readable(job, [0], THIRD)


def test_a_named_restart_replaces_the_constant_that_it_changes_at_another_site(connect):
    (old, new), terms = versions("j019"), {"attempt": 2, "supersede": True}
    connect().ingest((constant := old.steps([0], THIRD)) + old.steps(range(2)), attempt=1)
    connect().ingest(constant, **terms)
    assert hidden(connect().ingest(new.steps([0], THIRD), "lynx", **terms))[0][2] == 5
    new.check_readable(connect(), [0], THIRD)


def test_an_attempt_that_supersede_opened_lists_what_it_later_hides_elsewhere(connect):
    (old, new), lake = versions("j011"), connect()
    lake.ingest(old.steps(range(4)))
    number = lake.ingest(new.steps([3]), "lynx", supersede=True).attempt
    for dry_run in True, False:
        receipt = lake.ingest(new.steps([1], THIRD), "lynx", attempt=number, dry_run=dry_run)
        assert hidden(receipt) == [("orca", 1, 2, date(1))]
    assert not list(lake.keys(old.request([1]), partial=True))


def test_a_restart_that_comes_newest_first_still_has_its_gaps_listed(connect):
    (old, new), lake = versions("j012"), connect()
    days = [quarter / 4 for quarter in range(8)]
    lake.ingest(old.steps(days), attempt=1)
    for day in sorted(set(days) - {1.25}, reverse=True):
        receipt = lake.ingest(new.steps([day]), attempt=2, supersede=True)
    assert "6h" in receipt.schedules[0].schedule
    missing = lake.download(everything(new) | {"time": "all"}, partial=True).missing
    assert {(one.key["date"], one.key["time"]) for one in missing} == {(date(1), "0600")}
