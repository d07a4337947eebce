"""A call that is made again and again needs a cause for each refused try."""

from itertools import pairwise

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
    return replace(call, refusals=refusals)


def down(site, start, end):
    return r.Fault(kind="kill-site", targets=[site], start=start, end=end, outage=True)


def test_no_outage_excuses_a_try_that_hangs():
    assert TOO_LONG in progress_rules(down("orca", 0, 139), correction(0, 10, 140))


def test_each_refused_try_of_a_change_needs_a_cause():
    slow = correction(0, 20, 40, 60, 61)
    assert NO_CAUSE not in progress_rules(down("orca", 0, 55), slow)
    assert NO_CAUSE in progress_rules(down("orca", 0, 15), slow)
    assert NO_CAUSE in progress_rules(slow)


def test_a_call_that_was_running_when_a_disk_hung_is_timed_too():
    assert HUNG_DISK in rules(fault("hung-disk"), write(11.5, "replayed", took=20))
    assert HUNG_DISK not in rules(fault("hung-disk"), write(11.5, "replayed", took=15))
