"""Where the checks are still wrong: records of a sound lake that fail, and demands not made."""

import random
from types import SimpleNamespace

import pytest

from checks.promises import record as r
from checks.promises.workload import changes, fields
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


@still("the workload names the variables where it cannot tell what would come back")
def test_the_workload_never_narrows_a_reinstatement(monkeypatch):
    monkeypatch.setattr(fields, "make_field", lambda *_: b"")
    sites = ["kestrel", "orca", "lynx"]
    clients = SimpleNamespace(lakes=sites, pick_entry=lambda dice: dice.choice(sites))
    own = {"expver": "q001", "generation": 1, "realization": 1, "name": None, "project": None}
    simulation = r.Simulation(id=0, moves=True, restarts=True, roams=True, **own)
    for seed in range(300):
        author = changes.Author(clients, random.Random(seed), changes.Running(simulation))
        assert not any(author.next_change().names_params for _ in range(60))
