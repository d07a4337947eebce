"""Repairs of one volume that overlap."""

import asyncio
import time

import pytest

from cubelake.gateway.ingest.fields import Terms
from cubelake.node.calls import Fill, SourceNode
from cubelake.node.copies.repairing import CopyRepairer
from cubelake.node.storage.disk import Disk
from tests.cluster.failures.test_unlucky_timing import ONE, body, gateway_here, until
from tests.lake import Simulation


@pytest.mark.parametrize("first_is_cancelled", [False, True])
def test_two_fills_store_a_field_once(make_cluster, tmp_path, first_is_cancelled):
    cluster = make_cluster()

    async def main():
        async with gateway_here(cluster) as gateway:
            appends = []
            await gateway.ingest.save(body(Simulation().field(0)), Terms())
            ((number, volume),) = gateway.catalog.view.volumes.items()
            source = gateway.nodes.all[ONE].section
            sources = [SourceNode(source.name, source.host, source.port)]
            call = Fill(
                number, volume.placed, gateway.catalog.view.contents(number)[0].tobytes(), sources
            )
            disk = Disk(tmp_path, None)
            append = disk.append

            def append_slowly(*arguments):
                appends.append(arguments)
                time.sleep(0.3)
                append(*arguments)

            disk.append = append_slowly
            mender = CopyRepairer(disk, gateway.credentials, gateway.settings)
            first, second = (asyncio.create_task(mender.fill(call)) for _ in range(2))
            await until(lambda: appends)
            if first_is_cancelled:
                first.cancel()
            assert await second == 0
            assert len(appends) == 1

    asyncio.run(main())
