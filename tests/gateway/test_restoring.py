"""A lost field that is sent again needs as many machines as a new one."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from cubelake.errors import Unavailable
from cubelake.gateway.ingest.committing.restoring import Restorer
from cubelake.node.table import ENTRY_WIDTH
from cubelake.transport import Reply


@pytest.mark.parametrize(("down", "is_restored"), [("a1", True), ("b1", False)])
def test_two_nodes_of_one_machine_are_too_few(down, is_restored):
    copy = Reply(bytes(8 * ENTRY_WIDTH), [b"field"])
    links = {
        name: SimpleNamespace(
            domain=name[0],
            up=name != down,
            bulk=SimpleNamespace(call=AsyncMock(return_value=copy)),
            writes=SimpleNamespace(call=AsyncMock()),
        )
        for name in ("a1", "a2", "b1")
    }
    nodes = SimpleNamespace(all=links, least_copies=2, holding=lambda _: list(links.values()))
    view = SimpleNamespace(overdue=None, volumes={})
    catalog = SimpleNamespace(view=view, sync=AsyncMock(return_value=view))
    locator = SimpleNamespace(layout_of=lambda _: SimpleNamespace(disks=list(links)))
    restoring = Restorer(catalog, nodes, locator, None).restore((2, 0, 0), (1, 0, 0))
    if is_restored:
        asyncio.run(restoring)
    else:
        with pytest.raises(Unavailable, match="too few machines"):
            asyncio.run(restoring)
    written = [name for name, link in links.items() if link.writes.call.called]
    assert written == (["a2", "b1"] if is_restored else [])
