"""A call that is made again and again is judged by its tries, and by the chances that it had."""

from itertools import pairwise

import pytest
from msgspec.structs import replace

from checks.promises import record as r
from tests.promises.test_judge import progress_rules
from tests.promises.test_judge_slips import fault, rules, write

HUNG_DISK = "a disk that hangs or fails costs more than seconds"
TOO_LONG = "a call takes too long"
NO_CAUSE = "a change has to be made again, and no fault explains it"


def correction(*turns):
    refusals = [r.Try(start, end, "unavailable") for start, end in pairwise(turns[:-1])]
    call = r.Mend(start=turns[0], end=turns[-1], run=0, kind="replace", day=0, site="lynx")
    return replace(call, needs=["lynx", "orca"], refusals=refusals)


def down(site, start, end):
    return r.Fault(kind="kill-site", targets=[site], start=start, end=end, outage=True)


def cut(one, other):
    return r.Fault(kind="cut-link", targets=[one, other], start=0, end=139, outage=True)


@pytest.mark.parametrize(
    ("faults", "passes"),
    [
        ([down("orca", 0, 139)], True),
        ([down("orca", 0, 70), down("lynx", 72, 139)], True),
        ([cut("orca", "lynx")], True),
        ([cut("orca", "kestrel")], False),
        ([down("kestrel", 0, 139)], False),
        ([down("orca", 0, 125)], False),
        ([down("orca", 0, 60), down("lynx", 75, 139)], False),
        ([replace(down("orca", 0, 139), outage=False)], False),
    ],
)
def test_a_change_may_wait_only_while_a_site_that_it_needs_is_out_of_reach(faults, passes):
    assert (TOO_LONG not in progress_rules(*faults, correction(*range(0, 141, 20)))) == passes


def test_no_outage_excuses_a_try_that_hangs():
    assert TOO_LONG in progress_rules(down("orca", 0, 139), correction(0, 10, 140))


def test_each_refused_try_of_a_change_needs_a_cause():
    slow = correction(0, 20, 40, 60, 61)
    assert NO_CAUSE not in progress_rules(down("orca", 0, 55), slow)
    assert NO_CAUSE in progress_rules(down("orca", 0, 15), slow)
    assert NO_CAUSE in progress_rules(slow)


@pytest.mark.parametrize(
    ("began", "refused_at", "ended", "passes"),
    [
        (31, [38, 45, 52, 59], 61, True),
        (31, [], 61, False),
        (31, [38, 59], 61, False),
        (31, [31.5, 38, 45, 52, 59], 61, False),
        (26, [38, 45, 52, 59], 61, False),
        (31, [38, 45, 52, 59], 68, False),
    ],
)
def test_a_write_that_meets_a_power_cut_at_once_is_not_put_down_to_a_disk_that_is_back(
    began, refused_at, ended, passes
):
    call = replace(write(began, "replayed", took=ended - began), refused_at=refused_at)
    found = rules(fault("failing-disk", end=32), down("orca", 33, 60), call)
    assert (HUNG_DISK not in found) == passes


def test_a_call_that_was_running_when_a_disk_hung_is_timed_too():
    assert HUNG_DISK in rules(fault("hung-disk"), write(11.5, "replayed", took=20))
    assert HUNG_DISK not in rules(fault("hung-disk"), write(11.5, "replayed", took=15))
