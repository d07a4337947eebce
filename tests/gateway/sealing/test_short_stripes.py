"""The janitor keeps watching a stripe whose disk is neither up nor known to be gone."""

from collections import OrderedDict
from types import SimpleNamespace

from cubelake.gateway.upkeep.janitor import Janitor
from cubelake.layout import SealedLayout, SiteHealth
from cubelake.layout.health import DiskHealth


class Worklist(list):
    def add(self, numbers, urgent):
        self.extend(numbers)


def test_a_stripe_is_repaired_once_its_disk_proves_to_be_gone():
    layout = SealedLayout(("a", "b", "c", "emptied"), 2)
    disks = {name: DiskHealth(name, name, free=1) for name in ("a", "b", "c", "new")}
    repairer = SimpleNamespace(short=OrderedDict({7: None}), worklist=Worklist())
    locator = SimpleNamespace(layout_of=lambda number: layout)
    janitor = SimpleNamespace(repairer=repairer, _locator=locator)
    Janitor._look_for_room(janitor, SiteHealth(disks, awaiting_disks=True))
    assert repairer.worklist == []
    Janitor._look_for_room(janitor, SiteHealth(disks))
    assert repairer.worklist == [7]
