"""What a gateway keeps about its disks is what it would work out afresh, and is not worked out."""

import random

from msgspec.structs import replace

from cubelake.catalog import applying as rules
from cubelake.catalog import records
from cubelake.membership.health_table import HealthTable
from cubelake.placement.health import WAITED_FOR
from cubelake.runtime import Runtime
from tests.gateway.placement.paper_site import PaperSite, report


def as_it_matters(health):
    return [
        (replace(disk, silent_for=min(disk.silent_for, WAITED_FOR)), health.is_gone(name))
        for name, disk in health.disks.items()
    ]


def test_it_follows_every_change_and_the_passing_of_time(monkeypatch):
    now, dice = [1000.0], random.Random(1)
    monkeypatch.setattr(Runtime, "monotonic", staticmethod(lambda: now[0]))
    site = PaperSite(6)
    nodes = site.nodes
    changes = [
        lambda node: setattr(node, "up", not node.up),
        lambda node: setattr(node, "domain", dice.choice("abc")),
        lambda node: report(node, free=dice.randrange(9), used=dice.randrange(9)),
        lambda node: report(node, told=dice.randrange(99)),
        lambda node: report(node, damaged=dice.choice([[], [1]])),
        lambda node: node.shun(),
        lambda node: node.note_overdue(dice.random()),
        lambda node: node.note_answer(now[0], now[0]),
        lambda node: rules.apply(site.state, records.Drain(node.name, dice.random() < 0.5)),
        lambda _: now.__setitem__(0, now[0] + dice.choice([1, 10, 100, 1000])),
    ]
    for _ in range(3000):
        dice.choice(changes)(dice.choice(list(nodes.all.values())))
        afresh = HealthTable(nodes.all, site, site.settings.repair_after)
        expected = afresh.current(nodes.by_disk, nodes.gone_since)
        assert as_it_matters(nodes.health()) == as_it_matters(expected)
        up = [node for node in nodes.all.values() if node.up]
        assert nodes.up() == up
        assert nodes.damaged() == [node for node in up if node.vitals.damaged]
        assert nodes.highest_index() == max((node.vitals.told for node in up), default=0)


def test_only_a_disk_that_changed_is_described_again():
    nodes = PaperSite(6).nodes
    before = nodes.health()
    for node in nodes.all.values():
        report(node, clock=1.0, counters={"scrubbed_bytes": 1})
    assert nodes.health() is before
    report(nodes.all["n1"], used=1)
    assert [n for n, disk in nodes.health().disks.items() if disk is not before.disks[n]] == ["n1"]
