"""A disk may refuse an append as full before any heartbeat has said so."""

import asyncio
from types import SimpleNamespace

import pytest

from cubelake.errors import StorageFull
from cubelake.gateway.ingest.upload import Upload
from cubelake.transport import Peer
from tests.gateway.placement.paper_site import PaperSite


def test_a_site_that_this_leaves_without_room_says_that_it_is_full(monkeypatch):
    async def refuse(*_, **__):
        raise StorageFull("the node's disk is full")

    monkeypatch.setattr(Peer, "call", refuse)
    site = PaperSite(3)
    upload = SimpleNamespace(_volumes=SimpleNamespace(choose_nodes=site.choose))
    node = site.choose(1)["n0"]
    with pytest.raises(StorageFull):
        asyncio.run(Upload._append(upload, node, None, [], 1))
