"""A stripe that is destroyed before the copies that it was made from are freed."""

import asyncio

from cubelake.gateway.ingest.fields import Terms
from cubelake.gateway.upkeep.strays import Strays
from tests.cluster.failures.test_unlucky_timing import body, gateway_here, until
from tests.lake import Simulation


def test_its_fields_are_lost_only_once_the_copies_have_gone_too(make_cluster, monkeypatch):
    cluster = make_cluster(nodes=4, settings={"sealing": True, "seal_after": 0.5})
    nodes = cluster.names(role="node")

    async def not_yet(*_):
        return True

    monkeypatch.setattr(Strays, "_free_replaced", not_yet)
    monkeypatch.setattr(Strays, "adopt_copies", not_yet)

    async def destroy(gateway, pattern):
        await asyncio.to_thread(cluster.kill, *nodes)
        await until(lambda: not gateway.nodes.up())
        for path in list(cluster.folder.glob(f"data/*/v1/volumes/{pattern}")):
            path.unlink()
        await asyncio.to_thread(cluster.start, *nodes)
        await until(lambda: len(gateway.nodes.answering(gateway.nodes.by_disk)) == len(nodes))

    async def main():
        async with gateway_here(cluster) as gateway:
            await gateway.ingest.save(body(Simulation().steps([0])), Terms())
            volumes = gateway.catalog.view.volumes
            number = min(volumes)
            await until(lambda: volumes[number].sealed_in)
            await destroy(gateway, "*.shard")
            assert await gateway.reader.count_lost(number) == 0
            await destroy(gateway, "*")
            assert await gateway.reader.count_lost(number) == 2

    asyncio.run(main())
