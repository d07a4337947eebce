"""Has the catalog forget the streams that expired longest ago."""

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Forget
from cubelake.membership.gateways import Gateways


async def forget_spent_streams(catalog: Replica, gateways: Gateways) -> None:
    on_duty = catalog.ready and gateways.leads()
    if on_duty and (names := catalog.view.due_to_be_forgotten()):
        await catalog.propose(Forget(names))
