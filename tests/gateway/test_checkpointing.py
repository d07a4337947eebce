"""When the site counts a checkpoint among its waiting repairs."""

import asyncio
from types import SimpleNamespace

from cubelake.gateway.upkeep.catalog.checkpointing import Checkpointer
from cubelake.gateway.upkeep.janitor import Janitor
from tests.gateway.placement.paper_site import PaperSite


def test_a_site_is_not_settled_until_new_holders_of_its_log_have_a_checkpoint():
    async def checkpoint():
        assert waiting()
        return 1

    def waiting():
        return Janitor.repairs_waiting.fget(janitor)

    site = PaperSite(3)
    catalog = SimpleNamespace(view=site.view, checkpoint=checkpoint)
    checkpointer, scheduler = Checkpointer(catalog, site.nodes), SimpleNamespace(repairs=[])
    janitor = SimpleNamespace(
        _view=site.view, _checkpointer=checkpointer, scheduler=scheduler, _asking=[]
    )
    janitor._crowding = SimpleNamespace(is_owed=False)
    assert not waiting()
    site.state.tables.log_holders = "n0", "n1", "n2"
    assert waiting()
    asyncio.run(checkpointer.take_if_due())
    assert not waiting()
