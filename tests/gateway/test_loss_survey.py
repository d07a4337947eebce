"""Lost fields are counted apart from their repair, which may have a long wait."""

import asyncio

from cubelake.gateway.locator import Locator
from cubelake.gateway.upkeep.scheduler import Scheduler
from cubelake.gateway.upkeep.survey import LossSurvey
from cubelake.host.process import Background
from tests.gateway.placement.paper_site import PaperSite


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
