"""Where the checks are still wrong: records of a sound lake that fail."""

import pytest

from checks.promises import record as r
from tests.promises.test_judge_slips import FIRST, SECOND, download, fault, gap, rules

HUNG_DISK = "a disk that hangs or fails costs more than seconds"


def still(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@still("a rollback is not counted among the faults that lose two disks")
def test_a_hung_disk_may_hide_what_two_rolled_back_disks_lack():
    nodes = ["orca", "orca-node-2", "orca-node-3"]
    back = r.Fault(kind="old-machine", targets=nodes, start=5, end=11, outage=True, destroys=True)
    read = download(30, [], gap(FIRST, "unreachable"), gap(SECOND, "unreachable"))
    assert HUNG_DISK not in rules(back, fault("hung-disk"), read)
