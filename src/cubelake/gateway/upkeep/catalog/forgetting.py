"""Has the catalog forget the streams that expired longest ago."""

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Forget
from cubelake.gateway.federation.summaries import Summaries
from cubelake.membership.gateways import Gateways


async def forget_spent_streams(catalog: Replica, gateways: Gateways, summaries: Summaries) -> None:
    live = summaries.live_elsewhere() if catalog.ready and gateways.leads() else None
    if live is not None and (names := catalog.view.due_to_be_forgotten(live)):
        await catalog.propose(Forget(names))
