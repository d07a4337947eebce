"""Lost fields are counted apart from their repair, which may have a long wait."""

import asyncio

from cubelake.gateway.ingest.fields import Terms
from cubelake.gateway.locator import Locator
from cubelake.gateway.upkeep.repair import LossSurvey
from cubelake.gateway.upkeep.worklist import Scheduler
from cubelake.host.process import Background
from tests.cluster.failures.test_unlucky_timing import body, gateway_here, until
from tests.gateway.placement.paper_site import PaperSite
from tests.lake import Simulation


def test_a_volume_that_has_vanished_from_all_its_disks_is_counted_without_a_repair():
    async def main():
        site, counted = PaperSite(3), []

        async def count(number, absent):
            counted.append((number, absent))

        disks, scheduler = list(site.nodes.all), Scheduler(site, 3, Background())
        survey = LossSurvey(site.nodes, Locator(site, site.nodes, None), scheduler, count)
        lost, short = site.open(disks), site.open(disks)
        for disk in disks:
            survey.note_absent(disk, {lost} if disk == disks[0] else {lost, short})
        while len(scheduler.surveys):
            await asyncio.sleep(0)
        assert counted == [(lost, 3)]

    asyncio.run(main())


def test_a_volume_with_only_a_waiting_part_has_its_losses_counted(make_cluster):
    cluster = make_cluster()
    nodes = cluster.names(role="node")

    async def main():
        async with gateway_here(cluster) as gateway:
            part = Terms(running=True, part=0, of=2, attempt=0)
            await gateway.ingest.save(body(Simulation().steps([0])), part)
            (number,) = gateway.catalog.view.staging()
            assert await gateway.reader.count_lost(number) == 0
            await asyncio.to_thread(cluster.kill, *nodes)
            await until(lambda: not gateway.nodes.up())
            for path in list(cluster.folder.glob("data/*/v1/volumes/*")):
                path.unlink()
            await asyncio.to_thread(cluster.start, *nodes)
            await until(lambda: len(gateway.nodes.answering(gateway.nodes.by_disk)) == len(nodes))
            assert await gateway.reader.count_lost(number) == 2

    asyncio.run(main())
