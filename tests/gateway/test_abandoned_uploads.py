"""An upload that ends early leaves nothing running."""

import asyncio
from types import SimpleNamespace

from cubelake.config import Settings
from cubelake.gateway.ingest.fields import Recorded, Terms
from cubelake.gateway.ingest.upload import Upload


def test_a_deposit_is_not_examined_once_its_upload_has_failed():
    async def main():
        upload = Upload(None, None, None, Settings(), None, None, None, Terms(), [])
        deposit = SimpleNamespace(examine=lambda _: asyncio.Event().wait(), release=lambda: None)
        await upload._take_deposit(deposit)
        upload.finish(committed=False, named=Recorded())
        for _ in range(5):
            await asyncio.sleep(0)
        assert asyncio.all_tasks() == {asyncio.current_task()}

    asyncio.run(main())
