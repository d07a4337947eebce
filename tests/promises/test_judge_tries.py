"""A call that is made again and again needs a cause for each refused try."""

from itertools import pairwise

import pytest
from msgspec.structs import replace

from checks.promises import record as r
from tests.promises.test_judge import progress_rules
from tests.promises.test_judge_slips import FIRST, SECOND, download, fault, gap, rules, write

HUNG_DISK = "a disk that hangs or fails costs more than seconds"
TOO_LONG = "a call takes too long"
NO_CAUSE = "a change has to be made again, and no fault explains it"


def correction(*turns):
    refusals = [r.Try(start, end, "unavailable") for start, end in pairwise(turns[:-1])]
    call = r.Mend(start=turns[0], end=turns[-1], run=0, kind="replace", day=0, site="lynx")
    return replace(call, refusals=refusals)


def saved_at(site):
    return r.Mend(start=-2, end=-1, run=0, kind="save", day=0, site=site)


def down(site, start, end):
    return r.Fault(kind="kill-site", targets=[site], start=start, end=end, outage=True)


def test_no_outage_excuses_a_try_that_hangs():
    assert TOO_LONG in progress_rules(
        saved_at("orca"), down("orca", 0, 139), correction(0, 10, 140)
    )


def test_each_refused_try_of_a_change_needs_a_cause():
    slow = correction(0, 20, 40, 60, 61)
    assert NO_CAUSE not in progress_rules(down("orca", 0, 55), slow)
    assert NO_CAUSE in progress_rules(down("orca", 0, 15), slow)
    assert NO_CAUSE in progress_rules(slow)


def test_a_site_asks_for_a_project_only_of_a_new_run_while_it_cannot_ask_another():
    rule = "an upload must name a project that its site could establish"
    asked = r.Unnamed(site="lynx", start=1, end=21, was_saved=False)
    assert rule not in progress_rules(down("orca", 0, 30), asked)
    assert rule in progress_rules(asked)
    assert rule in progress_rules(down("orca", 0, 30), replace(asked, was_saved=True))


def test_a_call_that_was_running_when_a_disk_hung_is_timed_too():
    assert HUNG_DISK in rules(fault("hung-disk"), write(11.5, "replayed", took=20))
    assert HUNG_DISK not in rules(fault("hung-disk"), write(11.5, "replayed", took=15))


def test_a_correction_may_wait_for_a_site_that_stays_down_and_for_nothing_else():
    patient, held = correction(*range(0, 141, 20)), [saved_at("orca"), saved_at("kestrel")]
    assert TOO_LONG not in progress_rules(*held, down("orca", 0, 139), patient)
    in_turn = down("orca", 0, 70), down("kestrel", 72, 139)
    assert TOO_LONG not in progress_rules(*held, *in_turn, patient)
    for site, is_needed in ("lynx", True), ("kestrel", False):
        cut = r.Fault("cut-link", ["orca", site], 0, 139, outage=True)
        assert (TOO_LONG not in progress_rules(*held, cut, patient)) == is_needed
    for faults in (
        [down("orca", 0, 129)],
        [down("orca", 0, 60), down("orca", 75, 139)],
        [replace(down("orca", 0, 139), outage=False)],
    ):
        assert TOO_LONG in progress_rules(*held, *faults, patient)
    for call in correction(1, 140), correction(0, 40, 70, 100, 130), replace(patient, kind="save"):
        assert TOO_LONG in progress_rules(*held, down("orca", 0, 139), call)


def test_a_correction_may_not_wait_for_a_site_that_never_had_its_run():
    patient, away = correction(*range(0, 141, 20)), down("orca", 0, 139)
    for other in saved_at("kestrel"), replace(saved_at("orca"), run=1):
        assert TOO_LONG in progress_rules(other, away, patient)
    assert TOO_LONG not in progress_rules(away, replace(patient, kind="free"))


@pytest.mark.parametrize("kind", ["hung-disk", "failing-disk"])
def test_a_write_that_meets_a_power_cut_is_not_put_down_to_a_disk_that_is_back(kind):
    disk, cut = fault(kind, end=32), r.Fault("power-cut-site", ["orca"], 33, 60, outage=True)
    served = write(31, "replayed", took=30)
    failed = replace(served, end=59, error="unavailable", receipt=[])
    gateways = replace(cut, kind="kill", targets=["orca", "orca-gateway-1", "orca-gateway-2"])
    for call in served, failed:
        assert HUNG_DISK not in rules(disk, cut, call)
        assert HUNG_DISK not in rules(disk, gateways, call)
        assert HUNG_DISK in rules(disk, replace(gateways, outage=False), call)
        assert HUNG_DISK in rules(disk, replace(gateways, targets=gateways.targets[:2]), call)
        assert HUNG_DISK in rules(disk, replace(cut, targets=["far"]), call)
        assert HUNG_DISK in rules(disk, cut, replace(call, start=22))
        assert HUNG_DISK in rules(disk, cut, replace(call, refused_at=[31.5]))
    assert HUNG_DISK in rules(disk, cut, replace(served, end=69))
    assert HUNG_DISK in rules(disk, cut, replace(failed, end=61))


@pytest.mark.parametrize("kind", ["old-machine", "snapshot-rollback"])
def test_a_hung_disk_may_hide_what_two_rolled_back_disks_lack(kind):
    nodes = ["orca", "orca-node-2", "orca-node-3"]
    back, hung = r.Fault(kind, nodes, 5, 11, outage=True, destroys=True), fault("hung-disk")
    read = download(30, [], gap(FIRST, "unreachable"), gap(SECOND, "unreachable"))
    assert HUNG_DISK not in rules(back, hung, read)
    assert HUNG_DISK in rules(back, hung, replace(read, end=33))
    assert HUNG_DISK in rules(replace(back, end=9), hung, read)
    assert HUNG_DISK in rules(back, replace(hung, start=32), replace(read, start=48, end=49))
    for other in "orca-gateway-1", "orca-node-1":
        assert HUNG_DISK in rules(replace(back, targets=[*nodes[:2], other]), hung, read)
    assert HUNG_DISK in rules(back, replace(hung, targets=["orca", "orca-node-2-disk-1"]), read)


@pytest.mark.parametrize("kind", ["old-machine", "snapshot-rollback"])
def test_a_rollback_excuses_no_step_that_was_saved_before_the_backup(kind):
    nodes = ["orca", "orca-node-2", "orca-node-3"]
    back, hung = r.Fault(kind, nodes, 20, 26, True, True), fault("hung-disk", start=28, end=70)
    read = download(46, [], gap(FIRST, "unreachable"), gap(SECOND, "unreachable"))
    resent = replace(write(46, "replayed"), error="unavailable", receipt=[])
    for call in read, resent:
        assert HUNG_DISK in rules(back, hung, call)
        assert HUNG_DISK not in rules(replace(back, start=9), hung, call)
