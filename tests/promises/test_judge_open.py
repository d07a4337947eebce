"""Where the checks are still wrong: records of a sound lake that fail, and demands not made."""

import pytest

from checks.promises import record as r
from tests.promises.test_judge import progress_rules
from tests.promises.test_judge_slips import FIRST, SECOND, download, fault, gap, rules, write

HUNG_DISK = "a disk that hangs or fails costs more than seconds"


def still(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@still("the time of a later outage is charged to the disk")
def test_a_write_that_meets_a_power_cut_is_not_put_down_to_a_disk_that_is_back():
    cut = r.Fault(kind="power-cut-site", targets=["orca"], start=33, end=60, outage=True)
    assert HUNG_DISK not in rules(
        fault("failing-disk", end=32), cut, write(31, "replayed", took=30)
    )


@still("a rollback is not counted among the faults that lose two disks")
def test_a_hung_disk_may_hide_what_two_rolled_back_disks_lack():
    nodes = ["orca", "orca-node-2", "orca-node-3"]
    back = r.Fault(kind="old-machine", targets=nodes, start=5, end=11, outage=True, destroys=True)
    read = download(30, [], gap(FIRST, "unreachable"), gap(SECOND, "unreachable"))
    assert HUNG_DISK not in rules(back, fault("hung-disk"), read)


@still("all tries of a change count as one call, though no lake could reach the site sooner")
def test_a_correction_may_wait_for_a_site_that_stays_down():
    down = r.Fault(kind="kill-site", targets=["orca"], start=0, end=139, outage=True)
    mend = r.Mend(start=1, end=140, run=0, kind="replace", day=0, site="lynx")
    assert "a call takes too long" not in progress_rules(down, mend)
