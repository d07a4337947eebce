"""Has the catalog forget the streams that expired longest ago."""

from cubelake.catalog.records import Forget
from cubelake.gateway.site import Site


async def forget_spent_streams(site: Site) -> None:
    on_duty = site.catalog.ready and site.catalog.format >= 2 and site.gateways.leads()
    if on_duty and (names := site.view.due_to_be_forgotten()):
        await site.catalog.propose(Forget(names))
